package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/client"
)

// A parcel's record is the key of its index entry. That has no slash, so the index is in no key group and can split anywhere.
// base is the version of the record that the update replaces, so no later update uses the same entry.
func formatIndexKey(status, parcel string, base client.Timestamp) []byte {
	return fmt.Appendf(nil, "status:%s:%s:%d", status, parcel, base)
}

func formatRecordKey(parcel string) []byte { return []byte("parcel/" + parcel + "/record") }

// updateStatus writes the index entry first, and then the record and its event together.
func updateStatus(ctx context.Context, tenant *client.Tenant, parcel, eventID, status string) error {
	for {
		record, err := tenant.Get(ctx, formatRecordKey(parcel))
		isUnchanged := client.IfMatch(record.Version)
		if errors.Is(err, client.ErrKeyNotFound) {
			isUnchanged = client.IfAbsent()
		} else if err != nil {
			return err
		}
		indexKey := formatIndexKey(status, parcel, record.Version)
		if _, err := tenant.Put(ctx, indexKey, nil); err != nil {
			return err
		}
		_, err = tenant.WriteAtomic(ctx, []client.AtomicItem{
			client.PutItem([]byte("parcel/"+parcel+"/event/"+eventID), []byte(status), client.IfAbsent()),
			client.PutItem(formatRecordKey(parcel), indexKey, isUnchanged),
		})
		switch failure, hasFailed := errors.AsType[*client.ConditionError](err); {
		case !hasFailed:
			return err
		case failure.Index == 0:
			return nil // An earlier call has applied this event.
		}
	}
}

// listParcels reads the index and the records at one timestamp. It deletes the entries that can never be valid again.
func listParcels(ctx context.Context, tenant *client.Tenant, status string) (parcels []string, err error) {
	snapshot, err := tenant.CreateSnapshot(ctx, time.Minute)
	if err != nil {
		return nil, err
	}
	at := client.At(snapshot.Timestamp)
	for entry, err := range tenant.Scan(ctx, client.ScanQuery{Prefix: []byte("status:" + status + ":")}, at) {
		if err != nil {
			return nil, err
		}
		fields := strings.Split(string(entry.Key), ":")
		parcel, base := fields[2], fields[3]
		switch record, err := tenant.Get(ctx, formatRecordKey(parcel), at); {
		case err != nil && !errors.Is(err, client.ErrKeyNotFound):
			return nil, err
		case string(record.Value) == string(entry.Key):
			parcels = append(parcels, parcel)
		case record.Version.String() != base: // With the same version, the entry's batch may still be applied.
			if _, err := tenant.Delete(ctx, entry.Key); err != nil {
				return nil, err
			}
		}
	}
	return parcels, tenant.DeleteSnapshot(ctx, snapshot.ID)
}

// Example_parcels keeps each parcel's record and events in one key group, and indexes all parcels by status.
func Example_parcels() {
	ctx := context.Background()
	store, err := client.Connect(ctx, getEndpoints())
	checkError(err)
	defer store.Close()
	tenant, err := store.CreateGroupedTenant(ctx, "parcels", "/", 2)
	checkError(err)

	// Competing writers deliver every event four times, while readers clean the index.
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for index, status := range []string{"depot", "truck", "depot", "truck"} {
				checkError(updateStatus(ctx, tenant, "17", fmt.Sprint(index), status))
				_, err := listParcels(ctx, tenant, "truck")
				checkError(err)
			}
			checkError(updateStatus(ctx, tenant, "18", "0", "depot"))
		})
	}
	workers.Wait()
	_, err = tenant.Put(ctx, formatIndexKey("truck", "19", 0), nil) // As if a writer had crashed before its batch.
	checkError(err)

	fmt.Println(listParcels(ctx, tenant, "truck"))
	fmt.Println(listParcels(ctx, tenant, "depot"))
	for event, err := range tenant.Scan(ctx, client.ScanQuery{Prefix: []byte("parcel/17/event/")}) {
		checkError(err)
		fmt.Printf("%s %s\n", event.Key, event.Value)
	}
	// Output:
	// [17] <nil>
	// [18] <nil>
	// parcel/17/event/0 depot
	// parcel/17/event/1 truck
	// parcel/17/event/2 depot
	// parcel/17/event/3 truck
}
