package wire

import (
	"fmt"
	"strings"
)

// FormatDeclareLostCommand returns the command line that declares the nodes lost.
func FormatDeclareLostCommand(nodeIDs ...uint64) string {
	return "driftproof cluster declare-lost " + strings.Trim(fmt.Sprint(nodeIDs), "[]")
}
