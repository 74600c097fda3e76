package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/wire"
)

// maxEventLength bounds the characters of an event's text.
const maxEventLength = 200

const stateHealthy, stateRepaired = "healthy", "down, and without replicas"

// EventDetector turns the differences between consecutive samples into events. It is for one task.
type EventDetector struct {
	// ControllerNode is named by the first event.
	ControllerNode uint64

	// nodeStates is nil before the first sample.
	nodeStates map[uint64]string
	// conditions are the last warnings without their lists of nodes.
	conditions []string
	// peakUnavailableCount is the highest count since all shards were last available.
	peakUnavailableCount uint64
}

// DetectEvents returns the events since the last call. The first call reports every fault, because another controller saw the earlier state.
func (d *EventDetector) DetectEvents(sample *wire.Traffic, unavailable []*wire.ShardSummary, nodes []*wire.NodeStatus, warnings []string) (events []*wire.Event) {
	addEvent := func(isFault bool, format string, arguments ...any) {
		text := []rune(fmt.Sprintf(format, arguments...))
		if len(text) > maxEventLength {
			text = append(text[:maxEventLength-1], '…')
		}
		events = append(events, &wire.Event{UnixMs: sample.UnixMs, Text: string(text), IsFault: isFault})
	}
	if d.nodeStates == nil {
		addEvent(false, "node %d: runs the controller", d.ControllerNode)
	}
	changed := d.updateNodeStates(nodes)
	for _, state := range slices.Sorted(maps.Keys(changed)) {
		addEvent(state == stateRepaired || slices.Contains(nodeFaults, state), "%s: %s", describeNodes(changed[state]), state)
	}
	if count := sample.UnavailableShardCount; count > d.peakUnavailableCount {
		d.peakUnavailableCount = count
		addEvent(true, "%s unavailable%s", formatQuantity(count, "shard"), formatShardIDs(unavailable, count))
	} else if count == 0 && d.peakUnavailableCount > 0 {
		d.peakUnavailableCount = 0
		addEvent(false, "all shards are available")
	}
	conditions := make([]string, len(warnings))
	for index, warning := range warnings {
		if conditions[index] = nodeListPattern.ReplaceAllString(warning, ""); !slices.Contains(d.conditions, conditions[index]) {
			addEvent(true, "warning: %s", warning)
		}
	}
	for _, condition := range subtractWarnings(d.conditions, conditions) {
		addEvent(false, "no longer: %s", condition)
	}
	d.conditions = conditions
	return events
}

// formatShardIDs returns the suffix that names listed, which are the first of count shards.
func formatShardIDs(listed []*wire.ShardSummary, count uint64) string {
	if len(listed) == 0 {
		return ""
	}
	var names []string
	for _, shard := range listed {
		names = append(names, fmt.Sprint(shard.ShardId))
	}
	if count > uint64(len(listed)) {
		names = append(names, "…")
	}
	return ": " + strings.Join(names, ", ")
}

// updateNodeStates returns the IDs of the nodes that have changed, ascending, by their new state.
func (d *EventDetector) updateNodeStates(nodes []*wire.NodeStatus) map[string][]uint64 {
	changed, states := map[string][]uint64{}, make(map[uint64]string, len(nodes))
	for _, node := range nodes {
		id, state := node.Node.Id, describeNodeState(node)
		switch previous, isKnown := d.nodeStates[id]; {
		case !isKnown && d.nodeStates != nil:
			// A node is listed before its first report.
			changed["joined"], state = append(changed["joined"], id), stateHealthy
		case state != cmp.Or(previous, stateHealthy):
			changed[state] = append(changed[state], id)
		}
		states[id] = state
		delete(d.nodeStates, id)
	}
	if len(d.nodeStates) > 0 {
		changed["removed"] = slices.Sorted(maps.Keys(d.nodeStates))
	}
	d.nodeStates = states
	return changed
}

func describeNodeState(node *wire.NodeStatus) string {
	switch fault := findNodeFault(node); {
	case node.Retired:
		return "retired"
	case fault == faultDown && node.ReplicaCount == 0:
		return stateRepaired
	case fault != "":
		return fault
	case node.Mode == wire.NodeMode_NODE_MODE_DRAINED:
		return "drained"
	case node.Mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED:
		return "decommissioning"
	}
	return stateHealthy
}

func subtractWarnings(warnings, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(warnings), func(warning string) bool { return slices.Contains(excluded, warning) })
}
