package blackbox

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	largeTenant   = "large"
	largeKeyCount = 40

	maxBurstLength = 1 << 20
	// A node makes value files after about six log segments of mostly large values. A burst has up to maxBurstSegments.
	segmentBytes, maxBurstSegments = 16 << 20, 24
	// A burst gains one writer in each burstWriterInterval.
	burstWriterInterval, burstWriterCount = time.Second, 8

	lengthSeparator  = "+" // between a value's unique name and the length of its padding
	paddingSeparator = "|" // between the recorded value and its padding
	maxPaddingLength = 4<<20 - 32
)

var cleanedFilesPattern = regexp.MustCompile(`(?m)^driftproof_gc_value_files_cleaned_total (\d+)`)

func (c *client) makePaddedValue(paddingLength int) string {
	return fmt.Sprint(c.makeValue(), lengthSeparator, paddingLength)
}

// encodeValue appends incompressible padding that depends on the value, so that a node may store it in a value file.
func encodeValue(value string) []byte {
	_, length, isPadded := strings.Cut(value, lengthSeparator)
	if !isPadded {
		return []byte(value)
	}
	padding := make([]byte, min(parseDecimal(length), maxPaddingLength))
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(value))).Read(padding) // it cannot fail
	return append([]byte(value+paddingSeparator), padding...)
}

// decodeValue removes intact padding, which the record omits. For any other, it returns a value that no client writes.
func decodeValue(stored []byte) string {
	value, _, _ := bytes.Cut(stored, []byte(paddingSeparator))
	if !bytes.Equal(stored, encodeValue(string(value))) {
		return fmt.Sprintf("%d corrupt bytes, starting with %.32q", len(stored), stored)
	}
	return string(value)
}

// makeLargePut overwrites a few keys often and the others rarely, so that value files are mostly, but not only, garbage.
func (c *client) makeLargePut(length int) operation {
	return operation{Kind: kindPut, Tenant: largeTenant, Key: formatKey(int(5*c.random.ExpFloat64()) % largeKeyCount), Value: c.makePaddedValue(length)}
}

func (c *client) runLargeWriteStep(ctx context.Context) {
	length := int(1024 * math.Exp2(8*c.random.Float64()))
	if c.isLargeBurst.Load() && c.random.IntN(2) == 0 {
		length = c.random.IntN(maxBurstLength)
	}
	if c.random.IntN(300) == 0 {
		length = maxPaddingLength >> c.random.IntN(3)
	}
	o := c.makeLargePut(length)
	if c.random.IntN(10) == 0 {
		o.Kind, o.Value = kindDelete, ""
	}
	c.sendIdempotent(o)
	if c.random.IntN(400) == 0 {
		c.requestSplit(ctx, largeTenant, o.Key)
	}
	sleepWithContext(ctx, 15*time.Millisecond)
}

func (c *client) runLargeReadStep(ctx context.Context) {
	o := operation{Kind: kindGet, Tenant: largeTenant, Key: c.chooseKey(largeTenant, keyCount)}
	if len(c.answered) > 0 && c.random.IntN(3) == 0 {
		o.At = c.chooseRecentAnswer(100).Timestamp
	}
	c.readTarget(o)
	sleepWithContext(ctx, 40*time.Millisecond)
}

// interruptCleaning raises the share of large values until a node has made and cleaned value files, and injects a
// fault then. It has its own random numbers, which leaves a seed's other faults independent of it.
func (i *injector) interruptCleaning() {
	writtenBytes, stopBurst := i.startBurst()
	defer stopBurst()
	start := i.recorder.readClock()
	findCleaning := i.recorder.newSearch(func(o *operation) bool { return o.isEvent(eventCleaning) && o.Start > start })
	// The cleaner needs an amount of data, not of time, so the timeout applies to each segment.
	for segment := int64(1); segment <= maxBurstSegments; segment++ {
		waitUntil(i.t, "the cleaner or more large values", func() error {
			if count := writtenBytes.Load(); findCleaning() != nil && count < segment*segmentBytes {
				return fmt.Errorf("the burst has written %d bytes", count)
			}
			return nil
		})
	}
	waitUntil(i.t, "the cleaner", findCleaning)
	independent := &injector{cluster: i.cluster, recorder: i.recorder, random: i.writer.random, isLongRun: i.isLongRun}
	independent.injectAnyFault("_in_cleaning")
}

// startBurst enlarges the values of runLargeWriteStep. On a slow machine most of those time out, so it also adds
// writers that wait for their answers. Each takes a share of the throughput from the other clients.
func (i *injector) startBurst() (writtenBytes *atomic.Int64, stop func()) {
	i.writer.isLargeBurst.Store(true)
	writtenBytes = new(atomic.Int64)
	ctx, cancel := context.WithCancel(i.t.Context())
	var group sync.WaitGroup
	for index, writer := range i.burstWriters {
		group.Go(func() {
			for sleepWithContext(ctx, time.Duration(index+1)*burstWriterInterval); ctx.Err() == nil; sleepWithContext(ctx, 15*time.Millisecond) {
				if length := writer.random.IntN(maxBurstLength); writer.send(writer.makeLargePut(length), retention).Code == codeOK {
					writtenBytes.Add(int64(length))
				}
			}
		})
	}
	return writtenBytes, func() {
		i.writer.isLargeBurst.Store(false)
		cancel()
		group.Wait()
	}
}

// readLargeKeys scans from each key, so that the record has the values that the cleaner has moved at any machine speed.
func (i *injector) readLargeKeys() {
	for index := range largeKeyCount {
		waitUntil(i.t, "a scan of a large value", func() error {
			if page := i.writer.send(operation{Kind: kindScan, Tenant: largeTenant, Key: formatKey(index), Limit: 1}, retention); !page.isAnswered() {
				return errors.New(page.String())
			}
			return nil
		})
	}
}

// observeCleaners records each rise of a node's count of cleaned value files, until ctx ends.
func (c *client) observeCleaners(ctx context.Context) {
	counts := make([]uint64, len(c.addresses))
	for ; ctx.Err() == nil; sleepWithContext(ctx, 500*time.Millisecond) {
		for index, address := range c.addresses {
			metrics, _ := fetchBody(http.MethodGet, "http://"+address+"/metrics", "") // the node may be down
			if match := cleanedFilesPattern.FindSubmatch(metrics); match != nil {
				count := parseDecimal(string(match[1]))
				if count > counts[index] {
					c.recorder.appendEvent(operation{Key: eventCleaning, Node: index})
				}
				counts[index] = count
			}
		}
	}
}
