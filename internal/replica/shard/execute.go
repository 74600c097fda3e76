package shard

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// Read is a read whose result is fixed: the engine holds every write at or below Timestamp that it could return.
type Read struct {
	Call      *Call
	Timestamp hlc.Timestamp

	view     *View
	route    *wire.Route
	evidence *wire.Evidence
	// watermarkBound is at or above the leader's watermark, for a follower's history. It is otherwise 0.
	watermarkBound hlc.Timestamp
	// fences are those of the span, for a checksum or an initial scan.
	fences []*wire.Fence
	// cache takes the result of a get, unless reservation is 0.
	cache       *Cache
	reservation cacheReservation
	// measurement, if set, replaces a scan.
	measurement *groupMeasurement
	// expiryScan, if set, replaces a scan.
	expiryScan *expiryScan
	// rangePage, if set, replaces a scan.
	rangePage *rangePage
	// DeferLarge, if set, receives a get whose value exceeds mvcc.LargeValueBytes, and executes it later.
	DeferLarge func(Read)
	// Now, if set, times the read for Call.Timing.
	Now func() time.Time
}

// Execute answers the read from reader, which was opened after the read was
// handed to the host. It runs on any task. An error is the engine's.
func (read Read) Execute(reader *mvcc.Reader) error {
	response, err := read.fetchTimed(reader)
	if omittedBytes := response.GetOmittedValueBytes(); omittedBytes > 0 && omittedBytes <= cmp.Or(read.Call.Request.MaxValueBytes, omittedBytes) {
		deferLarge := read.DeferLarge
		read.DeferLarge = nil
		deferLarge(read)
		return nil
	}
	// Both checks follow the fetch, so they cover whatever state it saw (G4).
	switch {
	case err != nil:
		response = wire.ErrorResponse(err)
	case !read.view.IsValid():
		response = &wire.Response{Code: wire.Code_CODE_REDIRECT}
		// safeguard: watermark-recheck
	case read.isRefused():
		response = read.describeWatermark(read.view.watermark.Load(), read.view.getHolds())
	default:
		response.Timestamp, response.Route, response.Evidence = uint64(read.Timestamp), read.route, read.evidence
	}
	read.Call.Finish(response)
	return err
}

// getOldestTimestamp returns the lowest timestamp whose versions the read needs.
func (read Read) getOldestTimestamp() uint64 {
	if since := read.Call.Request.Since; since != 0 {
		return min(since, uint64(read.Timestamp))
	}
	return uint64(read.Timestamp)
}

func (read Read) fetchTimed(reader *mvcc.Reader) (*wire.Response, error) {
	if read.Now == nil {
		return read.fetch(reader)
	}
	timing, startedAt := &read.Call.Timing, read.Now()
	response, err := read.fetch(reader)
	timing.FetchedAt = read.Now()
	timing.FetchDuration += timing.FetchedAt.Sub(startedAt)
	return response, err
}

func (read Read) fetch(reader *mvcc.Reader) (response *wire.Response, err error) {
	request, tenant := read.Call.Request, read.Call.tenant()
	response = &wire.Response{}
	switch request.Operation {
	case wire.Operation_OPERATION_SCAN:
		if read.measurement != nil {
			return response, read.measurement.measureSizes(reader)
		}
		if read.expiryScan != nil {
			return response, read.expiryScan.fetchPage(reader)
		}
		if read.rangePage != nil {
			return response, read.rangePage.fetch(reader)
		}
		return read.fetchScanPage(reader)
	case wire.Operation_OPERATION_READ_TIMESTAMP:
		return read.checkKeys(reader)
	case wire.Operation_OPERATION_POLL:
		return read.fetchPollPage(reader)
	case wire.Operation_OPERATION_HISTORY:
		return read.fetchHistoryPage(reader)
	case wire.Operation_OPERATION_CHECKSUM:
		response.Checksum, response.ItemCount, err = read.computeChecksum(reader)
	default:
		maxValueBytes := int(request.MaxValueBytes)
		if read.DeferLarge != nil {
			maxValueBytes = min(cmp.Or(maxValueBytes, mvcc.LargeValueBytes), mvcc.LargeValueBytes)
		}
		version, omittedBytes, isFound, err := reader.GetBounded(tenant, request.Key, read.Timestamp, maxValueBytes)
		if omittedBytes > 0 {
			return &wire.Response{VersionTimestamp: uint64(version.Timestamp), OmittedValueBytes: uint32(omittedBytes)}, nil
		}
		if !isFound {
			version = mvcc.Version{Timestamp: read.Timestamp, Deleted: true}
		}
		// A sweep that overtook the read may have removed what it should have seen.
		if read.reservation != 0 && err == nil && uint64(read.Timestamp) >= read.view.watermark.Load() {
			read.cache.fill(read.reservation, tenant, request.Key, version)
		}
		return read.describeVersion(version), err
	}
	return response, err
}

// fetchHistoryPage redirects the read if a watermark up to watermarkBound would shorten the page.
func (read Read) fetchHistoryPage(reader *mvcc.Reader) (*wire.Response, error) {
	// The watermark is read after the reader has pinned its state, so it covers every sweep in that state.
	watermark := hlc.Timestamp(read.view.watermark.Load())
	response, err := read.fetchHistoryUntil(reader, watermark)
	if err != nil || read.watermarkBound <= watermark {
		return response, err
	}
	shortest, err := read.fetchHistoryUntil(reader, read.watermarkBound)
	if len(shortest.Items) != len(response.Items) || shortest.HasMore != response.HasMore {
		return &wire.Response{Code: wire.Code_CODE_REDIRECT}, err
	}
	return response, err
}

