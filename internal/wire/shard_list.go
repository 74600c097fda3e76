package wire

import (
	"bytes"
	"sort"
)

// SelectPage returns the response to r from all routes of directory, which are in key order and have one of loads each. It modifies directory.
func (r *ListShardsRequest) SelectPage(directory *Directory, loads []*ShardLoad) *ControlResponse {
	routes, response := directory.Routes, &ControlResponse{Directory: directory}
	start := sort.Search(len(routes), func(index int) bool {
		end := routes[index].Shard.EndKey
		return len(end) == 0 || bytes.Compare(end, r.GetStartKey()) > 0
	})
	end := start
	for byteCount := uint64(0); end < len(routes) && (r.GetLimitBytes() == 0 || byteCount < r.GetLimitBytes()); end++ {
		byteCount += uint64(routes[end].SizeVT())
	}
	if end < len(routes) {
		response.ResumeKey = routes[end].Shard.StartKey
	}
	directory.Routes, response.ShardLoads = routes[start:end], loads[start:end]
	return response
}
