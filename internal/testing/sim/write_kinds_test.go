package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// These groups are in the first, second and third shard of the tenant of createSplitTenant.
const lowGroup, middleGroup, highGroup = "group-0/", "group-1/", "group-2/"

// writeKind is one way to put a new key of middleGroup. Its other keys have that key as their suffix.
type writeKind struct {
	name string
	send func(client *Client, tenant kvclient.TenantInfo, key string, write Write) *history.Record
}

var allWriteKinds = []writeKind{
	{"put", (*Client).Write},
	{"conditional put", func(client *Client, tenant kvclient.TenantInfo, key string, write Write) *history.Record {
		write.Condition = wire.Condition_CONDITION_ABSENT
		return client.Write(tenant, key, write)
	}},
	{"idempotent put", func(client *Client, tenant kvclient.TenantInfo, key string, write Write) *history.Record {
		write.IdempotencyID = client.cluster.NewIdempotencyID()
		return client.Write(tenant, key, write)
	}},
	{"expiring put", func(client *Client, tenant kvclient.TenantInfo, key string, write Write) *history.Record {
		write.TTL = cmp.Or(write.TTL, time.Hour)
		return client.Write(tenant, key, write)
	}},
	{"atomic batch", func(client *Client, tenant kvclient.TenantInfo, key string, write Write) *history.Record {
		return client.WriteAtomic(tenant, 0, AtomicItem{Key: key, Write: write}, AtomicItem{Key: middleGroup + key})
	}},
	makeTransactionKind("transaction in one shard", middleGroup, false),
	makeTransactionKind("transaction as its primary shard", highGroup, false),
	makeTransactionKind("transaction as its secondary shard", lowGroup, false),
	makeTransactionKind("addition in one shard", middleGroup, true),
	makeTransactionKind("addition across shards", highGroup, true),
}

// makeTransactionKind returns a transaction whose second item is a put or an addition in otherGroup.
func makeTransactionKind(name, otherGroup string, isAddition bool) writeKind {
	return writeKind{name, func(client *Client, tenant kvclient.TenantInfo, key string, write Write) *history.Record {
		other := client.makePutItem(otherGroup+key, Write{})
		if isAddition {
			other = makeAddition(otherGroup+key, 1, nil)
		}
		return client.Transact(tenant, kvclient.Transaction{Items: []kvclient.TransactionItem{client.makePutItem(key, write), other}}, 0)
	}}
}

func (c *Client) makePutItem(key string, write Write) (item kvclient.TransactionItem) {
	_, item.Write = c.prepareWrite(kvclient.TenantInfo{}, key, write)
	return item
}

// writeNewKey writes a key that nothing overwrites, so the read-back shows the checker if a refused write was applied, or any twice.
func (k writeKind) writeNewKey(client *Client, tenant kvclient.TenantInfo, write Write) (key string, result *history.Record) {
	key = fmt.Sprint(middleGroup, "new-", client.cluster.NewIdempotencyID())
	return key, k.send(client, tenant, key, write)
}

func createSplitTenant(client *Client) kvclient.TenantInfo {
	tenant := client.MustCreateTenant(groupedNamePrefix)
	client.MustSplit(tenant.ID, middleGroup)
	client.MustSplit(tenant.ID, highGroup)
	return tenant
}
