package objectstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRegionAndDualStackFollowTheEndpoint(t *testing.T) {
	for _, test := range []struct {
		configured, host, expected string
		isDualStack                bool
	}{
		{"", "s3.eu-west-1.amazonaws.com", "eu-west-1", false}, {"", "s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1", true},
		{"", "127.0.0.1:9000", defaultRegion, false}, {"own", "127.0.0.1:9000", "own", false},
	} {
		region, isDualStack := selectRegion(test.configured, test.host)
		require.Equal(t, test.expected, region, test.host)
		require.Equal(t, test.isDualStack, isDualStack, test.host)
	}
}
