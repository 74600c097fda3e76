package blackbox

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

type operationKind string

const (
	kindPut            operationKind = "put"
	kindDelete         operationKind = "delete"
	kindAtomic         operationKind = "write_atomic"
	kindCheck          operationKind = "check" // only in an atomic batch
	kindGet            operationKind = "get"
	kindScan           operationKind = "scan"
	kindHistory        operationKind = "history"
	kindCreateTenant   operationKind = "create_tenant"
	kindGetTenant      operationKind = "get_tenant"
	kindDeleteTenant   operationKind = "delete_tenant"
	kindCreateSnapshot operationKind = "create_snapshot"
	kindDeleteSnapshot operationKind = "delete_snapshot"
	kindWatermark      operationKind = "watermark"
	kindLocate         operationKind = "locate"
	kindChanges        operationKind = "changes"
	kindExport         operationKind = "export"
	kindExportAll      operationKind = "export_all"
	kindRestoreTenant  operationKind = "restore_tenant"
	kindBackup         operationKind = "backup"
	kindRestore        operationKind = "restore"
	kindFault          operationKind = "fault"
)

// Names of the changes that the cluster makes by itself. They are recorded like faults.
const (
	eventSplit         = "split"
	eventMerge         = "merge"
	eventMove          = "move"
	eventCleaning      = "cleaning"
	eventExactSnapshot = "exact_snapshot"
)

// protocol is the way that a client sends reads and writes. All other requests use HTTP.
type protocol string

const (
	protocolHTTP protocol = "http"
	protocolGRPC protocol = "grpc"
	protocolGo   protocol = "go_client"
)

// Results that have no error code in the API.
const (
	codeOK         = "ok"
	codeNotSent    = "not_sent"    // the connection was refused
	codeNoResponse = "no_response" // the node may still process the request, at any later time
	codeMalformed  = "malformed"

	codeCommandFailed = "command_failed" // the CLI's exit status was not 0
	codeBatchFailed   = "batch_failed"   // the condition of another item of the atomic batch failed
)

// logicalBits is the width of a timestamp's counter.
const logicalBits = 18

// item is one version in a response.
type item struct {
	Key       string `json:",omitzero"`
	Value     string `json:",omitzero"`
	Timestamp uint64
	Deleted   bool `json:",omitzero"`
}

// operation is one request with its response, or one fault. Each page, retry and element of a batch is an operation.
type operation struct {
	Kind       operationKind
	Start, End time.Duration // monotonic, since record.Origin
	Node       int
	Protocol   protocol `json:",omitzero"`

	Tenant         string        `json:",omitzero"`
	TenantID       uint64        `json:",omitzero"` // tenant_id, or the id of a tenant deletion
	Key            string        `json:",omitzero"` // for a scan, its start; for a fault, its name
	EndKey         string        `json:",omitzero"`
	Value          string        `json:",omitzero"` // unique to one write and its retries
	Parts          []operation   `json:",omitzero"` // the items of an atomic batch
	BatchID        string        `json:",omitzero"` // unique to one atomic batch, its writes and its retries
	IdempotencyKey string        `json:",omitzero"`
	IfMatch        uint64        `json:",omitzero"`
	IfAbsent       bool          `json:",omitzero"`
	After          uint64        `json:",omitzero"`
	At             uint64        `json:",omitzero"`
	Since          uint64        `json:",omitzero"`
	Consistency    string        `json:",omitzero"`
	AllowFollower  bool          `json:",omitzero"`
	IsReverse      bool          `json:",omitzero"`
	IsKeysOnly     bool          `json:",omitzero"`
	Limit          int           `json:",omitzero"`
	PageToken      string        `json:",omitzero"`
	FirstPageAt    uint64        `json:",omitzero"` // the timestamp of the first page, on later pages
	Previous       item          `json:",omitzero"` // the last item of the earlier pages
	FirstKeyAt     uint64        `json:",omitzero"` // in a multi-get, the timestamp of the first result
	PrecededAt     uint64        `json:",omitzero"` // in a batch, the highest timestamp of the earlier writes to the key
	SnapshotID     uint64        `json:",omitzero"`
	TTL            time.Duration `json:",omitzero"`
	IsExact        bool          `json:",omitzero"`
	LocateRound    int           `json:",omitzero"`
	IsUnscanned    bool          `json:",omitzero"` // a copy without complete scans at its timestamps, so writes with unknown outcomes are unresolved
	IsFinal        bool          `json:",omitzero"` // sent after the last fault

	Code          string
	Message       string     `json:",omitzero"`
	Timestamp     uint64     `json:",omitzero"` // Driftproof-Timestamp, created_at, deleted_at, a snapshot's or a backup's
	Items         []item     `json:",omitzero"`
	Copy          []item     `json:",omitzero"` // all items of a scan of changes, an export or a restored tenant
	FullScan      *operation `json:",omitzero"` // of a keys-only page: its range with values, at its timestamp
	NextPageToken string     `json:",omitzero"`
	ID            uint64     `json:",omitzero"` // of a tenant, snapshot, shard or backup
	FailedIndex   int        `json:",omitzero"`
	FailedVersion uint64     `json:",omitzero"` // current_version
	ShardStart    string     `json:",omitzero"` // the first key of a shard, in the tenant TenantID
	Watermark     uint64     `json:",omitzero"`
	SafePoint     uint64     `json:",omitzero"`
}

