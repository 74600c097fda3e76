package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/testing/workload"
)

// ycsbField is the only field of a record, so an update is one put.
const ycsbField = "field0"

// orderedStore adds range reads to workload.Store.
type orderedStore interface {
	workload.Store
	// scan returns at most count items from start on.
	scan(ctx context.Context, start []byte, count int) ([]client.Item, error)
}

// ycsbBinding implements ycsb.DB for either store. It appends to each value a checksum of the key and the value.
type ycsbBinding struct{ store orderedStore }

func computeRecordChecksum(key, field []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, field)
}

func decodeRecord(key, value []byte) (map[string][]byte, error) {
	size := len(value) - crc32.Size
	if size < 0 || binary.LittleEndian.Uint32(value[size:]) != computeRecordChecksum(key, value[:size]) {
		return nil, fmt.Errorf("key %q has %d value bytes that fail their checksum", key, len(value))
	}
	return map[string][]byte{ycsbField: value[:size]}, nil
}

func (ycsbBinding) Close() error                                             { return nil }
func (ycsbBinding) InitThread(ctx context.Context, _, _ int) context.Context { return ctx }
func (ycsbBinding) CleanupThread(context.Context)                            {}

func (ycsbBinding) Delete(context.Context, string, string) error {
	return fmt.Errorf("workloads A to F have no delete: %w", errors.ErrUnsupported)
}

func (b ycsbBinding) Read(ctx context.Context, _, key string, _ []string) (map[string][]byte, error) {
	value, _, err := b.store.Get(ctx, []byte(key))
	if err != nil {
		return nil, err
	}
	return decodeRecord([]byte(key), value)
}

func (b ycsbBinding) Scan(ctx context.Context, _, startKey string, count int, _ []string) ([]map[string][]byte, error) {
	items, err := b.store.scan(ctx, []byte(startKey), count)
	if err != nil {
		return nil, err
	}
	if len(items) == 0 || string(items[0].Key) != startKey {
		return nil, fmt.Errorf("the scan from the existing key %q does not begin with it", startKey)
	}
	records := make([]map[string][]byte, len(items))
	for index, item := range items {
		if index > 0 && string(item.Key) <= string(items[index-1].Key) {
			return nil, fmt.Errorf("the scan returned key %q after %q", item.Key, items[index-1].Key)
		}
		if records[index], err = decodeRecord(item.Key, item.Value); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (b ycsbBinding) Update(ctx context.Context, _, key string, values map[string][]byte) error {
	field := values[ycsbField]
	_, err := b.store.Put(ctx, []byte(key), binary.LittleEndian.AppendUint32(slices.Clip(field), computeRecordChecksum([]byte(key), field)))
	return err
}

func (b ycsbBinding) Insert(ctx context.Context, table, key string, values map[string][]byte) error {
	return b.Update(ctx, table, key, values)
}

// tenantStore is an orderedStore in one Driftproof tenant.
type tenantStore struct{ tenant *client.Tenant }

func (s tenantStore) Put(ctx context.Context, key, value []byte) (uint64, error) {
	timestamp, err := s.tenant.Put(ctx, key, value)
	return uint64(timestamp), err
}

func (s tenantStore) Get(ctx context.Context, key []byte) ([]byte, uint64, error) {
	result, err := s.tenant.Get(ctx, key)
	if errors.Is(err, client.ErrKeyNotFound) {
		return nil, 0, nil
	}
	return result.Value, uint64(result.Version), err
}

func (s tenantStore) scan(ctx context.Context, start []byte, count int) (items []client.Item, err error) {
	for item, err := range s.tenant.Scan(ctx, client.ScanQuery{Start: start, Limit: count}) {
		if items = append(items, item); err != nil || len(items) == count {
			return items, err
		}
	}
	return items, nil
}

func (s *etcdStore) scan(ctx context.Context, start []byte, count int) (items []client.Item, err error) {
	response, err := s.chooseConnection().Get(ctx, string(start), clientv3.WithFromKey(), clientv3.WithLimit(int64(count)))
	if err != nil {
		return nil, err
	}
	for _, item := range response.Kvs {
		items = append(items, client.Item{Key: item.Key, Value: item.Value})
	}
	return items, nil
}
