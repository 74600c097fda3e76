package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeFlagsComeFromEnvironment(t *testing.T) {
	t.Setenv("DRIFTPROOF_NODE_DATA_DIR", "/data")
	t.Setenv("DRIFTPROOF_NODE_JOIN", "a:1,b:2")
	t.Setenv("DRIFTPROOF_NODE_INSECURE", "true")
	t.Setenv("DRIFTPROOF_NODE_ZONE", "from-variable")
	t.Setenv("DRIFTPROOF_NODE_RETENTION", "")
	t.Setenv(certDirectoryVariable, "/client")
	command := newNodeCommand()
	require.NoError(t, command.ParseFlags([]string{"--zone", "from-flag"}))
	require.NoError(t, command.PreRunE(command, nil))
	for name, expected := range map[string]string{
		"data-dir": "/data", "join": "[a:1,b:2]", "insecure": "true", "zone": "from-flag", "retention": "15m0s", "cert-dir": "",
	} {
		require.Equal(t, expected, command.Flag(name).Value.String(), name)
	}

	t.Setenv("DRIFTPROOF_NODE_MAX_CLOCK_SKEW", "soon")
	require.ErrorContains(t, command.PreRunE(command, nil), `$DRIFTPROOF_NODE_MAX_CLOCK_SKEW: invalid argument "soon"`)
}

func TestCompletion(t *testing.T) {
	for line, expected := range map[string]string{
		"__complete cluster set-":         "set-retention",
		"__complete get --output ":        "table\njson\n",
		"__complete token create --role ": "read-only",
		"completion bash":                 "complete -o default",
		"completion zsh":                  "#compdef driftproof",
	} {
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(&output)
		root.SetArgs(strings.Split(line, " "))
		require.NoError(t, root.Execute())
		require.Contains(t, output.String(), expected, line)
	}
}
