package wire

import "github.com/driftproof/driftproof/internal/base/clusterversion"

// decodeVersion maps the 0 in a record of clusterversion.Legacy to clusterversion.Initial.
func decodeVersion(version uint32) clusterversion.Version {
	return max(clusterversion.Version(version), clusterversion.Initial)
}

// DescribeBuild returns the record of this binary.
func DescribeBuild(name string) *Build {
	supported := clusterversion.GetSupported()
	return &Build{Name: name, MinimumVersion: uint32(supported.Minimum), MaximumVersion: uint32(supported.Maximum)}
}

// GetRange returns the versions that the build supports. b may be nil.
func (b *Build) GetRange() clusterversion.Range {
	return clusterversion.Range{Minimum: decodeVersion(b.GetMinimumVersion()), Maximum: decodeVersion(b.GetMaximumVersion())}
}

// EncodeClusterVersion is the inverse of GetState.
func EncodeClusterVersion(state clusterversion.State) *ClusterVersion {
	return &ClusterVersion{Active: uint32(state.Active), Required: uint32(state.Required)}
}

// GetState returns the state of an initialized cluster. v may be nil.
func (v *ClusterVersion) GetState() clusterversion.State {
	return clusterversion.State{Active: decodeVersion(v.GetActive()), Required: decodeVersion(v.GetRequired())}
}
