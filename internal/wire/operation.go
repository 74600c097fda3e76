package wire

// Effect is what an operation does to a shard, and so whether it needs disk space and counts toward the byte quotas.
type Effect uint8

const (
	// EffectStore logs the request's keys and values, and no shard recognizes a repeat. It needs disk space.
	EffectStore Effect = iota
	// EffectWrite is EffectStore for a client's write, which a shard recognizes by its request ID.
	EffectWrite
	// EffectResolve stores or drops what an EffectStore has logged. No quota or disk floor may refuse it, because it releases locks.
	EffectResolve
	// EffectChange changes the state of a shard or a node, but stores none of a tenant's keys.
	EffectChange
	// EffectRead reads a shard at a timestamp that its leader has confirmed.
	EffectRead
	// EffectNone stores nothing, and is not an EffectRead.
	EffectNone
)

// Cost is the limits that apply to an operation of a tenant. None applies to the catalog.
type Cost uint8

const (
	// CostTenant counts toward the tenant's rate limits, and an overloaded node may queue or refuse it.
	CostTenant Cost = iota
	// CostMemory is refused beyond the tenant's share of the node's memory. Its transaction has passed the rate limits
	// on another node. It is never queued, because the tenant's requests in execution may wait for that transaction's locks.
	CostMemory
	// CostExempt is never queued or refused, because cleanup, recovery and rebalancing must continue under overload.
	CostExempt
)

// OperationProperties describes an Operation. The zero value is the strictest: every limit applies, and the request is never repeated.
type OperationProperties struct {
	Effect Effect
	Cost   Cost
	// IsIdempotent permits a repeat of a change that may have been executed.
	IsIdempotent bool
}

// operationProperties must list every Operation, which TestEveryOperationHasProperties checks.
var operationProperties = map[Operation]OperationProperties{
	Operation_OPERATION_UNSPECIFIED: {},

	Operation_OPERATION_PUT:          {Effect: EffectWrite},
	Operation_OPERATION_DELETE:       {Effect: EffectWrite},
	Operation_OPERATION_ATOMIC_BATCH: {Effect: EffectWrite},
	Operation_OPERATION_BULK_WRITE:   {Effect: EffectWrite},
	Operation_OPERATION_TRANSACT:     {Effect: EffectWrite},

	Operation_OPERATION_GET:            {Effect: EffectRead},
	Operation_OPERATION_SCAN:           {Effect: EffectRead},
	Operation_OPERATION_HISTORY:        {Effect: EffectRead},
	Operation_OPERATION_READ_TIMESTAMP: {Effect: EffectRead},
	Operation_OPERATION_POLL:           {Effect: EffectRead},

	Operation_OPERATION_PREPARE:         {Effect: EffectStore, Cost: CostMemory},
	Operation_OPERATION_ADMIT:           {Effect: EffectNone, Cost: CostExempt},
	Operation_OPERATION_DECIDE:          {Effect: EffectResolve, Cost: CostExempt},
	Operation_OPERATION_RESOLVE:         {Effect: EffectResolve, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_GET_DECISION:    {Effect: EffectNone, Cost: CostExempt},
	Operation_OPERATION_REMOVE_DECISION: {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},

	Operation_OPERATION_TRANSACTION:     {Effect: EffectStore, Cost: CostExempt},
	Operation_OPERATION_FENCE:           {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_FENCE_ROLLBACKS: {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_CHANGE_REPLICAS: {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_TRANSFER_LEADER: {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_SPLIT:           {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_MERGE:           {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_CHECKSUM:        {Effect: EffectNone, Cost: CostExempt},

	Operation_OPERATION_PING:                 {Effect: EffectNone, Cost: CostExempt},
	Operation_OPERATION_DIRECTORY:            {Effect: EffectNone, Cost: CostExempt},
	Operation_OPERATION_SCAN_APPLIED_CATALOG: {Effect: EffectNone, Cost: CostExempt},
	Operation_OPERATION_SURVEY_STATUS:        {Effect: EffectNone, Cost: CostExempt},
	Operation_OPERATION_DIAGNOSE:             {Effect: EffectNone, Cost: CostExempt},
	Operation_OPERATION_CONTROL:              {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_TOKEN:                {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_DECLARE_LOST:         {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_REBUILD:              {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_RESTORE_TASK:         {Effect: EffectChange, Cost: CostExempt, IsIdempotent: true},
	Operation_OPERATION_TOKEN_SYNC:           {Effect: EffectChange, Cost: CostExempt},
	Operation_OPERATION_INSPECT_NODE:         {Effect: EffectChange, Cost: CostExempt},
	Operation_OPERATION_REBUILD_STEP:         {Effect: EffectChange, Cost: CostExempt},
	Operation_OPERATION_UPLOAD:               {Effect: EffectChange, Cost: CostExempt},
}

// propertiesByNumber is operationProperties as an array, because each get and put looks itself up several times.
var propertiesByNumber = func() (table [128]OperationProperties) {
	for operation, properties := range operationProperties {
		table[operation] = properties
	}
	return table
}()

// GetProperties returns the zero value for an unknown operation.
func (o Operation) GetProperties() OperationProperties {
	if uint32(o) >= uint32(len(propertiesByNumber)) {
		return OperationProperties{}
	}
	return propertiesByNumber[o]
}
