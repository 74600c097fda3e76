package router

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

func describeRoutes(c *cache) (descriptions []string) {
	for _, route := range c.exportDirectory().Routes {
		descriptions = append(descriptions, fmt.Sprintf("shard %d generation %d leader %d", route.Shard.ShardId, route.Shard.Generation, route.LeaderNodeId))
	}
	return descriptions
}

func TestRoutesMergeByGenerationAndTerm(t *testing.T) {
	c := newCache()
	for _, step := range []struct {
		name     string
		route    *wire.Route
		expected []string
	}{
		{"first route", makeRoute(2, 1, "", "", 1, 5), []string{"shard 2 generation 1 leader 1"}},
		{"older term", makeRoute(2, 1, "", "", 2, 4), []string{"shard 2 generation 1 leader 1"}},
		{"election", makeRoute(2, 1, "", "", 0, 6), []string{"shard 2 generation 1 leader 0"}},
		{"winner", makeRoute(2, 1, "", "", 3, 6), []string{"shard 2 generation 1 leader 3"}},
		{"split without a hint", makeRoute(2, 2, "", "m", 0, 0), []string{"shard 2 generation 2 leader 3", "shard 2 generation 1 leader 3"}},
		{"right half", makeRoute(3, 2, "m", "", 1, 1), []string{"shard 2 generation 2 leader 3", "shard 3 generation 2 leader 1"}},
		{"old span with a newer term", makeRoute(2, 1, "", "", 2, 7), []string{"shard 2 generation 2 leader 3", "shard 3 generation 2 leader 1"}},
		{"merge", makeRoute(2, 3, "", "", 2, 7), []string{"shard 2 generation 3 leader 2"}},
		{"absorbed shard", makeRoute(3, 2, "m", "", 1, 9), []string{"shard 2 generation 3 leader 2"}},
		{"no descriptor", &wire.Route{}, []string{"shard 2 generation 3 leader 2"}},
		{"short start key", &wire.Route{Shard: &wire.Descriptor{Generation: 9, StartKey: []byte{1}}}, []string{"shard 2 generation 3 leader 2"}},
	} {
		c.mergeRoute(step.route)
		require.Equal(t, step.expected, describeRoutes(c), step.name)
	}
}

func TestReplacedRouteKeepsItsUncoveredSpans(t *testing.T) {
	c := newCache()
	outdated := makeRoute(2, 1, "c", "x", 1, 5)
	left, right := makeRoute(2, 1, "c", "g", 1, 5), makeRoute(2, 1, "m", "x", 1, 5)
	middle, newRight := makeRoute(3, 3, "g", "m", 2, 1), makeRoute(4, 3, "m", "x", 3, 1)
	for _, step := range []struct {
		name     string
		route    *wire.Route
		expected []*wire.Route
	}{
		{"first route", outdated, []*wire.Route{outdated}},
		{"middle part", middle, []*wire.Route{left, middle, right}},
		{"outdated route again", outdated, []*wire.Route{left, middle, right}},
		{"right part", newRight, []*wire.Route{left, middle, newRight}},
	} {
		c.mergeRoute(step.route)
		actual := c.exportDirectory().Routes
		require.Len(t, actual, len(step.expected), step.name)
		for index, expected := range step.expected {
			require.True(t, proto.Equal(expected, actual[index]), "%s: route %d is %v, expected %v", step.name, index, actual[index], expected)
		}
	}
}

// The outdated route once extended shard 4 over the span of shard 3, whose own route was then never newer.
func TestOutdatedRouteWithNewerTermKeepsOtherSpans(t *testing.T) {
	c := newCache()
	for _, route := range []*wire.Route{makeRoute(2, 4, "c", "g", 1, 5), makeRoute(3, 3, "g", "m", 2, 1), makeRoute(4, 3, "m", "x", 3, 1)} {
		c.mergeRoute(route)
	}
	c.mergeRoute(makeRoute(2, 1, "c", "x", 2, 6))
	for key, expectedShardID := range map[string]uint64{"c": 2, "g": 3, "m": 4} {
		require.Equal(t, expectedShardID, c.findRoute(testTenant, []byte(key)).GetShard().GetShardId(), "key %q", key)
	}
}

func TestNewestAddressWins(t *testing.T) {
	c := newCache()
	for _, node := range []*wire.Node{{Id: 1, Address: "first", StartCount: 1}, {Id: 1, Address: "third", StartCount: 3}, {Id: 1, Address: "second", StartCount: 2}} {
		require.NoError(t, c.mergeDirectory(&wire.Directory{Nodes: []*wire.Node{node}}))
	}
	address, _ := c.findAddress(1)
	require.Equal(t, "third", address)
}

func TestSplitByShardCoversGaps(t *testing.T) {
	router := New(Config{Caller: &fakeCaller{directory: func(string) *wire.Directory { return makeDirectory() }}, Runtime: task.System{}})
	router.Learn(makeDirectory(makeRoute(3, 2, "c", "f", 1, 1), makeRoute(4, 2, "k", "x", 1, 1)))
	var bounds []string
	for _, part := range router.SplitByShard(t.Context(), keyspace.UserSpan(testTenant, []byte("d"), []byte("p"))) {
		bounds = append(bounds, fmt.Sprintf("%s-%s", part.Start.UserKey(), part.End.UserKey()))
	}
	require.Equal(t, []string{"d-f", "f-k", "k-p"}, bounds)
	require.Nil(t, router.cache.findRoute(testTenant, []byte("f")))
}

const benchmarkShardCount = 40000

func makeNumberedRoute(index int, term uint64) *wire.Route {
	return makeRoute(uint64(index+2), 1, fmt.Sprintf("%08d", index), fmt.Sprintf("%08d", index+1), 1, term)
}

func newLargeCache() *cache {
	c := newCache()
	for index := range benchmarkShardCount {
		c.mergeRoute(makeNumberedRoute(index, 1))
	}
	return c
}

func BenchmarkFindRoute(b *testing.B) {
	c := newLargeCache()
	routes := c.exportDirectory().Routes
	b.ReportAllocs()
	for index := 0; b.Loop(); index += 7919 {
		expected := routes[index%len(routes)]
		if c.findRoute(testTenant, expected.Shard.Span().Start.UserKey()) != expected {
			b.Fatal("wrong route")
		}
	}
}

func BenchmarkMergeRoute(b *testing.B) {
	c := newLargeCache()
	for index := 0; b.Loop(); index += 7919 {
		c.mergeRoute(makeNumberedRoute(index%benchmarkShardCount, uint64(index+2)))
	}
}

func TestRemovedNodeIsNotLearnedAgain(t *testing.T) {
	c, book := newCache(), &wire.Directory{Nodes: []*wire.Node{{Id: 1, Address: "first"}, {Id: 2, Address: "second"}}}
	for _, directory := range []*wire.Directory{book, {RemovedNodeIds: []uint64{1}}, book} {
		require.NoError(t, c.mergeDirectory(directory))
	}
	require.Equal(t, book.Nodes[1:], c.exportDirectory().Nodes)
}
