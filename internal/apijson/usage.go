package apijson

import (
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
)

// Usage is a kv.Usage.
type Usage struct {
	TenantID    keyspace.TenantID `json:"tenant_id,string"`
	Timestamp   hlc.Timestamp     `json:"timestamp"`
	KeyCount    uint64            `json:"key_count"`
	KeyBytes    uint64            `json:"key_bytes"`
	ValueBytes  uint64            `json:"value_bytes"`
	RequestRate float64           `json:"requests_per_second"`
}
