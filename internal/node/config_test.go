package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func makeDefaultConfig() Config {
	return Config{
		ListenAddress: DefaultListenAddress, Zone: DefaultZone, DataDirectory: "data", Memory: DefaultMemory,
		MaxTokenTableAge: DefaultMaxTokenTableAge,
		RepairDelay:      DefaultRepairDelay, MergeDelay: DefaultMergeDelay, SplitSize: DefaultSplitSize, SplitRate: DefaultSplitRate,
		Retention: DefaultRetention, GCInterval: DefaultGCInterval, MaxClockSkew: DefaultMaxClockSkew, SlowThreshold: DefaultSlowThreshold,
	}
}

// checkConfig applies modify to the default flags and validates them. It opens no socket.
func checkConfig(modify func(*Config)) (endpoints, error) {
	config := makeDefaultConfig()
	modify(&config)
	if err := config.validate(); err != nil {
		return endpoints{}, err
	}
	return config.resolveEndpoints()
}

func TestAdvertisedAddresses(t *testing.T) {
	for expected, modify := range map[[2]string]func(*Config){
		{"127.0.0.1:7400", "127.0.0.1:7401"}: func(*Config) {},
		{"[::1]:8000", "[::1]:8001"}:         func(c *Config) { c.ListenAddress = "[::1]:8000" },
		{"127.0.0.1:7400", "127.0.0.2:80"}:   func(c *Config) { c.HTTPAddress = "127.0.0.2:80" },
		{"node.test:9000", "node.test:7401"}: func(c *Config) {
			c.ListenAddress, c.AdvertiseAddress, c.Insecure = ":7400", "node.test:9000", true
		},
	} {
		actual, err := checkConfig(modify)
		require.NoError(t, err)
		require.Equal(t, expected, [2]string{actual.grpcAdvertised, actual.httpAdvertised})
	}
}

func TestInvalidFlagsAreRefused(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"--data-dir is required":                            func(c *Config) { c.DataDirectory = "" },
		`--zone "a b" must be`:                              func(c *Config) { c.Zone = "a b" },
		"--memory 1MiB is below the minimum of 64MiB":       func(c *Config) { c.Memory = mebibyte },
		"--retention 0s is outside":                         func(c *Config) { c.Retention = 0 },
		"--gc-interval -1s is outside":                      func(c *Config) { c.GCInterval = -time.Second },
		"--max-clock-skew 1h0m0s is outside":                func(c *Config) { c.MaxClockSkew = time.Hour },
		`--join "http://node.test:1" is not HOST:PORT`:      func(c *Config) { c.Seeds = []string{"http://node.test:1"} },
		`--listen "7400" is not HOST:PORT`:                  func(c *Config) { c.ListenAddress = "7400" },
		`--listen "127.0.0.1:0" needs a port`:               func(c *Config) { c.ListenAddress = "127.0.0.1:0" },
		"--listen 127.0.0.1:65535 has no next port":         func(c *Config) { c.ListenAddress = "127.0.0.1:65535" },
		"they need different ports":                         func(c *Config) { c.HTTPAddress = c.ListenAddress },
		"--listen 192.0.2.1:7400 is not a loopback address": func(c *Config) { c.ListenAddress = "192.0.2.1:7400" },
		"--http :7401 is not a loopback address":            func(c *Config) { c.HTTPAddress = ":7401" },
		"wildcard address: set --advertise":                 func(c *Config) { c.ListenAddress, c.Insecure = "0.0.0.0:7400", true },
		"--advertise [::]:7400 is a wildcard address":       func(c *Config) { c.AdvertiseAddress = "[::]:7400" },
	} {
		_, err := checkConfig(modify)
		require.ErrorContains(t, err, expected)
	}
}

func TestByteSizeParsing(t *testing.T) {
	var size ByteSize
	for text, expected := range map[string]string{"2GiB": "2GiB", "1.5gib": "1536MiB", "500 MB": "500MB", "7B": "7B"} {
		require.NoError(t, size.Set(text))
		require.Equal(t, expected, size.String())
	}
	for _, text := range []string{"", "2", "2G", "GiB", "-1GiB", "NaNGiB", "1e30TiB"} {
		require.Error(t, size.Set(text), text)
	}
}
