package security_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestRevocationReachesOpenStreamsAndSurvivesRestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	f.createTenant("own")
	credentials, id := f.createToken(client.RoleReadWrite, "own")
	const read = "GET " + ownPath + "/keys/k"
	for _, node := range f.Nodes {
		_, body := f.sendHTTP(node, credentials, read)
		require.Equal(t, "own", body, "every node accepts a new token at once")
	}
	tenant, err := f.connect(credentials).Tenant(f.ctx, "own")
	require.NoError(t, err)
	_, err = tenant.Put(f.ctx, []byte("w"), nil)
	require.NoError(t, err)
	reflection, err := reflectionpb.NewServerReflectionClient(f.dial(credentials)).ServerReflectionInfo(f.ctx)
	require.NoError(t, err)
	callReflection := func() error {
		_ = reflection.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}})
		_, err := reflection.Recv()
		return err
	}
	require.NoError(t, callReflection())

	for range 2 {
		_, err = f.admin.RevokeTokenAndConfirm(f.ctx, id)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		_, err := tenant.Put(f.ctx, []byte("w"), nil)
		return errors.Is(err, client.ErrUnauthenticated)
	}, testTimeout, pollInterval)
	require.Eventually(t, func() bool { return classifyGRPC(callReflection()) == unauthenticated }, testTimeout, pollInterval)

	for _, node := range f.Nodes {
		require.NoError(t, node.Restart())
	}
	require.NoError(t, f.WaitUntilServing(f.ctx))
	for _, node := range f.Nodes {
		code, _ := f.sendHTTP(node, credentials, read)
		require.Equal(t, unauthenticated, code)
	}
	_, err = client.Connect(f.ctx, f.Endpoints(), client.WithTLS(credentials.TLS), client.WithToken(credentials.Token))
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	tokens, err := f.admin.ListTokens(f.ctx)
	require.NoError(t, err)
	require.Len(t, tokens, 1)
}

func TestKnownTokenWorksWithoutCatalog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	known, _ := f.createToken(client.RoleMonitor, "")
	survivor := f.Nodes[0]
	code, _ := f.sendHTTP(survivor, known, "GET /metrics")
	require.Equal(t, "ok", code)
	f.Nodes[1].Kill()
	f.Nodes[2].Kill()
	unknownSecret, _ := clientauth.GenerateSecret()
	require.Eventually(t, func() bool {
		code, _ := f.sendHTTP(survivor, f.withToken(unknownSecret), "GET /metrics")
		return code == "unavailable"
	}, testTimeout, pollInterval)
	code, _ = f.sendHTTP(survivor, known, "GET /metrics")
	require.Equal(t, "ok", code)
	f.connect(known)
}

func TestCommandsLeaveNoTokenInLogsOrOnDisk(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixture(t, localcluster.Config{Directory: directory, ExtraFlags: []string{"--log-level", "debug"}})
	var transcript bytes.Buffer
	// runCommand appends standard error to transcript.
	runCommand := func(variable string, arguments ...string) (string, error) {
		command := exec.CommandContext(f.ctx, clustertest.BuildBinary(t), arguments...)
		command.Env = []string{"DRIFTPROOF_ENDPOINTS=" + strings.Join(f.Endpoints(), ","), "DRIFTPROOF_CA_FILE=" + f.Security.CAFile, variable}
		command.Stderr = &transcript
		output, err := command.Output()
		return strings.TrimSpace(string(output)), err
	}
	adminToken, err := runCommand("DRIFTPROOF_CERT_DIR="+f.Security.CertDirectory, "token", "create", "--role", "admin")
	require.NoError(t, err, transcript.String())
	asAdmin := "DRIFTPROOF_TOKEN=" + adminToken
	f.createTenant("own")
	tenantToken, err := runCommand(asAdmin, "token", "create", "--role", "read-only", "--tenant", "own", "--description", "billing")
	require.NoError(t, err, transcript.String())
	tokens, err := f.admin.ListTokens(f.ctx)
	require.NoError(t, err)
	tokenID, tokenFile := fmt.Sprint(tokens[2].ID), filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte("\ufeff"+tenantToken+"\r\n"), 0o600))

	for _, step := range []struct {
		arguments []string
		isValid   bool
		expected  string
	}{
		{[]string{"get", "-t", "own", "k", "--token-file", tokenFile}, true, "own"},
		{[]string{"put", "-t", "own", "k", "v", "--token", tenantToken}, false, "permission_denied: token " + tokenID + " permits only read-only access"},
		{[]string{"token", "list", "-o", "json"}, true, `"id":"` + tokenID + `","role":"read-only","tenant":"own","tenant_id":"1","description":"billing"`},
		{[]string{"token", "list", "--help"}, true, "$DRIFTPROOF_TOKEN"},
		{[]string{"token", "list", "--token-file", adminToken}, false, "a token was given where a path is expected"},
		{[]string{"token", "list", "--token", adminToken + "x"}, false, "the token is malformed"},
		{[]string{"token", "create", "--role", "read-write"}, false, "requires a tenant"},
		{[]string{"token", "create", "--role", "read-only", "--tenant", "own", "--tenant-id", "0"}, false, "--tenant-id is 0"},
		{[]string{"token", "create", "--role", "admin", "-t", "own"}, false, "cannot be limited to a tenant"},
		{[]string{"token", "create", "--role", "read-only", "-t", "own", "--tenant-id", "9"}, false, "tenant_not_found"},
		{[]string{"token", "create", "--role", "write-all", "--ttl", "0"}, false, "expected a positive duration"},
		{[]string{"token", "create", "--role", "write-all", "--ttl", "1h", "-o", "json"}, true, `"expires_at":"`},
		{[]string{"token", "revoke", tenantToken}, false, "ID is not a number"},
		{[]string{"token", "revoke", "99"}, false, "no token has ID 99"},
		{[]string{"token", "revoke", tokenID}, true, "billing"},
		{[]string{"init"}, false, "requires a node certificate"},
		{[]string{"cluster", "check"}, true, "agree"},
	} {
		offset := transcript.Len()
		output, err := runCommand(asAdmin, step.arguments...)
		transcript.WriteString(output)
		require.Contains(t, transcript.String()[offset:], step.expected)
		require.Equal(t, step.isValid, err == nil, step.expected)
	}
	for _, node := range f.Nodes {
		f.sendHTTP(node, f.withToken(tenantToken), "GET /v1/tenants")
		f.sendHTTP(node, f.withToken(adminToken+"x"), "GET /v1/tenants")
	}
	require.NoError(t, f.Stop())

	requireNoToken := func(name string, data []byte) {
		for _, token := range []string{adminToken, tenantToken} {
			require.False(t, bytes.Contains(data, []byte(token[4:])), name)
			require.False(t, bytes.Contains(data, []byte(base64.StdEncoding.EncodeToString([]byte(token)))), name)
		}
	}
	requireNoToken("the output of the commands", transcript.Bytes())
	hasFoundRecord := false
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		requireNoToken(path, data)
		hasFoundRecord = hasFoundRecord || bytes.Contains(data, []byte("billing"))
		return err
	}))
	require.True(t, hasFoundRecord, "the search can find what the catalog stores")
}
