// Package clusterversion decides which builds may run together, and which commands and formats they may use.
//
// A build supports a Range of versions. It must read everything of each version in that range, and
// may send or store only what belongs to the active version or an earlier one: see Gate.
//
// The catalog holds the State, and each node keeps a durable copy. An upgrade to version N has two steps:
//
//  1. Required becomes N, in a transaction that finds that every member's build supports N. A node that
//     has stored this refuses peers without N, and a build without N refuses the node's data directory.
//  2. Active becomes N, once every member has reported that it has stored step 1.
//
// With one step, a node that had not yet learned of the upgrade could receive a log entry of version N,
// and then restart with an older build.
package clusterversion

import "fmt"

// Version identifies the messages between nodes and the formats in a data directory.
type Version uint32

// To add a version, add a constant that names its feature, and set latest to it.
const (
	// Legacy is the version of the builds that had no cluster version. Only their stored data is supported.
	Legacy Version = 1
	// Initial is the version that a data directory or a catalog of Legacy has once a later build opens it.
	Initial Version = 2
	// Fenced adds the fields by which nodes refuse outdated evidence and commands.
	Fenced Version = 3
	// Extended adds the messages and records that CHANGELOG.md lists for cluster version 4.
	Extended Version = 4
	// Guarded adds the preconditions and fences that CHANGELOG.md lists for cluster version 5.
	Guarded Version = 5

	oldest = Initial
	// oldestPeer is the version that every other node's build must support, even while an earlier one is active.
	oldestPeer = Extended
	latest     = Guarded
)

// supportsNextVersion is set to "true" by the linker for upgrade tests. The additional version has no feature.
var supportsNextVersion string

// ErrOutdatedPeer is the refusal of a node whose build does not support oldestPeer.
var ErrOutdatedPeer = fmt.Errorf("a build without cluster version %d cannot run beside this one: stop all nodes, then start all with the later build", oldestPeer)

// Range is the versions from Minimum to Maximum, inclusive.
type Range struct{ Minimum, Maximum Version }

// GetSupported returns this build's range.
func GetSupported() Range {
	if supportsNextVersion == "true" {
		return Range{oldest, latest + 1}
	}
	return Range{oldest, latest}
}

const rangeFormat = "%d-%d"

func (r Range) String() string { return fmt.Sprintf(rangeFormat, r.Minimum, r.Maximum) }

// ParseRange is the inverse of Range.String.
func ParseRange(text string) (parsed Range, err error) {
	if _, err := fmt.Sscanf(text, rangeFormat, &parsed.Minimum, &parsed.Maximum); err != nil || parsed.String() != text {
		return Range{}, fmt.Errorf("cluster versions %.64q do not have the form MINIMUM-MAXIMUM", text)
	}
	return parsed, nil
}

// Restrict returns the versions of r of which the peers of a node with state must support one.
func (r Range) Restrict(state State) Range {
	return Range{max(r.Minimum, state.Required, oldestPeer), r.Maximum}
}

// CheckPeers returns an error unless two nodes' restricted ranges have a version in common.
func CheckPeers(sender, receiver Range) error {
	switch needed := max(sender.Minimum, receiver.Minimum); {
	case sender.Maximum < oldestPeer:
		return ErrOutdatedPeer
	case needed > min(sender.Maximum, receiver.Maximum):
		return fmt.Errorf("the sender can use cluster versions %s and the receiver %s: replace the older build by one that supports version %d",
			sender, receiver, needed)
	}
	return nil
}

// CheckState returns an error unless a build with range r may run with state.
func (r Range) CheckState(state State) error {
	switch {
	case state.Required > r.Maximum:
		return fmt.Errorf("the cluster has been upgraded to version %d, but the node's build supports versions %s: start a build that supports version %[1]d",
			state.Required, r)
	case state.Active < r.Minimum:
		return fmt.Errorf("cluster version %d is active, but the node's build supports versions %s: "+
			"first start a build that supports version %[1]d, and run 'driftproof cluster upgrade'", state.Active, r)
	}
	return nil
}

// State is a cluster's version. Active <= Required, and neither ever decreases. It is zero on a node without a cluster.
type State struct {
	// Active is the highest version whose features may be used.
	Active Version
	// Required is the version that every node's build must support.
	Required Version
}

// Merge returns the later of each field.
func (s State) Merge(other State) State {
	return State{Active: max(s.Active, other.Active), Required: max(s.Required, other.Required)}
}

// Gate returns a node's durable State. It does not block or allocate.
type Gate func() State

// IsActive reports whether the node may send and store the commands and formats of version.
// A receiver must not ask: its peers may learn of an activation first.
func (g Gate) IsActive(version Version) bool { return g().Active >= version }