func (o *operation) isWrite() bool { return o.Kind == kindPut || o.Kind == kindDelete }

func (o *operation) isRead() bool {
	return o.Kind == kindGet || o.Kind == kindScan || o.Kind == kindHistory
}

func (o *operation) isDataRequest() bool { return o.isRead() || o.isWrite() || o.Kind == kindAtomic }

func (o *operation) isEvent(name string) bool { return o.Kind == kindFault && o.Key == name }

func (o *operation) hasCondition() bool { return o.IfAbsent || o.IfMatch != 0 }

// isDecided reports whether a write has a result that its repeats must return too.
func (o *operation) isDecided() bool { return o.Code == codeOK || o.Code == "condition_failed" }

func (o *operation) isCopy() bool {
	return slices.Contains([]operationKind{kindChanges, kindExport, kindExportAll, kindRestore, kindRestoreTenant}, o.Kind)
}

// isBefore reports whether the scan returns the key first before the key second. An empty first precedes all keys.
func (o *operation) isBefore(first, second string) bool {
	return first == "" || (first != second && (first < second) != o.IsReverse)
}

// isAnswered reports whether the operation succeeded; an absent key is a successful read.
func (o *operation) isAnswered() bool { return o.Code == codeOK || o.Code == "key_not_found" }

func (o *operation) isUnknown() bool { return o.Code == codeNoResponse || o.Code == "outcome_unknown" }

// getRequestedTimestamp returns the timestamp that a read must use, or 0 for a write or a current read.
func (o *operation) getRequestedTimestamp() uint64 { return max(o.At, o.FirstPageAt) }

func (o *operation) String() string {
	encoded, _ := json.Marshal(o) // operation has no field that can fail
	return string(encoded)
}

// record is all that the checker knows about a run.
type record struct {
	Origin     time.Time
	Retention  time.Duration
	Operations []*operation
}

// recorder collects operations from concurrent clients.
type recorder struct {
	mutex  sync.Mutex
	record record
}

func (r *recorder) readClock() time.Duration { return time.Since(r.record.Origin) }

func (r *recorder) appendOperation(o *operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Operations = append(append(r.record.Operations, o), o.listWrites()...)
}

func (r *recorder) appendEvent(o operation) {
	now := r.readClock()
	o.Kind, o.Code, o.Start, o.End = kindFault, codeOK, now, now
	r.appendOperation(&o)
}

// newSearch returns a function that fails until an operation of the record matches.
func (r *recorder) newSearch(matches func(*operation) bool) func() error {
	searchedCount := 0
	return func() error {
		r.mutex.Lock()
		added := r.record.Operations[searchedCount:]
		r.mutex.Unlock()
		if slices.ContainsFunc(added, matches) {
			return nil
		}
		searchedCount += len(added)
		return fmt.Errorf("none of %d operations matches", searchedCount)
	}
}

// writeFile stores the operations as JSON Lines.
func (r *record) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for _, o := range r.Operations {
		_, _ = writer.WriteString(o.String() + "\n") // Flush reports the error
	}
	return errors.Join(writer.Flush(), file.Close())
}