func (read Read) fetchHistoryUntil(reader *mvcc.Reader, watermark hlc.Timestamp) (response *wire.Response, err error) {
	request, response := read.Call.Request, &wire.Response{CompleteSince: new(uint64(min(watermark, read.Timestamp)))}
	newest, before := read.Timestamp, hlc.Timestamp(request.HistoryBefore)
	if before != 0 {
		newest = min(newest, before-1)
	}
	// A history ends with its first version at or below the watermark, which may have risen since the previous page.
	if before == 0 || before > watermark {
		response.Items, response.HasMore, err = reader.History(read.Call.tenant(), request.Key, newest, watermark, int(request.Limit))
	}
	return response, err
}

func (read Read) fetchScanPage(reader *mvcc.Reader) (response *wire.Response, err error) {
	request, response := read.Call.Request, &wire.Response{Reverse: read.Call.Request.Reverse}
	requested := keyspace.UserSpan(read.Call.tenant(), request.Key, request.EndKey)
	span := requested.Intersect(read.view.Span)
	reachesEnd := bytes.Equal(span.End, requested.End)
	if span.IsEmpty() || (request.Reverse && !reachesEnd) {
		return response, nil
	}
	options := mvcc.ScanOptions{
		Since: hlc.Timestamp(request.Since), At: read.Timestamp, Limit: int(request.Limit), IsReverse: request.Reverse, IsKeysOnly: request.KeysOnly,
		WithAllDeletes: request.WithAllDeletes,
	}
	var checksums mvcc.ScanChecksums
	if request.WithChecksums {
		// The watermark is read after the reader has pinned its state, so it covers every sweep in that state.
		options.Checksums, options.Watermark = &checksums, hlc.Timestamp(read.view.watermark.Load())
	}
	if request.UsageOnly {
		var usage mvcc.Usage
		usage, response.ResumeKey, err = reader.MeasurePage(span, read.Timestamp)
		response.ItemCount, response.KeyBytes, response.ValueBytes = usage.KeyCount, usage.KeyBytes, usage.ValueBytes
	} else {
		response.Items, response.ResumeKey, err = reader.ScanPage(span, options)
	}
	// safeguard: E1-copy-by-earlier-client
	if request.WithChecksums && !request.AcceptsExpiries && slices.ContainsFunc(response.Items, isExpiringValue) {
		return wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT,
			"tenant %d has keys with an expiry, which this client would copy without it; upgrade the CLI or the Go client", request.TenantId), err
	}
	// These are the checks of Execute. A page that fails them may have missed versions.
	if request.WithChecksums && err == nil && read.view.IsValid() && !read.isRefused() {
		reader.CacheChecksums(&checksums)
	}
	response.SinceChecksum, response.Checksum = checksums.Since, checksums.At
	if response.ResumeKey == nil && !reachesEnd {
		response.ResumeKey = span.End.UserKey()
	}
	return response, err
}

func isExpiringValue(item *wire.Item) bool { return item.ExpiresAt != 0 && !item.Deleted }

func (read Read) describeVersion(version mvcc.Version) *wire.Response {
	if read.Call.Request.RequiresVersionAt && (version.Deleted || version.Timestamp != read.Timestamp) {
		return wire.Refusef(wire.Code_CODE_BELOW_WATERMARK, "shard %d no longer has the key's value of timestamp %d", read.view.Shard, read.Timestamp)
	}
	response := &wire.Response{Timestamp: uint64(read.Timestamp)}
	if version.Deleted {
		response.Code, response.Message = wire.Code_CODE_KEY_NOT_FOUND, "the key has no value at timestamp "+read.Timestamp.String()
	} else {
		response.Value, response.VersionTimestamp, response.ExpiresAt = version.Value, uint64(version.Timestamp), uint64(version.ExpiresAt)
	}
	return response
}

// computeChecksum leaves out the tenants that are fenced at the read's timestamp. An entry
// above that timestamp may purge them, so one replica can still hold what another has removed.
func (read Read) computeChecksum(reader *mvcc.Reader) (checksum, itemCount uint64, err error) {
	if checksum, itemCount, err = reader.Checksum(read.view.Span, read.Timestamp); err != nil {
		return 0, 0, err
	}
	for _, fence := range read.fences {
		if fence.Timestamp > uint64(read.Timestamp) {
			continue
		}
		part, partCount, err := reader.Checksum(keyspace.TenantSpan(keyspace.TenantID(fence.TenantId)).Intersect(read.view.Span), read.Timestamp)
		if err != nil {
			return 0, 0, err
		}
		checksum, itemCount = checksum-part, itemCount-partCount
	}
	return checksum, itemCount, nil
}

// describeWatermark refuses the read. It names the oldest of the read's timestamps that holds do not cover.
func (read Read) describeWatermark(watermark uint64, holds mvcc.Holds) *wire.Response {
	code, refused := wire.Code_CODE_BELOW_WATERMARK, hlc.Timestamp(read.getOldestTimestamp())
	if read.acceptsHolds() && holds.Covers(read.Call.tenant(), refused) {
		refused = read.Timestamp
	}
	if read.Call.Request.At == 0 && refused == read.Timestamp {
		code = wire.Code_CODE_UNAVAILABLE // A current read that cleanup overtook succeeds when it is retried.
	}
	response := wire.Refusef(code, "timestamp %d is below shard %d's watermark %d", refused, read.view.Shard, watermark)
	response.Watermark = watermark
	return response
}
