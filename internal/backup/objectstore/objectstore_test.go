package objectstore_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
)

const accessKey, secretKey = "AKIAEXAMPLEID", "wJalrEXAMPLESECRET"

func TestStoresKeepTheContract(t *testing.T) {
	t.Run("memory", func(t *testing.T) { storetest.CheckContract(t, &storetest.Memory{}) })
	t.Run("directory", func(t *testing.T) {
		storetest.CheckContract(t, objectstore.Directory{Root: filepath.Join(t.TempDir(), "new")})
	})
}

func TestDirectoryRefusesNamesOutsideIt(t *testing.T) {
	store := objectstore.Directory{Root: filepath.Join(t.TempDir(), "inner")}
	require.ErrorContains(t, store.Create(t.Context(), "../outside", nil), "dot segments")
	_, err := store.Open(t.Context(), "../outside", 0, objectstore.ToEnd)
	require.ErrorContains(t, err, "dot segments")
}

func TestSymbolicLinkLeadsNoFileURLOutOfItsDirectory(t *testing.T) {
	directory, outside := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(outside, "secret"), []byte("secret"), 0o600))
	require.NoError(t, os.Symlink(outside, filepath.Join(directory, "link")))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "fleet"), 0o700))
	require.NoError(t, os.Symlink(outside, filepath.Join(directory, "fleet", "data")))
	for prefix, parent := range map[string]string{"link": "", "fleet": "data/"} {
		store, err := (&objectstore.Config{Directory: directory}).Open("file://" + directory + "/" + prefix)
		require.NoError(t, err)
		_, readErr := objectstore.ReadAll(t.Context(), store, parent+"secret", 100)
		_, listErr := store.List(t.Context(), "data", "", 1)
		for _, err := range []error{readErr, listErr, store.Create(t.Context(), parent+"new", nil), store.Delete(t.Context(), parent+"secret")} {
			require.Error(t, err, prefix)
			require.NotErrorIs(t, err, fs.ErrExist)
			require.NotErrorIs(t, err, fs.ErrNotExist)
		}
	}
	entries, err := os.ReadDir(outside)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func readConfig(t testing.TB, content string) (*objectstore.Config, error) {
	path := filepath.Join(t.TempDir(), "store.json")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return objectstore.ReadConfig(path)
}

func TestConfigAcceptsAFileAsEditorsSaveIt(t *testing.T) {
	config, err := readConfig(t, "\uFEFF{\r\n \"endpoint\": \"HTTP://127.0.0.1:1/\",\r\n \"access_key_id\": \"id \", \"secret_access_key\": \""+secretKey+"\", \"key_file\": \"key\"}\r\n")
	require.NoError(t, err)
	require.Equal(t, "id", config.AccessKeyID)
	require.True(t, filepath.IsAbs(config.KeyFile))
	require.NotContains(t, fmt.Sprintf("%v %+v %#v", config, *config, config), secretKey)
}

func TestConfigErrorsQuoteNoContent(t *testing.T) {
	for content, expected := range map[string]string{
		"{\n\"secret_access_key\": " + secretKey + "}":                    "see line 2",
		`{"` + secretKey + `": "x"}`:                                      "a field is unknown",
		`{"region": "` + secretKey + `", "region": "b"}`:                  "distinct fields",
		`{"endpoint": "http://id:` + secretKey + `@127.0.0.1"}`:           "endpoint is not a URL",
		`{"endpoint": "http://127.0.0.1/` + secretKey + `"}`:              "endpoint is not a URL",
		`{"endpoint": "127.0.0.1:9000"}`:                                  "endpoint is not a URL",
		`{"endpoint": "http://127.0.0.1", "access_key_id": "an ID"}`:      "needs access_key_id and secret_access_key",
		`{"directory": "relative", "session_token": "` + secretKey + `"}`: "not an absolute path",
	} {
		_, err := readConfig(t, content)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), secretKey)
	}
}

