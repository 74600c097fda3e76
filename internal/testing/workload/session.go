package workload

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// session makes each client call, records it, and applies the checks that need no state of the workload.
type session struct {
	client *client.Client
	// writer is nil if no history is recorded.
	writer *history.Writer
	// isOwnKey selects the keys that the history covers. It is nil for all keys.
	isOwnKey func(key []byte) bool
	// origin carries a monotonic reading, so a step of the wall clock does not reorder the history.
	origin time.Time
}

func (s *session) readTime() history.Time {
	return history.Time(s.origin.UnixNano()).Add(time.Since(s.origin))
}

func (s *session) isKeyRecorded(key []byte) bool {
	return s.writer != nil && (s.isOwnKey == nil || s.isOwnKey(key))
}

// isCallRecorded leaves out a call on one key that the history does not cover.
func (s *session) isCallRecorded(kind history.Kind, key []byte) bool {
	if kind.IsWrite() || kind == history.KindGet || kind == history.KindHistory {
		return s.isKeyRecorded(key)
	}
	return s.writer != nil
}

// begin stamps r before its call. A call that changes something is recorded at once, in case it never returns.
func (s *session) begin(r *history.Record, key []byte) history.CallID {
	r.After = s.client.SessionTimestamp()
	if !s.isCallRecorded(r.Kind, key) {
		return 0
	}
	r.Key, r.Invoked = string(key), s.readTime()
	if r.Kind.IsWrite() || r.Kind == history.KindDeleteTenant || r.Kind == history.KindDeleteSnapshot {
		return s.writer.Begin(r)
	}
	return 0
}

// finish records r. It returns err, unless the answer's timestamp is wrong.
func (s *session) finish(id history.CallID, r *history.Record, key []byte, err error) error {
	r.Code = wire.CodeOf(err)
	if r.Invoked != 0 {
		r.Returned = s.readTime()
		s.writer.Finish(id, r)
	}
	isServed := err == nil || r.Code == wire.Code_CODE_KEY_NOT_FOUND
	switch {
	case !isServed || (!r.Kind.IsWrite() && !r.Kind.IsRead()):
	case r.At == 0 && r.Timestamp <= r.After:
		return newWrongAnswer("%s of key %q in tenant %d got timestamp %d, not above the session's %d", r.Kind, key, r.Tenant, r.Timestamp, r.After)
	case r.At != 0 && r.Timestamp != r.At:
		return newWrongAnswer("%s of key %q in tenant %d at timestamp %d was answered at %d", r.Kind, key, r.Tenant, r.At, r.Timestamp)
	}
	return err
}

func (s *session) computeDigest(value []byte) uint64 {
	if s.writer == nil || value == nil {
		return 0
	}
	return history.ComputeDigest(value)
}

// write puts value, or deletes key if value is nil. expected applies to CONDITION_MATCH.
func (s *session) write(ctx context.Context, t *tenant, key, value []byte, condition wire.Condition, expected hlc.Timestamp) (hlc.Timestamp, error) {
	r := history.Record{
		Kind:       history.KindPut,
		Tenant:     t.id,
		Digest:     s.computeDigest(value),
		ValueBytes: int32(len(value)),
		Condition:  condition,
		Expected:   expected,
	}
	receipt := router.GetReceipt(ctx)
	if receipt == nil && s.writer != nil {
		receipt = &router.Receipt{}
		ctx = router.WithReceipt(ctx, receipt)
	}
	var options []client.WriteOption
	switch condition {
	case wire.Condition_CONDITION_ABSENT:
		options = append(options, client.IfAbsent())
	case wire.Condition_CONDITION_MATCH:
		options = append(options, client.IfMatch(expected))
	case wire.Condition_CONDITION_NONE:
	}
	if value == nil {
		r.Kind = history.KindDelete
	}
	id := s.begin(&r, key)
	var err error
	if value == nil {
		r.Timestamp, err = t.handle.Delete(ctx, key, options...)
	} else {
		r.Timestamp, err = t.handle.Put(ctx, key, value, options...)
	}
	if receipt != nil {
		r.Shard = receipt.Shard()
	}
	return r.Timestamp, s.finish(id, &r, key, err)
}

