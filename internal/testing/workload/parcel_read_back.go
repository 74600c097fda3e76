package workload

// The parcels of all processes are interleaved, so a process could read only its own by a get for each, which costs a node
// far more than an item of a scan. Each process therefore scans a part of all keys. If the histories are standalone,
// it sends every process the versions and digests of that process's keys, through a tenant outside the histories.
// The recipient records them as pages of a scan, and its checker reports any key that no such page has covered.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/testing/history"
)

const (
	// segmentKeys parcels of a tenant are scanned by one process.
	segmentKeys = 16 << 10
	// maxScanConcurrency pages keep a process busy. More would only queue at the slowest node.
	maxScanConcurrency = 32
	// messageBytes of records for one process are sent together.
	messageBytes = 64 << 10
)

// segment is the keys [start, end) of a tenant. nil is its start or its end.
type segment struct {
	tenant     *tenant
	start, end []byte
}

// listOwnSegments returns this process's part of the segments, which cover all keys of the shared tenants.
func (p *parcelWorkload) listOwnSegments() (segments []segment) {
	index := 0
	for _, s := range p.shippers {
		current, keyCount := segment{tenant: s.tenant}, s.loadedCount*p.ProcessCount
		for number := 0; number < keyCount; number, index = number+segmentKeys, index+1 {
			if current.start, current.end = current.end, nil; number+segmentKeys < keyCount {
				current.end = formatKey(parcelPrefix, uint64(number+segmentKeys))
			}
			if p.isOwner(index) {
				segments = append(segments, current)
			}
		}
	}
	return segments
}

// readBackSegments scans this process's segments in an order that uses all shards at once. exchange may be nil.
func (p *parcelWorkload) readBackSegments(ctx context.Context, exchange *pageExchange) error {
	if exchange != nil {
		if err := exchange.resolveInboxes(ctx); err != nil {
			return err
		}
	}
	segments, phase := p.listOwnSegments(), newProgress()
	p.newRandom().Shuffle(len(segments), func(i, j int) { segments[i], segments[j] = segments[j], segments[i] })
	err := p.forEachScan(ctx, "read back segments", len(segments), func(ctx context.Context, index int) error {
		return p.readBack(ctx, segments[index].tenant, segments[index].start, segments[index].end, phase, exchange)
	})
	if err != nil || exchange == nil {
		return err
	}
	return exchange.finish(ctx)
}

func (c *clusterRun) forEachScan(ctx context.Context, phase string, count int, visit func(ctx context.Context, index int) error) error {
	return c.forEachConcurrently(ctx, phase, count, min(c.LoadConcurrency, maxScanConcurrency),
		func(ctx context.Context, _ *rand.Rand, index int) error { return visit(ctx, index) })
}

// pageExchange passes the pages of the read-back to the processes that wrote their keys.
type pageExchange struct {
	*clusterRun
	// stoppedAt follows this process's last write, and precedes every process's read-back.
	stoppedAt history.Time
	// recipients has an element for each process, including this one.
	recipients   []recipient
	messageCount atomic.Uint64
}

type recipient struct {
	// inbox has the messages to one process. Each key starts with the index of its sender.
	inbox *client.Tenant

	mutex  sync.Mutex
	unsent []byte
}

// openPageExchange precedes finishWrites. It returns nil if every page's keys belong in the history of the process that scans it.
func (c *clusterRun) openPageExchange(ctx context.Context) (*pageExchange, error) {
	if !c.target.IsHistoryStandalone || c.ProcessCount == 1 {
		return nil, nil
	}
	e := &pageExchange{clusterRun: c, stoppedAt: c.session.readTime(), recipients: make([]recipient, c.ProcessCount)}
	return e, e.openInbox(ctx, c.ProcessIndex, c.openUnrecordedTenant)
}

// resolveInboxes follows finishWrites, by which every process has created its inbox.
func (e *pageExchange) resolveInboxes(ctx context.Context) error {
	return e.forEachScan(ctx, "resolve inboxes", e.ProcessCount, func(ctx context.Context, index int) error {
		return e.openInbox(ctx, index, e.session.client.Tenant)
	})
}

