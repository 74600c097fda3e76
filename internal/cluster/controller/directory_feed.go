package controller

import (
	"sort"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// routeRate bounds the routes a second that are sent to nodes that are more than minPageChanges behind.
	routeRate      = 100_000
	minPageChanges = 100
	maxPageChanges = 8192
	// maxPageBytes is the size of routes at which a page ends.
	maxPageBytes = 1 << 20
)

// directoryFeed tracks which nodes and routes a node's copy of the directory lacks.
type directoryFeed struct {
	epoch uint64
	// Nodes have their own sequence, so that a new address never waits behind routes.
	nodeChanges  changeLog[keyspace.NodeID]
	routeChanges changeLog[keyspace.ShardID]
	// loaded gives the position in routeChanges of each descriptor that came from the catalog, in storedAt order.
	loaded []loadedDescriptor
	// storedAt is a catalog timestamp. routeChanges has every descriptor that was stored at or below it.
	storedAt hlc.Timestamp
	// routeBudget limits the routes sent beyond minPageChanges a report.
	routeBudget *rate.Limiter
}

type loadedDescriptor struct {
	storedAt hlc.Timestamp
	sequence uint64
}

func newDirectoryFeed(epoch uint64) directoryFeed {
	return directoryFeed{epoch: epoch, routeBudget: rate.NewLimiter(routeRate, routeRate)}
}

// recordLoaded notes that routeChanges now has the catalog's descriptors up to storedAt.
func (f *directoryFeed) recordLoaded(storedAt hlc.Timestamp) {
	f.loaded, f.storedAt = append(f.loaded, loadedDescriptor{storedAt: storedAt, sequence: f.routeChanges.sequence}), storedAt
}

// listPage returns the next changes after version, and the version that includes them. measureRoute returns a route's size.
func (f *directoryFeed) listPage(version *wire.DirectoryVersion, now time.Time, measureRoute func(keyspace.ShardID) int,
) ([]keyspace.NodeID, []keyspace.ShardID, *wire.DirectoryVersion) {
	if version.GetEpoch() != f.epoch {
		version = &wire.DirectoryVersion{StoredAt: version.GetStoredAt()}
		// The node has the descriptors that were stored up to StoredAt, so a new controller sends only the later ones.
		if count := sort.Search(len(f.loaded), func(index int) bool { return uint64(f.loaded[index].storedAt) > version.StoredAt }); count > 0 {
			version.RouteSequence = f.loaded[count-1].sequence
		}
	}
	nodeIDs, nodeSequence := f.nodeChanges.listAfter(version.NodeSequence, maxPageChanges)
	shardIDs, routeSequence := f.routeChanges.listAfter(version.RouteSequence, min(minPageChanges+int(f.routeBudget.TokensAt(now)), maxPageChanges))
	for count, byteCount := 0, 0; count < len(shardIDs); count++ {
		if byteCount += measureRoute(shardIDs[count]); byteCount >= maxPageBytes {
			shardIDs, routeSequence = f.routeChanges.listAfter(version.RouteSequence, count+1)
		}
	}
	if len(shardIDs) > minPageChanges {
		f.routeBudget.AllowN(now, len(shardIDs)-minPageChanges)
	}
	next := &wire.DirectoryVersion{Epoch: f.epoch, NodeSequence: nodeSequence, RouteSequence: routeSequence, StoredAt: version.StoredAt}
	if routeSequence == f.routeChanges.sequence {
		next.StoredAt = uint64(f.storedAt)
	}
	return nodeIDs, shardIDs, next
}