func listReadOptions(at hlc.Timestamp) []client.ReadOption {
	if at == 0 {
		return nil
	}
	return []client.ReadOption{client.At(at)}
}

// get makes a current read if at is zero. An absent key is not an error. The caller checks the value.
func (s *session) get(ctx context.Context, t *tenant, key []byte, at hlc.Timestamp) (client.Result, error) {
	r := history.Record{Kind: history.KindGet, Tenant: t.id, At: at}
	id := s.begin(&r, key)
	result, err := t.handle.Get(ctx, key, listReadOptions(r.At)...)
	r.Timestamp, r.Version, r.Digest = result.Timestamp, result.Version, s.computeDigest(result.Value)
	if err = s.finish(id, &r, key, err); wire.CodeOf(err) == wire.Code_CODE_KEY_NOT_FOUND {
		return result, nil
	}
	return result, err
}

// cursor is the position of a paged scan or history.
type cursor struct {
	tenant *tenant
	// at is zero until the first page of a read without a timestamp.
	at    hlc.Timestamp
	limit int
	// start is the first key of a scan, or the key of a history.
	start   []byte
	isFinal bool
	// end is the exclusive end of a scan, or nil.
	end                   []byte
	isReverse, isKeysOnly bool
	// replicas is the zero option, or client.AllowFollower for a scan at a held snapshot.
	replicas client.ReadOption

	token  string
	isDone bool
	// lastKey and lastTimestamp belong to the last item returned so far.
	lastKey       []byte
	lastTimestamp hlc.Timestamp
	// items are those of the last page.
	items []client.Item
}

// computeNextKey returns the lowest key that the scan has not covered.
func (c *cursor) computeNextKey() []byte {
	if c.lastKey == nil || c.isReverse {
		return c.start
	}
	return append(bytes.Clone(c.lastKey), 0)
}

// scanPage reads the cursor's next page and returns the size of its keys and values.
func (s *session) scanPage(ctx context.Context, c *cursor) (byteCount int, err error) {
	key := c.computeNextKey()
	r := history.Record{Kind: history.KindScan, Tenant: c.tenant.id, At: c.at, IsFinal: c.isFinal}
	r.Detail = &history.Detail{End: string(c.end), IsReverse: c.isReverse, IsKeysOnly: c.isKeysOnly}
	if c.isReverse && c.lastKey != nil {
		r.End = string(c.lastKey)
	}
	query := client.ScanQuery{Start: c.start, End: c.end, Limit: c.limit, PageToken: c.token, IsReverse: c.isReverse, IsKeysOnly: c.isKeysOnly}
	id := s.begin(&r, key)
	page, err := c.tenant.handle.ScanPage(ctx, query, append(listReadOptions(c.at), c.replicas)...)
	s.describePage(&r, page)
	if err := s.finish(id, &r, key, err); err != nil {
		return 0, err
	}
	for _, item := range page.Items {
		if order := bytes.Compare(item.Key, c.lastKey); c.lastKey != nil && (order == 0 || (order < 0) != c.isReverse) {
			return 0, newWrongAnswer("scan of tenant %d returned key %q after key %q", c.tenant.id, item.Key, c.lastKey)
		}
		c.lastKey, byteCount = item.Key, byteCount+len(item.Key)+len(item.Value)
	}
	return byteCount, c.advance(page)
}

