package history

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

// A file is the magic string, a version byte, and blocks of (uint32 length, uint32 CRC-32C, payload).
// The first block is the Header as JSON. Each later one holds whole entries, and an empty one ends the file.
// An entry is a call ID and a record. A call's first entry has no return time and its second
// replaces the first. A call ID of zero marks a record with only one entry.
// Version 1 has only the first of a Detail's flags, and no ValueBytes. Version 3 adds the expiry, and version 4 transactions.
const (
	magic            = "driftproof-history\n"
	formatVersion    = 4
	blockHeaderBytes = 8
	maxBlockBytes    = 256 << 20
	minItemBytes     = 4
	minRangeBytes    = 2
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// codec encodes to data or decodes from it, so that one function defines the layout for both directions.
type codec struct {
	data       []byte
	origin     Time
	base       hlc.Timestamp // origin.Timestamp()
	isDecoding bool
	version    byte
	// isMalformed is set by the first decoding error. Later fields decode as zero.
	isMalformed bool
}

// AppendRecord encodes r for another process of the same build.
func AppendRecord(data []byte, r *Record) []byte {
	encoder := codec{data: data, version: formatVersion}
	encoder.codeRecord(r)
	return encoder.data
}

// DecodeRecord returns the first record of AppendRecord in data, and the data that follows it.
func DecodeRecord(data []byte) (r Record, rest []byte, err error) {
	decoder := codec{data: data, isDecoding: true, version: formatVersion}
	err = decoder.decodeRecord(&r)
	return r, decoder.data, err
}

func (c *codec) decodeRecord(r *Record) error {
	if c.codeRecord(r); c.isMalformed || !r.Kind.IsValid() {
		return errors.New("a record is malformed")
	}
	return nil
}

func (c *codec) codeRecord(r *Record) {
	codeInteger(c, &r.Kind)
	codeInteger(c, &r.Code)
	codeInteger(c, &r.Tenant)
	c.codeString(&r.Key)
	codeDelta(c, &r.Invoked, c.origin)
	codeDelta(c, &r.Returned, r.Invoked)
	codeDelta(c, &r.After, c.base)
	codeDelta(c, &r.Timestamp, c.base)
	c.codeDigest(&r.Digest)
	if r.Kind.IsWrite() {
		codeInteger(c, &r.Shard)
		codeInteger(c, &r.Condition)
		codeDelta(c, &r.Expected, c.base)
		codeInteger(c, &r.IdempotencyID)
		if c.version >= 2 {
			codeInteger(c, &r.ValueBytes)
		}
		if c.version >= 3 {
			codeInteger(c, &r.TimeToLive)
			codeDelta(c, &r.ExpiresAt, c.base)
		}
		if c.version >= 4 || r.Tenant.HasGroups() { // No file of version 1 has such a tenant.
			codeInteger(c, &r.BatchID)
		}
		if c.version >= 4 && r.BatchID != 0 {
			c.codeIncrement(r)
		}
	} else {
		c.codeFlags(&r.IsFinal)
		codeDelta(c, &r.At, c.base)
		codeDelta(c, &r.Version, c.base)
	}
	if r.Kind.HasDetail() {
		if c.isDecoding {
			r.Detail = &Detail{}
		}
		c.codeDetail(r.Detail)
	}
	if r.Kind == KindWatch {
		codeDelta(c, &r.Since, c.base)
	}
	if r.Kind == KindTransaction {
		codeInteger(c, &r.BatchID)
		codeInteger(c, &r.IdempotencyID)
		codeLength(c, &r.ReadRanges, minRangeBytes)
		for i := range r.ReadRanges {
			c.codeString(&r.ReadRanges[i].Start)
			c.codeString(&r.ReadRanges[i].End)
		}
	}
	if r.Kind == KindSetQuota {
		codeInteger(c, &r.QuotaBytes)
	}
	if r.Kind == KindUsage {
		codeInteger(c, &r.Usage.KeyCount)
		codeInteger(c, &r.Usage.KeyBytes)
		codeInteger(c, &r.Usage.ValueBytes)
	}
}

func (c *codec) codeDetail(d *Detail) {
	c.codeString(&d.Name)
	c.codeString(&d.End)
	codeDelta(c, &d.Before, c.base)
	c.codeFlags(&d.HasMore, &d.IsReverse, &d.IsKeysOnly, &d.IsExact)
	codeInteger(c, &d.SnapshotID)
	codeInteger(c, &d.TTL)
	codeDelta(c, &d.SafePoint, c.base)
	codeLength(c, &d.Items, minItemBytes)
	for i := range d.Items {
		item := &d.Items[i]
		c.codeString(&item.Key)
		codeDelta(c, &item.Timestamp, c.base)
		c.codeDigest(&item.Digest)
		c.codeFlags(&item.IsDeleted)
	}
}

func (c *codec) codeIncrement(r *Record) {
	isAdd := r.Increment != nil
	if c.codeFlags(&isAdd); !isAdd {
		return
	}
	if c.isDecoding {
		r.Increment = &Increment{}
	}
	codeDelta(c, &r.Increment.Amount, 0)
	codeDelta(c, &r.Increment.Floor, 0)
	c.codeFlags(&r.Increment.HasFloor)
}

// codeLength codes the length of elements. A decoder allocates them, if the data can hold that many.
func codeLength[T any](c *codec, elements *[]T, minElementBytes int) {
	length := uint64(len(*elements))
	codeInteger(c, &length)
	switch {
	case !c.isDecoding || length == 0:
	case length > uint64(len(c.data)/minElementBytes):
		c.fail()
	default:
		*elements = make([]T, length)
	}
}

func (c *codec) fail() { c.isMalformed, c.data = true, nil }

func codeInteger[T ~uint8 | ~int32 | ~int64 | ~uint64](c *codec, value *T) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*value))
		return
	}
	decoded, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.fail()
		return
	}
	*value, c.data = T(decoded), c.data[size:]
}

// codeDelta codes value as a zigzag distance from base. The codes of zero and of base are
// exchanged, so that zero takes one byte and the mapping stays a bijection.
func codeDelta[T ~int64 | ~uint64](c *codec, value *T, base T) {
	exchange := func(v T) T {
		switch v {
		case 0:
			return base
		case base:
			return 0
		}
		return v
	}
	delta := int64(exchange(*value) - base)
	zigzag := uint64(delta<<1) ^ uint64(delta>>63)
	codeInteger(c, &zigzag)
	if c.isDecoding {
		*value = exchange(base + T(int64(zigzag>>1)^-int64(zigzag&1)))
	}
}

// codeFlags codes flags as the bits of one integer, lowest first.
func (c *codec) codeFlags(flags ...*bool) {
	var bits uint8
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	codeInteger(c, &bits)
	if c.isDecoding {
		for index, flag := range flags {
			*flag = bits&(1<<index) != 0
		}
	}
}

func (c *codec) codeDigest(value *uint64) {
	isPresent := *value != 0
	c.codeFlags(&isPresent)
	switch {
	case !isPresent:
	case !c.isDecoding:
		c.data = binary.LittleEndian.AppendUint64(c.data, *value)
	case len(c.data) < 8:
		c.fail()
	default:
		*value, c.data = binary.LittleEndian.Uint64(c.data), c.data[8:]
	}
}

func (c *codec) codeString(value *string) {
	length := uint64(len(*value))
	codeInteger(c, &length)
	switch {
	case !c.isDecoding:
		c.data = append(c.data, *value...)
	case length > uint64(len(c.data)):
		c.fail()
	case length > 0:
		*value, c.data = string(c.data[:length]), c.data[length:]
	}
}
