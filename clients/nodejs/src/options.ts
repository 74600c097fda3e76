// The options of the operations have the meanings of the HTTP API's parameters and fields.

export type Key = Uint8Array | string;

export interface ClientOptions {
  token?: string | undefined;
  /** It is read again when its token is refused. */
  tokenFile?: string | undefined;
  caFile?: string | undefined;
  /** A request is repeated for this long, 15,000 by default. Each attempt gets a third of it. */
  timeoutMs?: number | undefined;
}

export interface ReadOptions {
  at?: bigint;
  consistency?: "quorum" | "lease";
  allowFollower?: boolean;
}

export interface KeyRange {
  start?: Key;
  end?: Key;
}

export interface RangeOptions extends KeyRange {
  prefix?: Key;
}

export interface CountOptions extends ReadOptions, RangeOptions {}

export interface HistoryOptions extends ReadOptions {
  pageSize?: number;
  pageToken?: string;
}

export interface TransactionScanOptions extends RangeOptions {
  reverse?: boolean;
  pageSize?: number;
}

export interface ScanOptions extends TransactionScanOptions, ReadOptions {
  keysOnly?: boolean;
}

export interface PageOptions extends ScanOptions {
  pageToken?: string;
  withCursor?: boolean;
  cursor?: string;
  uncheckedSince?: bigint;
}

export interface DeleteRangeOptions extends RangeOptions {
  at?: bigint;
}

export interface ExpiryOptions {
  ttlMs?: number;
  expiresAt?: bigint;
}

export interface Conditions {
  ifMatch?: bigint;
  ifAbsent?: boolean;
}

export interface RepeatOptions {
  /** It is random by default. Give one to repeat a call after outcome_unknown. */
  idempotencyKey?: string;
}

export interface DeleteOptions extends Conditions, RepeatOptions {}

export interface PutOptions extends DeleteOptions, ExpiryOptions {}

export interface AddOptions extends ExpiryOptions {
  floor?: bigint;
}

/** One write of a batch, with either value or delete. */
export interface BatchWrite extends PutOptions {
  key: Key;
  value?: Uint8Array;
  delete?: boolean;
}

/** One item of an atomic batch or a transaction, with one of value, delete, check and add. */
export interface WriteItem extends Conditions, AddOptions {
  key: Key;
  value?: Uint8Array;
  delete?: boolean;
  check?: boolean;
  add?: bigint;
}

export interface TransactOptions extends RepeatOptions {
  readTimestamp?: bigint;
  readKeys?: readonly Key[];
  readRanges?: readonly KeyRange[];
}

export interface SnapshotOptions {
  at?: bigint;
  exact?: boolean;
}

export interface ClusterWatchOptions {
  since?: bigint;
  cursor?: string;
  initialScan?: boolean;
  keysOnly?: boolean;
  maxDelayMs?: number;
  progressIntervalMs?: number;
  holdMs?: number;
  /** Ends the watch, which then throws the signal's reason. */
  signal?: AbortSignal;
}

export interface WatchOptions extends ClusterWatchOptions, RangeOptions {
  key?: Key;
}

export interface OpenTenantOptions {
  tenantId?: bigint;
}

export interface CreateTenantOptions {
  groupDelimiter?: string;
  groupDepth?: number;
}

export interface ListTenantsOptions {
  at?: bigint;
}
