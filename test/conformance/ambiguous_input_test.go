package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnsetVariablesAreRefused(t *testing.T) {
	f := startAtomicFixture(t)
	for _, test := range []struct{ path, body, messagePart string }{
		{atomicPath, `{"items": [{"key": "cC8xL2E=", "value": "", "check": true, "if_absent": true}]}`, "items[0] has a value"},
		{atomicPath, `{"items": [{"key": "cC8xL2E=", "value": "", "delete": true}]}`, "items[0] has a value"},
		{"/v1/tenants/acme/write-batch", `{"writes": [{"key": "YQ==", "value": "", "delete": true}]}`, "writes[0] has both"},
		{"/v1/tenants", `{"name": "grouped", "group_delimiter": ""}`, "group_delimiter is empty"},
	} {
		f.http.send(t, "POST", test.path, test.body).requireError(t, 400, "invalid_argument", test.messagePart)
	}
	for _, line := range []string{"put -t acme --idempotency-key -f label.png label/1", "scan -t acme --prefix -ojson", "delete -t acme --idempotency-key -h k"} {
		require.Contains(t, f.run(t, "", line).stderr, "has no value before the flag", line)
	}
	f.readText(t, "scan -t acme --prefix=-ojson --at -1ms")
}
