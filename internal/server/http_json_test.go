package server

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/server/apijson"
)

func TestBatchErrorsNameTheField(t *testing.T) {
	handler := NewHTTPHandler(newUninitializedConfig())
	for _, test := range []struct{ body, code, message string }{
		{` {"writes":[{"key":"a2V5\na2V5","delete":true,"idempotency_key":"null"}]} `, "unavailable", ""},
		{`{"writes":[{"key":"a2V5","delete":true,"value":null}]}`, "invalid_argument", "field writes[0].value is null"},
		{`{"writes":[{},{"key":"a2V5","value":"","delete":null}]}`, "invalid_argument", "field writes[1].delete is null"},
		{`{"writes":[{"key":null,"value":""}]}`, "invalid_argument", "field writes[0].key is null"},
		{`{"writes":[{}` + strings.Repeat(`,{}`, 999) + `]}`, "unavailable", ""},
		{`{"writes":[{}` + strings.Repeat(`,{}`, 1000) + `]}`, "too_large", "limit of 1000"},
		{`[]`, "invalid_argument", "a JSON object with the fields writes"},
		{`{}`, "invalid_argument", "field writes is absent or empty"},
		{`{"writes":{}}`, "invalid_argument", "field writes has the wrong JSON type, expected an array"},
		{`{"writes":[{},null]}`, "invalid_argument", "field writes[1] is null"},
		{`{"writes":[{},7]}`, "invalid_argument", "field writes[1] has the wrong JSON type, expected an object"},
		{`{"writes":[{"Key":""}]}`, "invalid_argument", `unknown field "writes[0].Key", expected one of key, value, delete`},
		{`{"writes":[{"key":"","key":""}]}`, "invalid_argument", "field writes[0].key is repeated"},
		{`{"writes":[{"value":"!"}]}`, "invalid_argument", "field writes[0].value: illegal base64"},
		{`{"writes":[{"delete":"true"}]}`, "invalid_argument", "expected a boolean"},
		{`{"writes":[{"if_match":1}]}`, "invalid_argument", "field writes[0].if_match has the wrong JSON type, expected a string"},
		{`{"writes":[{"if_match":"` + strings.Repeat("9", 1<<20) + `"}]}`, "invalid_argument", "field writes[0].if_match: "},
		{`{"writes":[{"idempotency_key":"\ud800"}]}`, "invalid_argument", "malformed JSON in field writes[0].idempotency_key"},
		{`{"writes":[{"` + strings.Repeat("k", 1<<20) + `":1}]}`, "invalid_argument", "unknown field"},
		{`{"writes":[{}`, "invalid_argument", "unexpected EOF"},
		{`{"writes":[{}]}{}`, "invalid_argument", "after top-level value"},
	} {
		var refusal apijson.Error
		require.NoError(t, json.Unmarshal(serveRequest(handler, "POST", "/v1/tenants/t/write-batch", test.body).Body.Bytes(), &refusal))
		assert.Equal(t, test.code, refusal.Code, "%.64s", test.body)
		assert.Contains(t, refusal.Message, test.message)
		assert.Less(t, len(refusal.Message), 512)
	}
}
