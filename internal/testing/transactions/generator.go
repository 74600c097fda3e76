package transactions

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/checker"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxAmount makes it improbable that two sets of amounts have the same sum.
	maxAmount = 1 << 48
	maxTTL    = 3 * time.Second
)

// Reader makes recorded reads of one tenant. A read is current if at is 0.
type Reader interface {
	Get(key string, at hlc.Timestamp) *history.Record
	// Scan returns the record of its last page.
	Scan(keys history.Range, at hlc.Timestamp) *history.Record
}

// Generator draws the transactions of one task.
type Generator struct {
	Random *rand.Rand
	Reader Reader
	// DrawKey returns a key that other operations use too.
	DrawKey func() string
	// Counters is shared by all generators of a history. If it is nil, no transaction has an add.
	Counters *Counters
}

func (g *Generator) drawBool(probability float64) bool { return g.Random.Float64() < probability }

// DrawTransaction makes some reads at readAt, or at the present for 0, and returns a transaction that depends on them.
// It returns nil after a failed read. The caller passes the transaction's outcome to release.
func (g *Generator) DrawTransaction(readAt hlc.Timestamp) (transaction *kvclient.Transaction, release func(wire.Code)) {
	transaction = &kvclient.Transaction{ReadTimestamp: readAt}
	if g.Counters != nil && g.drawBool(0.35) {
		release = g.drawCounterItems(transaction)
		if g.drawBool(0.7) {
			transaction.ReadTimestamp = 0
			return transaction, release
		}
	} else {
		release = func(wire.Code) {}
	}
	if !g.drawReads(transaction) {
		release(wire.Code_CODE_UNAVAILABLE)
		return nil, nil
	}
	itemCount := g.Random.IntN(4)
	if len(transaction.ReadKeys)+len(transaction.ReadRanges) == 0 {
		transaction.ReadTimestamp, itemCount = 0, itemCount+1
	}
	for range itemCount {
		g.drawItem(transaction)
	}
	return transaction, release
}

func (g *Generator) drawReads(transaction *kvclient.Transaction) (areServed bool) {
	for range g.Random.IntN(4) {
		var read *history.Record
		if key := g.DrawKey(); g.drawBool(0.7) {
			read, transaction.ReadKeys = g.Reader.Get(key, transaction.ReadTimestamp), append(transaction.ReadKeys, []byte(key))
		} else {
			keys := g.drawRange(key, g.DrawKey())
			read = g.Reader.Scan(keys, transaction.ReadTimestamp)
			transaction.ReadRanges = append(transaction.ReadRanges, kvclient.KeyRange{Start: []byte(keys.Start), End: []byte(keys.End)})
		}
		// The commit must refuse reads below the watermark too.
		if read.IsServed() {
			transaction.ReadTimestamp = read.Timestamp
		} else if read.Code != wire.Code_CODE_BELOW_WATERMARK || transaction.ReadTimestamp == 0 {
			return false
		}
	}
	return true
}

func (g *Generator) drawRange(first, second string) history.Range {
	keys := history.Range{Start: min(first, second), End: max(first, second) + "\x00"}
	if g.drawBool(0.1) {
		keys.Start = ""
	}
	if g.drawBool(0.1) {
		keys.End = ""
	}
	return keys
}

// drawItem often writes a read key. It adds nothing if it draws the key of another item.
func (g *Generator) drawItem(transaction *kvclient.Transaction) {
	var item kvclient.TransactionItem
	if item.Key = []byte(g.DrawKey()); len(transaction.ReadKeys) > 0 && g.drawBool(0.5) {
		item.Key = transaction.ReadKeys[g.Random.IntN(len(transaction.ReadKeys))]
	}
	if g.drawBool(0.15) {
		version := g.Reader.Get(string(item.Key), 0).Version
		item.IfAbsent, item.IsCheck = version == 0 || g.drawBool(0.2), g.drawBool(0.4)
		if !item.IfAbsent {
			item.IfMatch = kvclient.Explicit(version)
		}
	}
	if item.IsDelete = !item.IsCheck && g.drawBool(0.25); !item.IsCheck && !item.IsDelete {
		item.Value = g.drawValue()
		if g.drawBool(0.05) {
			item.Expiry = kvclient.Expiry{HasTTL: true, TTL: time.Duration(1+g.Random.Int64N(maxTTL.Milliseconds())) * time.Millisecond}
		}
	}
	appendItem(transaction, item)
}

