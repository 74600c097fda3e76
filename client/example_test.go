package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/driftproof/driftproof/client"
)

func Example() {
	ctx := context.Background()
	store, err := client.Connect(ctx, getEndpoints()) // Such as []string{"127.0.0.1:7400"}.
	if err != nil {
		log.Panic(err)
	}
	defer store.Close()
	tenant, err := store.CreateTenant(ctx, "acme")
	if err != nil {
		log.Panic(err)
	}

	key := []byte("parcel/1001")
	shippedAt, err := tenant.Put(ctx, key, []byte("shipped"))
	if err != nil {
		log.Panic(err)
	}
	if _, err := tenant.Put(ctx, key, []byte("delivered")); err != nil {
		log.Panic(err)
	}

	current, err := tenant.Get(ctx, key)
	fmt.Printf("%s %v\n", current.Value, err)
	past, err := tenant.Get(ctx, key, client.At(shippedAt))
	fmt.Printf("%s %v\n", past.Value, err)
	_, err = tenant.Get(ctx, key, client.At(shippedAt-1))
	fmt.Println(errors.Is(err, client.ErrKeyNotFound))
	// Output:
	// delivered <nil>
	// shipped <nil>
	// true
}

func ExampleIfMatch() {
	ctx := context.Background()
	store, tenant := createTenant("conditions")
	defer store.Close()

	key := []byte("dock/7")
	version, err := tenant.Put(ctx, key, []byte("free"), client.IfAbsent())
	checkError(err)
	for _, truck := range []string{"truck-1", "truck-2"} {
		_, err := tenant.Put(ctx, key, []byte(truck), client.IfMatch(version))
		fmt.Println(truck, client.ErrorCode(err))
	}
	// Output:
	// truck-1 ok
	// truck-2 condition_failed
}

func ExampleIdempotencyKey() {
	ctx := context.Background()
	store, tenant := createTenant("idempotency")
	defer store.Close()

	// After ErrOutcomeUnknown, or a crash of this process, repeat the write with the same key.
	first, err := tenant.Put(ctx, []byte("invoice/9"), []byte("paid"), client.IdempotencyKey("payment-42"))
	checkError(err)
	repeat, err := tenant.Put(ctx, []byte("invoice/9"), []byte("paid"), client.IdempotencyKey("payment-42"))
	checkError(err)
	fmt.Println(repeat == first)
	// Output: true
}

func ExampleTenant_WriteBatch() {
	ctx := context.Background()
	store, tenant := createTenant("batches")
	defer store.Close()

	writes, err := tenant.WriteBatch(ctx, []client.Write{
		{Key: []byte("a"), Value: []byte("1")},
		{Key: []byte("b"), Value: []byte("2")},
		{Key: []byte("a"), Value: []byte("3"), Options: []client.WriteOption{client.IfAbsent()}},
		{Key: []byte("b"), IsDelete: true},
	})
	checkError(err)
	for _, write := range writes {
		fmt.Println(client.ErrorCode(write.Err))
	}
	reads, err := tenant.MultiGet(ctx, [][]byte{[]byte("a"), []byte("b")})
	checkError(err)
	for _, read := range reads {
		fmt.Printf("%t %q\n", read.Found, read.Value)
	}
	// Output:
	// ok
	// ok
	// condition_failed
	// ok
	// true "1"
	// false ""
}

func ExampleTenant_Scan() {
	ctx := context.Background()
	store, tenant := createTenant("billing")
	defer store.Close()
	for _, key := range []string{"parcel/1", "parcel/2", "truck/1"} {
		_, err := tenant.Put(ctx, []byte(key), []byte("in transit"))
		checkError(err)
	}

	// The snapshot keeps its timestamp readable, however long the scan takes.
	snapshot, err := tenant.CreateSnapshot(ctx, time.Hour)
	checkError(err)
	_, err = tenant.Delete(ctx, []byte("parcel/1"))
	checkError(err)
	for item, err := range tenant.Scan(ctx, client.ScanQuery{Prefix: []byte("parcel/"), Limit: 1}, client.At(snapshot.Timestamp)) {
		checkError(err)
		fmt.Printf("%s: %s\n", item.Key, item.Value)
	}
	checkError(tenant.DeleteSnapshot(ctx, snapshot.ID))
	// Output:
	// parcel/1: in transit
	// parcel/2: in transit
}

func ExampleTenant_History() {
	ctx := context.Background()
	store, tenant := createTenant("audit")
	defer store.Close()
	key := []byte("parcel/1")
	_, err := tenant.WriteBatch(ctx, []client.Write{
		{Key: key, Value: []byte("shipped")}, {Key: key, Value: []byte("delivered")}, {Key: key, IsDelete: true},
	})
	checkError(err)

	page, err := tenant.History(ctx, client.HistoryQuery{Key: key})
	checkError(err)
	for _, item := range page.Items {
		fmt.Printf("deleted=%t %q\n", item.IsDeleted, item.Value)
	}
	// Output:
	// deleted=true ""
	// deleted=false "delivered"
	// deleted=false "shipped"
}

func ExampleClient_DeleteTenant() {
	ctx := context.Background()
	store, old := createTenant("onboarding")
	defer store.Close()
	key := []byte("parcel/1")
	writtenAt, err := old.Put(ctx, key, []byte("trial"))
	checkError(err)

	_, err = store.DeleteTenant(ctx, "onboarding", old.Info().ID)
	checkError(err)
	successor, err := store.CreateTenant(ctx, "onboarding")
	checkError(err)

	_, err = old.Put(ctx, key, []byte("late"))
	fmt.Println("write on the old handle:", client.ErrorCode(err))
	_, err = successor.Get(ctx, key)
	fmt.Println("read on the new handle:", client.ErrorCode(err))
	past, err := old.Get(ctx, key, client.At(writtenAt))
	checkError(err)
	fmt.Printf("past read on the old handle: %s\n", past.Value)
	// Output:
	// write on the old handle: tenant_not_found
	// read on the new handle: key_not_found
	// past read on the old handle: trial
}