// readHistoryPage reads the cursor's next page of the versions of c.start.
func (s *session) readHistoryPage(ctx context.Context, c *cursor) error {
	r := history.Record{Kind: history.KindHistory, Tenant: c.tenant.id, At: c.at, Detail: &history.Detail{Before: c.lastTimestamp}}
	id := s.begin(&r, c.start)
	page, err := c.tenant.handle.History(ctx, client.HistoryQuery{Key: c.start, Limit: c.limit, PageToken: c.token}, listReadOptions(c.at)...)
	s.describePage(&r, page)
	if err := s.finish(id, &r, c.start, err); err != nil {
		return err
	}
	return c.advance(page)
}

func (c *cursor) advance(page client.Page) error {
	for _, item := range page.Items {
		if c.isKeysOnly && len(item.Value) > 0 {
			return newWrongAnswer("keys-only scan of tenant %d returned a value for key %q", c.tenant.id, item.Key)
		}
		if !item.IsDeleted && !c.isKeysOnly {
			if err := c.tenant.checkVersion(item.Key, item.Value, item.Timestamp, page.Timestamp); err != nil {
				return err
			}
		}
		c.lastTimestamp = item.Timestamp
	}
	c.at, c.items, c.token, c.isDone = page.Timestamp, page.Items, page.NextPageToken, page.NextPageToken == ""
	return nil
}

func (s *session) describePage(r *history.Record, page client.Page) {
	r.Timestamp, r.HasMore = page.Timestamp, page.NextPageToken != ""
	if s.writer == nil {
		return
	}
	r.Items = make([]history.Item, 0, len(page.Items))
	for _, item := range page.Items {
		if !s.isKeyRecorded(item.Key) {
			continue
		}
		recorded := history.Item{Timestamp: item.Timestamp, Digest: s.computeDigest(item.Value), IsDeleted: item.IsDeleted}
		if r.Kind == history.KindScan {
			recorded.Key = string(item.Key)
		}
		r.Items = append(r.Items, recorded)
	}
}

// listTenants returns the tenants whose names start with prefix, and records each as resolved.
func (s *session) listTenants(ctx context.Context, prefix string) (map[string]*client.Tenant, error) {
	listing := history.Record{Kind: history.KindResolveTenant}
	s.begin(&listing, nil)
	infos, err := s.client.ListTenants(ctx)
	if err != nil {
		return nil, err
	}
	handles := map[string]*client.Tenant{}
	for _, info := range infos {
		if strings.HasPrefix(info.Name, prefix) {
			r := listing
			r.Tenant, r.Timestamp, r.Detail = info.ID, info.CreatedAt, &history.Detail{Name: info.Name}
			handles[info.Name] = s.client.OpenTenant(info)
			_ = s.finish(0, &r, nil, nil) // Only the timestamp of a read or a write can be wrong.
		}
	}
	return handles, nil
}

// openTenant creates the tenant or resolves its name, as kind says.
func (s *session) openTenant(ctx context.Context, kind history.Kind, name string) (handle *client.Tenant, err error) {
	r := history.Record{Kind: kind, Detail: &history.Detail{Name: name}}
	id := s.begin(&r, nil)
	switch {
	case kind != history.KindCreateTenant:
		handle, err = s.client.Tenant(ctx, name)
	case strings.HasSuffix(name, groupedNameSuffix):
		handle, err = s.client.CreateGroupedTenant(ctx, name, "/", 1)
	default:
		handle, err = s.client.CreateTenant(ctx, name)
	}
	if err == nil {
		r.Tenant, r.Timestamp = handle.Info().ID, handle.Info().CreatedAt
	}
	return handle, s.finish(id, &r, nil, err)
}

func (s *session) deleteTenant(ctx context.Context, t *tenant) (deletedAt hlc.Timestamp, err error) {
	r := history.Record{Kind: history.KindDeleteTenant, Tenant: t.id, Detail: &history.Detail{Name: t.handle.Info().Name}}
	id := s.begin(&r, nil)
	r.Timestamp, err = s.client.DeleteTenant(ctx, r.Name, t.id)
	return r.Timestamp, s.finish(id, &r, nil, err)
}

