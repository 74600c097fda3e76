package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	maxConfigBytes = 64 << 10
	maxURLBytes    = 900
)

// Config is the content of --object-store-file. It is the only source of endpoints and credentials.
type Config struct {
	// Endpoint has a scheme and a host. It is empty if the file permits no bucket.
	Endpoint                                   string
	Region                                     string
	AccessKeyID, SecretAccessKey, SessionToken string
	// Directory contains the paths that a file URL may name. It is empty if the file permits none.
	Directory string
	// KeyFile is empty if the objects are not encrypted.
	KeyFile string
}

// Format keeps the credentials out of messages and logs.
func (Config) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, "objectstore.Config") }

var errInvalidEndpoint = errors.New(`endpoint is not a URL of the form "https://HOST[:PORT]" or "http://HOST[:PORT]"`)

// ReadSecretFile returns a small file without its byte order mark and the white space around it.
func ReadSecretFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxConfigBytes+1))
	if len(data) > maxConfigBytes {
		return nil, fmt.Errorf("%s has more than %d bytes", path, maxConfigBytes)
	}
	return bytes.Trim(data, " \t\r\n\uFEFF"), err
}

// ReadConfig reads the file at path. A relative key_file is relative to the file's directory.
func ReadConfig(path string) (*Config, error) {
	data, err := ReadSecretFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the object store file: %w", err)
	}
	config, err := parseConfig(data)
	if err != nil {
		return nil, fmt.Errorf("object store file %s: %w", path, err)
	}
	if config.KeyFile != "" && !filepath.IsAbs(config.KeyFile) {
		config.KeyFile = filepath.Join(filepath.Dir(path), config.KeyFile)
	}
	return config, nil
}

// parseConfig returns errors that quote nothing from data.
func parseConfig(data []byte) (*Config, error) {
	var values map[string]string
	if err := json.Unmarshal(data, &values); err != nil {
		position := ""
		if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			position = fmt.Sprintf("; see line %d", 1+bytes.Count(data[:min(int(syntactic.ByteOffset), len(data))], []byte("\n")))
		}
		return nil, fmt.Errorf("expected one JSON object in UTF-8, with distinct fields whose values are strings%s", position)
	}
	config := &Config{}
	fields := map[string]*string{
		"endpoint": &config.Endpoint, "region": &config.Region, "access_key_id": &config.AccessKeyID, "secret_access_key": &config.SecretAccessKey,
		"session_token": &config.SessionToken, "directory": &config.Directory, "key_file": &config.KeyFile,
	}
	for name, value := range values {
		if fields[name] == nil {
			return nil, fmt.Errorf("a field is unknown; the fields are %s", strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		*fields[name] = strings.TrimSpace(value)
	}
	return config, config.validate()
}

func (c *Config) validate() error {
	if c.Directory != "" && !filepath.IsAbs(c.Directory) {
		return errors.New("directory is not an absolute path")
	}
	if c.Endpoint == "" {
		return nil
	}
	endpoint, err := url.Parse(c.Endpoint)
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.Hostname() == "" ||
		!strings.EqualFold(strings.TrimSuffix(c.Endpoint, "/"), endpoint.Scheme+"://"+endpoint.Host) {
		return errInvalidEndpoint
	}
	if c.AccessKeyID == "" || c.SecretAccessKey == "" {
		return errors.New("endpoint needs access_key_id and secret_access_key")
	}
	return nil
}

// Location is a parsed URL of a Store.
type Location struct {
	// Bucket is empty for a directory.
	Bucket string
	// Path is a prefix without slashes at its ends, or an absolute path.
	Path string
}

// ParseURL accepts s3://BUCKET[/PREFIX] and file:///PATH. It decodes no escapes, and its errors do not quote text, which may hold a password.
func ParseURL(text string) (Location, error) {
	scheme, rest, _ := strings.Cut(strings.TrimSpace(text), "://")
	host, path, _ := strings.Cut(rest, "/")
	location := Location{Bucket: host, Path: strings.TrimRight(path, "/")}
	switch scheme = strings.ToLower(scheme); {
	case len(text) > maxURLBytes:
		return Location{}, fmt.Errorf("url has %d bytes; the limit is %d", len(text), maxURLBytes)
	case scheme != "s3" && (scheme != "file" || host != "" || location.Path == ""):
		return Location{}, errors.New("url must have the form s3://BUCKET/PREFIX or file:///PATH")
	case scheme == "s3" && (s3utils.CheckValidBucketName(host) != nil || strings.Contains(host, ":")):
		return Location{}, errors.New("url has an invalid bucket name; the endpoint and the credentials belong in the object store file")
	case location.Path != "" && checkName(location.Path) != nil, strings.ContainsFunc(path, func(r rune) bool { return r < ' ' || r == 0x7f || r == '?' || r == '#' }):
		return Location{}, errors.New("url has an empty or dot segment, a query, a fragment, a control character or invalid UTF-8")
	case strings.TrimRightFunc(location.Path, unicode.IsSpace) != location.Path:
		return Location{}, errors.New("url has white space before its last slash")
	case scheme == "file":
		location.Path = "/" + location.Path
	}
	return location, nil
}

// String returns the canonical URL.
func (l Location) String() string {
	if l.Bucket == "" {
		return "file://" + l.Path
	}
	return strings.TrimSuffix("s3://"+l.Bucket+"/"+l.Path, "/")
}

// Open returns the Store at rawURL. It performs no I/O.
func (c *Config) Open(rawURL string) (Store, error) {
	location, err := ParseURL(rawURL)
	if err != nil {
		return nil, err
	}
	if location.Bucket != "" {
		if c.Endpoint == "" {
			return nil, errors.New("the object store file has no endpoint")
		}
		return openBucket(c, location.Bucket, location.Path)
	}
	relative, err := filepath.Rel(c.Directory, location.Path)
	if c.Directory == "" || err != nil || !filepath.IsLocal(relative) {
		return nil, fmt.Errorf("the object store file has no directory that contains %s", location.Path)
	}
	return openMount(Directory{Root: c.Directory, Prefix: relative}), nil
}