func TestURLSelectsOnlyWhatTheFilePermits(t *testing.T) {
	directory := t.TempDir()
	store, err := (&objectstore.Config{Directory: directory}).Open("file://" + directory + "/fleet/")
	require.NoError(t, err)
	storetest.CheckContract(t, store)
	require.FileExists(t, filepath.Join(directory, "fleet", "database"))
	config := &objectstore.Config{Directory: "/backups"}
	for url, expected := range map[string]string{
		"file:///backups2": "no directory that contains", "file:///backups/../etc": "dot segment", "file://host/backups": "must have the form",
		"/backups": "must have the form", "s3://bucket/a": "no endpoint", "s3://id:" + secretKey + "@bucket/a": "invalid bucket name",
		"s3://bucket/a?key=" + secretKey: "a query", "s3://bucket//a": "empty or dot segment", "s3://": "invalid bucket name",
	} {
		_, err := config.Open(url)
		require.ErrorContains(t, err, expected, url)
		require.NotContains(t, err.Error(), secretKey)
	}
}

// A named pipe blocks its reader as a mount does whose server is gone.
func TestFileURLDoesNotOutlastItsContext(t *testing.T) {
	directory := t.TempDir()
	pipe := filepath.Join(directory, "pipe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	release := func() {
		if file, err := os.OpenFile(pipe, os.O_RDWR, 0); err == nil {
			_ = file.Close()
		}
	}
	defer release()
	defer time.AfterFunc(10*time.Second, release).Stop()
	store, err := (&objectstore.Config{Directory: directory}).Open("file://" + directory)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err = objectstore.ReadAll(ctx, store, "pipe", 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func openMockBucket(t *testing.T, handler http.HandlerFunc) objectstore.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	store, err := (&objectstore.Config{Endpoint: server.URL, AccessKeyID: accessKey, SecretAccessKey: secretKey}).Open("s3://bucket/prefix")
	require.NoError(t, err)
	return store
}

func TestOnlyAnS3ErrorMeansThatAnObjectIsAbsent(t *testing.T) {
	for body, isAbsent := range map[string]bool{"<Error><Code>NoSuchKey</Code></Error>": true, "404 page not found": false, "<html></html>": false, "": false} {
		store := openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) { http.Error(response, body, http.StatusNotFound) })
		_, err := store.Open(t.Context(), "a", 0, 1)
		require.Error(t, err)
		require.Equal(t, isAbsent, errors.Is(err, fs.ErrNotExist), "%q gives %v", body, err)
		require.Equal(t, isAbsent, store.Delete(t.Context(), "a") == nil, body)
	}
}

func TestBucketReturnsNothingThatWasNotRequested(t *testing.T) {
	store := openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(response, "<ListBucketResult><Contents><Key>prefix/data/a</Key></Contents><Contents><Key>prefix/data/b</Key></Contents></ListBucketResult>")
	})
	names, err := store.List(t.Context(), "data", "data/a", 10)
	require.NoError(t, err)
	require.Equal(t, []string{"data/b"}, names)
	_, err = objectstore.ReadRange(t.Context(), store, "data/a", 5, 1)
	require.ErrorContains(t, err, "ignores the Range header")
}

func TestBucketErrorsRepeatNoCredentials(t *testing.T) {
	store := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		response.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(response, "<Error><Code>SignatureDoesNotMatch</Code><Message>%s\n%s</Message></Error>", secretKey, request.Header.Get("Authorization"))
	})
	_, openErr := store.Open(t.Context(), "a", 0, 1)
	_, listErr := store.List(t.Context(), "a", "", 1)
	for _, err := range []error{store.Create(t.Context(), "a", []byte("x")), store.Delete(t.Context(), "a"), openErr, listErr} {
		require.ErrorContains(t, err, "SignatureDoesNotMatch")
		require.NotRegexp(t, accessKey+"|"+secretKey+"|\n", err.Error())
	}
}

func FuzzParseURL(f *testing.F) {
	f.Add("s3://bucket/a/b/")
	f.Add("file:///a")
	f.Fuzz(func(t *testing.T, text string) {
		if location, err := objectstore.ParseURL(text); err == nil {
			again, err := objectstore.ParseURL(location.String())
			require.NoError(t, err)
			require.Equal(t, location, again)
		}
	})
}

func FuzzReadConfig(f *testing.F) {
	f.Add(`{"endpoint": "https://127.0.0.1:1", "access_key_id": "a", "secret_access_key": "b"}`)
	f.Fuzz(func(t *testing.T, content string) {
		if config, err := readConfig(t, content); err == nil && config.Endpoint != "" {
			require.NotEmpty(t, config.SecretAccessKey)
			require.NotContains(t, config.Endpoint, "@")
		}
	})
}
