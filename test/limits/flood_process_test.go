package limits_test

// The flood of idle connections has its own process. In that of the test, its key exchanges would keep the healthy
// client's goroutines in the run queue for longer than a node protects a handshake.

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// If floodVariable is set in its environment, the test binary calls runFlood instead of the tests.
const floodVariable = "LIMITS_TEST_FLOOD"

type floodConfig struct {
	Addresses, HTTPAddresses []string
	CAFile, Token            string
	Curves                   []tls.CurveID
}

// runFlood reads a floodConfig from stdin, writes a byte once each connection has been attempted, and returns at the end of stdin.
func runFlood() error {
	var config floodConfig
	if err := json.NewDecoder(os.Stdin).Decode(&config); err != nil {
		return err
	}
	credentials, err := clientauth.CredentialSource{CAFile: config.CAFile}.Load()
	if err != nil {
		return err
	}
	if credentials.IsSecure() {
		credentials.Token, credentials.TLS.CurvePreferences = config.Token, config.Curves
	}
	for index, address := range config.Addresses {
		node := &localcluster.Node{Address: address, HTTPAddress: config.HTTPAddresses[index]}
		node.HoldIdleConnections(context.Background(), credentials, idleConnectionCount)
	}
	if _, err := os.Stdout.WriteString("\n"); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// startFlood leaks idleConnectionCount connections to each node until the test ends. It returns once each has been attempted.
func startFlood(t *testing.T, cluster *localcluster.Cluster, token string, curves []tls.CurveID) {
	config := floodConfig{CAFile: cluster.Security.CAFile, Token: token, Curves: curves}
	for _, node := range cluster.Nodes {
		config.Addresses, config.HTTPAddresses = append(config.Addresses, node.Address), append(config.HTTPAddresses, node.HTTPAddress)
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable)
	command.Env, command.Stderr = append(os.Environ(), floodVariable+"=1"), os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait(), "the process of the flood failed")
	})
	require.NoError(t, json.NewEncoder(input).Encode(config))
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
}
