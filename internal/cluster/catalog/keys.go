package catalog

import (
	"encoding/binary"
	"fmt"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// The catalog's keys. An ID is 8 big-endian bytes. Each comment gives the suffix and the value.
const (
	rootKey      = keyspace.CatalogRootKey      // wire.CatalogRoot
	safePointKey = keyspace.SafePointKey        // wire.SafePoint
	samplesKey   = keyspace.RetentionSamplesKey // wire.RetentionSamples
	settingsKey  = keyspace.SettingsKey         // wire.Settings
	restoresKey  = "restores"                   // wire.RestoreJobs
	silencesKey  = "silences"                   // wire.NodeSilences

	deletionPrefix   = "deletion/"   // ID: wire.DeletionRecord
	snapshotPrefix   = "snapshot/"   // ID: wire.SnapshotRecord
	resultPrefix     = "result/"     // resultKind and request ID: wire.ResultRecord
	nodePrefix       = "node/"       // ID: wire.NodeRecord
	tokenPrefix      = "token/"      // disk token: wire.Node with only the ID
	addressPrefix    = "address/"    // address: wire.Node with only the ID of the last node to advertise it
	checkpointPrefix = "checkpoint/" // node ID: wire.Checkpoint
	historyPrefix    = "history/"    // slot: wire.HistoryRecord
	shardPrefix      = "shard/"      // ID: wire.Descriptor

	lastChangePrefix = resultPrefix + "last-change/" // subject: an empty wire.ResultRecord, which expires as results do

	namePrefix    = keyspace.TenantNamePrefix  // name: wire.Tenant, whose created_at is 0 in the version that created it
	tenantPrefix  = keyspace.TenantIndexPrefix // ID: wire.Tenant with only the name
	groupedPrefix = keyspace.GroupedIDPrefix   // sequence number of an ID that has a key group rule or is not consecutive: wire.Tenant with only that ID
)

// resultKind keeps the results of different operations apart, should they share a request ID.
type resultKind string

const (
	resultCreateTenant   resultKind = "create-tenant/"
	resultReserveTenant  resultKind = "reserve-tenant/"
	resultStartRestore   resultKind = "start-restore/"
	resultDeleteTenant   resultKind = "delete-tenant/"
	resultCreateSnapshot resultKind = "create-snapshot/"
	resultDeleteSnapshot resultKind = "delete-snapshot/"
	resultSetNodeMode    resultKind = "set-node-mode/"
	resultChangeSettings resultKind = "change-settings/"
	resultChangeBackup   resultKind = "change-backup/"
)

func makeIDKey(prefix string, id uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), id))
}

func makeResultKey(kind resultKind, request keyspace.RequestID) string {
	return resultPrefix + string(kind) + string(request[:])
}

// makePrefixEnd returns the first key after all that have prefix, which ends in a slash.
func makePrefixEnd(prefix string) []byte {
	end := []byte(prefix)
	end[len(end)-1]++
	return end
}

// record is a stored message.
type record interface {
	wire.Marshaler
	UnmarshalVT(data []byte) error
}

// recordPointer is the pointer type of the stored message T.
type recordPointer[T any] interface {
	*T
	record
}

// decodeItem returns nil for a nil item.
func decodeItem[T any, P recordPointer[T]](item *wire.Item) (P, error) {
	if item == nil {
		return nil, nil
	}
	decoded := P(new(T))
	if err := decoded.UnmarshalVT(item.Value); err != nil {
		return nil, fmt.Errorf("decoding the catalog's %T at timestamp %d: %w", decoded, item.Timestamp, err)
	}
	return decoded, nil
}

func decodeItems[T any, P recordPointer[T]](items []*wire.Item) ([]P, error) {
	decoded := make([]P, len(items))
	for index, item := range items {
		var err error
		if decoded[index], err = decodeItem[T, P](item); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}