func appendItem(transaction *kvclient.Transaction, item kvclient.TransactionItem) {
	if !slices.ContainsFunc(transaction.Items, func(other kvclient.TransactionItem) bool { return string(other.Key) == string(item.Key) }) {
		transaction.Items = append(transaction.Items, item)
	}
}

// drawValue returns a unique value that is no decimal. One in ten is large enough for a value file.
func (g *Generator) drawValue() []byte {
	value, wordCount := []byte("v"), 1
	if g.drawBool(0.1) {
		wordCount = 250
	}
	for range wordCount {
		value = binary.BigEndian.AppendUint64(value, g.Random.Uint64())
	}
	return value
}

// drawCounterItems adds to one to three counters, and sometimes sets or deletes one instead.
func (g *Generator) drawCounterItems(transaction *kvclient.Transaction) (release func(wire.Code)) {
	return g.drawCounters(1+g.Random.IntN(3), func(key string) {
		item, amount := kvclient.TransactionItem{}, g.drawAmount()
		switch item.Key = []byte(key); g.Random.IntN(32) {
		case 0:
			item.Value = wire.FormatCounter(amount)
		case 1:
			item.IsDelete = true
		default:
			if item.Addition = (&kvclient.Addition{Amount: amount}); g.drawBool(0.3) {
				item.Addition.Floor = new(int64)
			}
		}
		if appendItem(transaction, item); g.drawBool(0.2) {
			g.Reader.Get(key, 0)
		}
	})
}

// DrawAdditions returns a transaction of up to itemCount adds without a floor. Counters that get no other write
// are checked exactly, because no overwrite with an unknown outcome can explain their values.
func (g *Generator) DrawAdditions(itemCount int) (transaction *kvclient.Transaction, release func(wire.Code)) {
	transaction = &kvclient.Transaction{}
	return transaction, g.drawCounters(itemCount, func(key string) {
		item := kvclient.TransactionItem{Addition: &kvclient.Addition{Amount: g.drawAmount()}}
		item.Key = []byte(key)
		appendItem(transaction, item)
	})
}

func (g *Generator) drawAmount() int64 { return g.Random.Int64N(2*maxAmount) - maxAmount }

// drawCounters calls addItem with each of count counters.
func (g *Generator) drawCounters(count int, addItem func(key string)) (release func(wire.Code)) {
	var releases []func(wire.Code)
	for range count {
		key, releaseKey := g.Counters.acquireKey(g.DrawKey())
		releases = append(releases, releaseKey)
		addItem(key)
	}
	return func(code wire.Code) {
		for _, releaseKey := range releases {
			releaseKey(code)
		}
	}
}

// Counters replaces a counter before it has more adds with an unknown outcome than the checker takes. It is safe for concurrent use.
type Counters struct {
	mutex sync.Mutex
	// openCounts has the adds of each key that are in progress or have an unknown outcome.
	openCounts map[string]int
}

// acquireKey returns a counter that sorts right after neighbor, and so is usually in its shard.
func (c *Counters) acquireKey(neighbor string) (key string, release func(wire.Code)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.openCounts == nil {
		c.openCounts = map[string]int{}
	}
	for index := 0; key == "" || c.openCounts[key] == checker.MaxUnknownAdds; index++ {
		key = neighbor + "-counter-" + strconv.Itoa(index)
	}
	c.openCounts[key]++
	return key, func(code wire.Code) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if code != wire.Code_CODE_OUTCOME_UNKNOWN {
			c.openCounts[key]--
		}
	}
}