// snapshot holds one tenant, or the whole cluster if tenant is nil.
type snapshot struct {
	client.Snapshot
	tenant *tenant
	// usableUntil is well before the expiry, so a refusal of a read that ends by then is wrong.
	usableUntil time.Time
}

// createSnapshot takes a fresh timestamp if at is zero.
func (s *session) createSnapshot(ctx context.Context, t *tenant, at hlc.Timestamp, ttl time.Duration, isExact bool) (*snapshot, error) {
	created := &snapshot{tenant: t, usableUntil: time.Now().Add(ttl / 2)}
	r := history.Record{Kind: history.KindCreateSnapshot, Tenant: getTenantID(t), At: at, Detail: &history.Detail{TTL: ttl, IsExact: isExact}}
	options := listReadOptions(at)
	if isExact {
		options = append(options, client.Exact())
	}
	id := s.begin(&r, nil)
	var err error
	if t == nil {
		created.Snapshot, err = s.client.CreateSnapshot(ctx, ttl, options...)
	} else {
		created.Snapshot, err = t.handle.CreateSnapshot(ctx, ttl, options...)
	}
	r.SnapshotID, r.Timestamp = created.ID, created.Timestamp
	return created, s.finish(id, &r, nil, err)
}

func (s *session) deleteSnapshot(ctx context.Context, held *snapshot) (err error) {
	r := history.Record{Kind: history.KindDeleteSnapshot, Tenant: getTenantID(held.tenant), Detail: &history.Detail{SnapshotID: held.ID}}
	id := s.begin(&r, nil)
	if held.tenant == nil {
		err = s.client.DeleteSnapshot(ctx, held.ID)
	} else {
		err = held.tenant.handle.DeleteSnapshot(ctx, held.ID)
	}
	return s.finish(id, &r, nil, err)
}

func (s *session) readWatermark(ctx context.Context, t *tenant) (client.Watermark, error) {
	r := history.Record{Kind: history.KindWatermark, Tenant: t.id, Detail: &history.Detail{}}
	id := s.begin(&r, nil)
	watermark, err := t.handle.Watermark(ctx)
	r.Timestamp, r.SafePoint = watermark.Watermark, watermark.SafePoint
	return watermark, s.finish(id, &r, nil, err)
}

// readUsage requires that the history covers every key of t. It returns the timestamp that it read at.
func (s *session) readUsage(ctx context.Context, t *tenant) (hlc.Timestamp, error) {
	r := history.Record{Kind: history.KindUsage, Tenant: t.id, Detail: &history.Detail{}}
	id := s.begin(&r, nil)
	usage, err := t.handle.GetUsage(ctx)
	r.Timestamp, r.Usage = usage.Timestamp, history.Usage{KeyCount: usage.KeyCount, KeyBytes: usage.KeyBytes, ValueBytes: usage.ValueBytes}
	return usage.Timestamp, s.finish(id, &r, nil, err)
}

// countKeys is readUsage by a count of all keys, which has the same totals.
func (s *session) countKeys(ctx context.Context, t *tenant) (hlc.Timestamp, error) {
	r := history.Record{Kind: history.KindUsage, Tenant: t.id, Detail: &history.Detail{}}
	id := s.begin(&r, nil)
	count, err := t.handle.Count(ctx, client.CountQuery{})
	r.Timestamp, r.Usage = count.Timestamp, history.Usage{KeyCount: count.KeyCount, KeyBytes: count.KeyBytes, ValueBytes: count.ValueBytes}
	return count.Timestamp, s.finish(id, &r, nil, err)
}

func getTenantID(t *tenant) keyspace.TenantID {
	if t == nil {
		return 0
	}
	return t.id
}

func (s *session) close() error {
	s.client.Close()
	if s.writer == nil {
		return nil
	}
	if err := s.writer.Close(); err != nil {
		return fmt.Errorf("--history: %w", err)
	}
	return nil
}
