package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	api "github.com/driftproof/driftproof/api/driftproof/v1"
	goclient "github.com/driftproof/driftproof/client"
)

const (
	groupTenant    = "groups"
	groupDelimiter = "/" // no key of another tenant has it
	groupCount     = 4
	groupKeyCount  = 5
)

func (c *client) chooseGroup() string {
	return fmt.Sprint("g", c.random.IntN(1+c.random.IntN(groupCount)), groupDelimiter)
}

// runAtomicStep scans a key group, and sends an atomic batch with conditions on the result, often more than once.
func (c *client) runAtomicStep(ctx context.Context) {
	group, versions := c.chooseGroup(), map[string]uint64{}
	scan := operation{Kind: kindScan, Tenant: groupTenant, Key: group, EndKey: group + formatKey(groupKeyCount), Limit: groupKeyCount + 1}
	for _, entry := range c.send(scan, c.chooseTimeout()).Items {
		versions[entry.Key] = entry.Timestamp
	}
	batch := operation{Kind: kindAtomic, Tenant: groupTenant, BatchID: c.makeValue(), After: c.session}
	for _, index := range c.random.Perm(groupKeyCount)[:2+c.random.IntN(groupKeyCount-1)] {
		part := operation{Kind: chooseElement(c.random, []operationKind{kindPut, kindPut, kindDelete, kindCheck}), Key: group + formatKey(index)}
		if len(batch.Parts) == 1 {
			part.Kind = kindPut // its value shows whether a batch with an unknown outcome was applied
		}
		if part.Kind == kindPut {
			part.Value = c.makePaddedValue(c.random.IntN(2048))
		}
		if part.Kind == kindCheck || c.random.IntN(3) == 0 {
			part.IfMatch, part.IfAbsent = versions[part.Key], versions[part.Key] == 0
		}
		batch.Parts = append(batch.Parts, part)
	}
	if c.random.IntN(2) == 0 {
		c.send(batch, c.chooseTimeout())
	} else {
		c.sendIdempotent(batch)
	}
	sleepWithContext(ctx, 10*time.Millisecond)
}

// runGroupStep sends single writes and all kinds of reads to groupTenant, and requests splits between and inside groups.
func (c *client) runGroupStep(ctx context.Context) {
	c.targetTenants = []string{groupTenant}
	switch choice := c.random.IntN(200); {
	case choice == 0:
		c.requestSplit(ctx, groupTenant, chooseElement(c.random, []string{c.chooseGroup(), c.chooseKey(groupTenant, keyCount)}))
	case choice < 30:
		c.runBatchStep(ctx)
	default:
		c.runMixedStep(ctx)
	}
	sleepWithContext(ctx, 5*time.Millisecond)
}

// listWrites returns the puts and deletes of an atomic batch as single writes with the batch's result.
func (o *operation) listWrites() (writes []*operation) {
	for index, part := range o.Parts {
		if !part.isWrite() {
			continue
		}
		w := *o
		w.Kind, w.Key, w.Value, w.IfMatch, w.IfAbsent, w.Parts = part.Kind, part.Key, part.Value, part.IfMatch, part.IfAbsent, nil
		if o.IdempotencyKey != "" {
			w.IdempotencyKey += " " + part.Key
		}
		if o.Code == "condition_failed" {
			w.Timestamp = 0
			if index != o.FailedIndex {
				w.Code = codeBatchFailed
			}
		}
		writes = append(writes, &w)
	}
	return writes
}

func callWriteAtomic(ctx context.Context, tenant *goclient.Tenant, o *operation) {
	var items []goclient.AtomicItem
	for _, part := range o.Parts {
		switch key, conditions := []byte(part.Key), listConditions(&part); part.Kind {
		case kindPut:
			items = append(items, goclient.PutItem(key, encodeValue(part.Value), conditions...))
		case kindDelete:
			items = append(items, goclient.DeleteItem(key, conditions...))
		default:
			items = append(items, goclient.CheckItem(key, conditions[0]))
		}
	}
	timestamp, err := tenant.WriteAtomic(ctx, items, goclient.IdempotencyKey(o.IdempotencyKey))
	o.Timestamp = uint64(timestamp)
	storeError(o, err)
	if failure, isFailure := errors.AsType[*goclient.ConditionError](err); isFailure {
		o.FailedIndex, o.FailedVersion, o.Timestamp = failure.Index, uint64(failure.Version), uint64(failure.Timestamp)
	}
}

func buildAtomicRequest(o *operation) *api.WriteAtomicRequest {
	request := &api.WriteAtomicRequest{Tenant: o.Tenant, After: o.After, IdempotencyKey: o.IdempotencyKey}
	for _, part := range o.Parts {
		entry := &api.AtomicItem{
			Key: []byte(part.Key), Delete: part.Kind == kindDelete, Check: part.Kind == kindCheck, IfMatch: makeOptional(part.IfMatch), IfAbsent: part.IfAbsent,
		}
		if part.Kind == kindPut {
			entry.Value = encodeValue(part.Value)
		}
		request.Items = append(request.Items, entry)
	}
	return request
}

func buildAtomicBody(o *operation) string {
	type jsonItem struct {
		Key      []byte `json:"key"`
		Value    []byte `json:"value,omitzero"`
		Delete   bool   `json:"delete,omitzero"`
		Check    bool   `json:"check,omitzero"`
		IfMatch  uint64 `json:"if_match,string,omitzero"`
		IfAbsent bool   `json:"if_absent,omitzero"`
	}
	var items []jsonItem
	for _, entry := range buildAtomicRequest(o).Items {
		items = append(items, jsonItem{entry.Key, entry.Value, entry.Delete, entry.Check, entry.GetIfMatch(), entry.IfAbsent})
	}
	body, _ := json.Marshal(map[string][]jsonItem{"items": items}) // jsonItem has no field that can fail
	return string(body)
}