func (e *pageExchange) openInbox(ctx context.Context, index int, open func(context.Context, string) (*client.Tenant, error)) error {
	return e.retry(ctx, func(ctx context.Context) (err error) {
		e.recipients[index].inbox, err = open(ctx, e.namePrefix+"inbox-"+strconv.Itoa(index))
		return err
	})
}

// sendPage passes on the last page of position, which began at start. Each record ends where the page does,
// so that it also shows the absence of the recipient's keys after its last item.
func (e *pageExchange) sendPage(ctx context.Context, start []byte, position *cursor) error {
	end := position.end
	if !position.isDone {
		if len(position.items) == 0 {
			return nil
		}
		end = position.computeNextKey()
	}
	items := make([][]history.Item, e.ProcessCount)
	for _, item := range position.items {
		if writer := findWriter(item.Key, e.ProcessCount, e.ProcessIndex); writer >= 0 {
			items[writer] = append(items[writer], history.Item{
				Key: string(item.Key), Timestamp: item.Timestamp, Digest: e.session.computeDigest(item.Value), IsDeleted: item.IsDeleted,
			})
		}
	}
	r := history.Record{Kind: history.KindScan, Tenant: position.tenant.id, Key: string(start), Timestamp: position.at, Detail: &history.Detail{End: string(end)}}
	for index := range e.recipients {
		r.Items = items[index]
		if err := e.sendMessage(ctx, index, e.recipients[index].appendRecord(&r)); err != nil {
			return err
		}
	}
	return nil
}

// appendRecord returns a full message, or nil.
func (r *recipient) appendRecord(record *history.Record) (message []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unsent = history.AppendRecord(r.unsent, record); len(r.unsent) >= messageBytes {
		message, r.unsent = r.unsent, nil
	}
	return message
}

func (e *pageExchange) sendMessage(ctx context.Context, recipientIndex int, message []byte) error {
	if len(message) == 0 {
		return nil
	}
	key := fmt.Appendf(nil, "%d/%d", e.ProcessIndex, e.messageCount.Add(1))
	return e.retry(ctx, func(ctx context.Context) error {
		_, err := e.recipients[recipientIndex].inbox.Put(ctx, key, message)
		return err
	})
}

// finish follows the last sendPage. It records the pages from all processes.
func (e *pageExchange) finish(ctx context.Context) error {
	err := e.forEachScan(ctx, "send the last pages", e.ProcessCount, func(ctx context.Context, index int) error {
		return e.sendMessage(ctx, index, e.recipients[index].unsent)
	})
	if err == nil {
		err = e.WaitForProcesses(ctx, "scanned")
	}
	if err != nil {
		return err
	}
	return e.forEachScan(ctx, "receive pages", e.ProcessCount, e.receiveMessages)
}

func (e *pageExchange) receiveMessages(ctx context.Context, senderIndex int) error {
	query := client.ScanQuery{Start: fmt.Appendf(nil, "%d/", senderIndex), End: fmt.Appendf(nil, "%d0", senderIndex)}
	for nextKey := query.Start; ; {
		var page client.Page
		err := e.retry(ctx, func(ctx context.Context) (err error) {
			page, err = e.recipients[e.ProcessIndex].inbox.ScanPage(ctx, query)
			if err != nil { // The token's timestamp may be below the watermark.
				query.Start, query.PageToken = nextKey, ""
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			if err := e.recordMessage(item.Value); err != nil {
				return fmt.Errorf("message %q: %w", item.Key, err)
			}
			nextKey = append(slices.Clone(item.Key), 0)
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			return nil
		}
	}
}

// recordMessage records each page as a current read between the end of this process's writes and now.
func (e *pageExchange) recordMessage(message []byte) error {
	for len(message) > 0 {
		r, rest, err := history.DecodeRecord(message)
		if err != nil {
			return err
		}
		r.IsFinal, r.Invoked, r.Returned, message = true, e.stoppedAt, e.session.readTime(), rest
		e.session.writer.Finish(0, &r)
	}
	return nil
}
