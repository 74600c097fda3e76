package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestFeedPagesAreBoundedInBytes(t *testing.T) {
	const routeBytes = 2 * keyspace.MaxKeyBytes
	feed := newDirectoryFeed(1)
	var expected, listed []keyspace.ShardID
	for id := range keyspace.ShardID(maxPageChanges) {
		feed.routeChanges.record(id)
		expected = append(expected, id)
	}
	for version := (*wire.DirectoryVersion)(nil); version.GetRouteSequence() < feed.routeChanges.sequence; {
		var page []keyspace.ShardID
		_, page, version = feed.listPage(version, time.Unix(1, 0), func(keyspace.ShardID) int { return routeBytes })
		require.LessOrEqual(t, len(page)*routeBytes, maxPageBytes)
		listed = append(listed, page...)
	}
	require.Equal(t, expected, listed)
}
