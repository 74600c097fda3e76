package objectstore_test

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/objectstore"
)

// truncateResponses breaks the connection after maxBytes of each body.
func truncateResponses(content string, maxBytes int) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		http.ServeContent(recorder, request, "", time.Now(), strings.NewReader(content))
		maps.Copy(response.Header(), recorder.Header())
		response.WriteHeader(recorder.Code)
		_, _ = response.Write(recorder.Body.Next(maxBytes))
	}
}

func TestDownloadResumesAfterItsReceivedBytes(t *testing.T) {
	store := openMockBucket(t, truncateResponses("0123456789", 4))
	for expected, download := range map[string]*objectstore.Download{
		"123456789": objectstore.NewRangeDownload(store, "a", 1, 9), "0123456789": objectstore.NewObjectDownload(store, "a", 10),
	} {
		for range 2 {
			require.ErrorIs(t, download.Resume(t.Context()), io.ErrUnexpectedEOF)
		}
		require.NoError(t, download.Resume(t.Context()))
		require.Equal(t, expected, string(download.GetBytes()))
	}
}

func TestListingIsRepeatedAfterABrokenResponse(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>prefix/data/a</Key></Contents></ListBucketResult>"
	var requestCount atomic.Int64
	store := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		truncateResponses(listing, int(requestCount.Add(1))*len(listing)/2)(response, request)
	})
	names, err := store.List(t.Context(), "data", "", 10)
	require.NoError(t, err)
	require.Equal(t, []string{"data/a"}, names)
}

func TestFileURLStreamsItsReads(t *testing.T) {
	directory, content := t.TempDir(), make([]byte, 1<<20)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a"), content, 0o600))
	store, err := (&objectstore.Config{Directory: directory}).Open("file://" + directory)
	require.NoError(t, err)
	reader, err := store.Open(t.Context(), "a", 0, objectstore.ToEnd)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, os.Truncate(filepath.Join(directory, "a"), int64(len(content)/2)))
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, len(content)/2, len(data), "Open has read the whole file before it returned")
}
