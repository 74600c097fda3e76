package localcluster

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The end-to-end tests cover everything that needs real nodes.

func TestNodeCommand(t *testing.T) {
	config := Config{
		Binary: "/bin/driftproof", Directory: "/data", NodeCount: 2, BasePort: 7400,
		Retention: time.Minute, FaultInjection: true, ExtraFlags: []string{"--extra"}, CPULists: []string{"0-3"},
	}
	require.Equal(t, "taskset --cpu-list 0-3 /bin/driftproof node --listen 127.0.0.1:7400 --advertise 127.0.0.1:7400 "+
		"--http 127.0.0.1:7401 --zone a --data-dir /data/node-1 --join 127.0.0.1:7400,127.0.0.1:7402 "+
		"--retention 1m0s --fault-injection --extra", strings.Join(config.describeNode(0).Command, " "))
	require.Equal(t, "/bin/driftproof", config.describeNode(1).Command[0])
}

func TestReservedPortsAreExclusive(t *testing.T) {
	basePort, reservation, err := ReservePorts(t.Context())
	require.NoError(t, err)
	defer reservation.Close()
	_, err = reserveBlock(basePort)
	require.ErrorContains(t, err, "address already in use")
}

func TestReadMetricSumsMatchingSamples(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "# HELP requests Requests.\nrequests{code=\"a b\"} 2\nrequests{code=\"ok\"} 1e+03\nrequests_failed 7\n")
	}))
	defer server.Close()
	node := &Node{Name: "node-1", HTTPAddress: server.Listener.Addr().String()}
	for series, expected := range map[string]float64{"requests": 1002, `requests{code="a b"}`: 2, "requests_failed": 7} {
		actual, err := node.ReadMetric(t.Context(), series)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	_, err := node.ReadMetric(t.Context(), "request")
	require.EqualError(t, err, "node-1 has no metric request")
}
