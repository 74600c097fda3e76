package apijson

import (
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/kv"
)

// Usage is a kv.Usage.
type Usage struct {
	Name        string            `json:"name"`
	TenantID    keyspace.TenantID `json:"tenant_id,string"`
	Timestamp   hlc.Timestamp     `json:"timestamp"`
	KeyCount    uint64            `json:"key_count"`
	KeyBytes    uint64            `json:"key_bytes"`
	ValueBytes  uint64            `json:"value_bytes"`
	RequestRate float64           `json:"requests_per_second"`
}

// UsagePage is a kv.UsagePage.
type UsagePage struct {
	Timestamp     hlc.Timestamp `json:"timestamp"`
	Tenants       []Usage       `json:"tenants"`
	NextPageToken string        `json:"next_page_token"`
}

// NewUsagePage converts page.
func NewUsagePage(page kv.UsagePage) UsagePage {
	return UsagePage{page.Timestamp, convertAll(page.Tenants, func(usage kv.Usage) Usage { return Usage(usage) }), page.NextPageToken}
}
