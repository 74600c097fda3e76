package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	defaultRegion = "us-east-1"
	// maxAttemptCount is low because the callers retry too, and should learn the cause before their timeout.
	maxAttemptCount = 3
)

// getTransport lets all buckets share their connections.
var getTransport = sync.OnceValues(func() (*http.Transport, error) { return minio.DefaultTransport(true) })

// bucket is a Store of the objects below a prefix of an S3 bucket.
type bucket struct {
	client minio.Core
	name   string
	// prefix is empty or ends in a slash.
	prefix string
	// redactor removes the credentials from a text.
	redactor *strings.Replacer
}

// selectRegion returns the two settings from which the client derives an Amazon host, so that it arrives at host.
func selectRegion(configured, host string) (region string, isDualStack bool) {
	return cmp.Or(configured, s3utils.GetRegionFromURL(url.URL{Host: host}), defaultRegion), strings.Contains(host, ".dualstack.")
}

func openBucket(config *Config, name, prefix string) (*bucket, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil {
		return nil, errInvalidEndpoint
	}
	transport, err := getTransport()
	if err != nil {
		return nil, err
	}
	// With static credentials and a region, the client contacts only the endpoint, or the proxy that the environment names.
	region, isDualStack := selectRegion(config.Region, endpoint.Host)
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, config.SessionToken),
		Secure: endpoint.Scheme == "https", Region: region, Transport: transport, MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, errInvalidEndpoint
	}
	client.SetS3EnableDualstack(isDualStack)
	var replacements []string
	for _, secret := range []string{config.SessionToken, config.SecretAccessKey, config.AccessKeyID} {
		if secret != "" {
			replacements = append(replacements, secret, "[redacted]")
		}
	}
	if prefix != "" {
		prefix += "/"
	}
	return &bucket{client: minio.Core{Client: client}, name: name, prefix: prefix, redactor: strings.NewReplacer(replacements...)}, nil
}

// describeError keeps only a bounded text of err, because servers repeat credentials in their responses.
func (b *bucket) describeError(ctx context.Context, operation, name string, err error) error {
	if err == nil {
		return nil
	}
	switch response := minio.ToErrorResponse(err); {
	case ctx.Err() != nil:
		err = ctx.Err()
	case response.Code == minio.NoSuchKey && response.XMLName.Local == "": // The client gives this code to any 404, also a gateway's.
		err = errors.New("the server answered 404 without an S3 error, as a gateway does that has no route to it")
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		err = ErrTruncated
	case response.Code == minio.AccessDenied:
		err = fmt.Errorf("%w: %.300q", ErrAccessDenied, b.redactor.Replace(response.Code+": "+response.Message))
	case response.StatusCode != 0:
		err = fmt.Errorf("the server answered %d: %.300q", response.StatusCode, b.redactor.Replace(response.Code+": "+response.Message))
	default:
		err = errors.New(b.redactor.Replace(err.Error()))
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, b.name, b.prefix, name, err)
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	if err := checkName(name); err != nil {
		return err
	}
	// The server verifies the MD5 sum, which all of them know.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.describeError(ctx, "create", name, err)
}

func (b *bucket) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	var options minio.GetObjectOptions
	if length != ToEnd {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	reader, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	if err == nil && offset > 0 && length != ToEnd && info.Size > length {
		_ = reader.Close() // Nothing was read.
		err = errors.New("the server ignores the Range header")
	}
	if err != nil {
		return nil, b.describeError(ctx, "read", name, err)
	}
	return reader, nil
}

func (b *bucket) List(ctx context.Context, directory, startAfter string, limit int) (names []string, err error) {
	for range maxAttemptCount {
		// The client repeats a request that fails or is refused, but not one whose response body breaks.
		names, err = b.listOnce(ctx, directory, startAfter, limit)
		if _, isRequestError := errors.AsType[*url.Error](err); err == nil || isRequestError || minio.ToErrorResponse(err).StatusCode != 0 || ctx.Err() != nil {
			break
		}
	}
	return names, b.describeError(ctx, "list", directory, err)
}

func (b *bucket) listOnce(ctx context.Context, directory, startAfter string, limit int) (names []string, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", MaxKeys: min(limit, 1000)}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		// Some servers include StartAfter itself, or ignore it.
		if name := strings.TrimPrefix(object.Key, b.prefix); name > startAfter && !strings.HasSuffix(name, "/") {
			names = append(names, name)
		}
		if len(names) == limit {
			break
		}
	}
	return names, ctx.Err() // The iterator ends without an error once ctx is done.
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	return ignoreAbsence(b.describeError(ctx, "delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})))
}
