import {
  addDuration,
  EXPIRY_NAMES,
  encodeDecimal,
  encodeKey,
  encodeKeys,
  encodeOptions,
  encodeValue,
  type Fields,
  RANGE_NAMES,
} from "./encoding.js";
import { DriftproofError, hasCode } from "./errors.js";
import { computeRange, containsKey, isBelowEnd, mergeRanges, type Range } from "./key-range.js";
import type { AddOptions, ExpiryOptions, Key, TransactionScanOptions } from "./options.js";
import { type Commit, type Item, makeItem, type Page, parseOptionalDecimal, type TransactionResult } from "./results.js";
import { Backoff } from "./session.js";

/** The requests of a tenant that a transaction needs. */
export interface TransactionStore {
  readKeys(keys: Buffer[], query: Fields): Promise<{ timestamp: bigint; items: (Item | undefined)[] }>;
  readPage(query: Fields): Promise<Page>;
  commit(items: Fields[], fields: Fields): Promise<Commit>;
}

type Write = Fields & { key: Buffer };

/** Returns a string that is equal for equal keys. */
function formatKey(key: Buffer): string {
  return key.toString("latin1");
}

function describeMisuse(key: Buffer, problem: string): DriftproofError {
  return new DriftproofError("invalid_argument", `key ${JSON.stringify(key.toString("utf8", 0, 128))} ${problem}; use get and put instead`);
}

/** One attempt of Tenant.runTransaction. It reads at one timestamp, and sees its own writes, which it buffers until the commit. */
export class Transaction {
  readonly #store: TransactionStore;
  readonly #readKeys = new Map<string, Buffer>();
  /** Each scan has the range that its caller has seen. */
  readonly #readRanges = new Map<symbol, Range>();
  readonly #writes = new Map<string, Write>();
  #readTimestamp: bigint | undefined;
  /** The read that is choosing the timestamp, for which concurrent reads wait. */
  #firstRead: Promise<unknown> | undefined;
  #hasEnded = false;

  private constructor(store: TransactionStore) {
    this.#store = store;
  }

  /** Runs one attempt, and returns the conflict if its reads are outdated. */
  static async runAttempt<Returned>(
    store: TransactionStore,
    callback: (transaction: Transaction) => Returned | Promise<Returned>,
  ): Promise<TransactionResult<Returned> | DriftproofError> {
    const transaction = new Transaction(store);
    let value: Returned;
    try {
      value = await callback(transaction);
    } catch (error) {
      return transaction.#validateFailure(error);
    }
    try {
      const commit = await transaction.#commit([...transaction.#writes.values()]);
      return commit instanceof DriftproofError ? commit : { ...commit, value };
    } catch (error) {
      if (!hasCode(error, "condition_failed")) {
        throw error;
      }
      // A floor can fail in one shard before another has validated the reads that its amount came from.
      return transaction.#validateFailure(error);
    }
  }

  /** Returns undefined if key is absent. */
  async get(key: Key): Promise<Item | undefined> {
    return (await this.multiGet([encodeKey("key", key)]))[0];
  }

  /** Returns undefined for each absent key. */
  async multiGet(keys: readonly Key[]): Promise<(Item | undefined)[]> {
    const encodedKeys = encodeKeys("keys", keys);
    const items = new Map<Buffer, Item | undefined>();
    for (const [key, write] of encodedKeys.map((key) => [key, this.#writes.get(formatKey(key))] as const)) {
      if (write) {
        items.set(key, await this.#convertToItem(write));
      }
    }
    const unreadKeys = encodedKeys.filter((key) => !items.has(key));
    while (unreadKeys.length > 0) {
      // The commit validates the reads, so they need not pay for a current multi-get. One key chooses the timestamp.
      const batch = unreadKeys.splice(0, this.#readTimestamp === undefined ? 1 : unreadKeys.length);
      const stored = await this.#readAtTimestamp((query) => this.#store.readKeys(batch, query));
      batch.forEach((key, index) => {
        this.#readKeys.set(formatKey(key), key);
        items.set(key, stored.items[index]);
      });
    }
    return encodedKeys.map((key) => items.get(key));
  }

  /**
   * Yields the keys of a range in order, with the writes that precede the first item.
   * A scan that is left early depends only on the keys up to the last that it has yielded.
   */
  async *scan(options: TransactionScanOptions = {}): AsyncGenerator<Item, void> {
    const query = encodeOptions(options, [...RANGE_NAMES, "reverse", "pageSize"]);
    const range = computeRange(query as Record<string, Buffer>);
    if (!isBelowEnd(range.start, range.end)) {
      return;
    }
    const scanId = Symbol();
    for await (const item of this.#mergeWrites(range, query)) {
      const seen = query.reverse ? { start: Buffer.from(item.key) } : { end: Buffer.concat([item.key, Buffer.of(0)]) };
      this.#readRanges.set(scanId, { ...range, ...seen });
      yield item;
    }
    this.#readRanges.set(scanId, range);
  }

  put(key: Key, value: Uint8Array, options: ExpiryOptions = {}): void {
    this.#bufferWrite({ ...encodeOptions(options, EXPIRY_NAMES), key: encodeKey("key", key), value: encodeValue("value", value) });
  }

  /** A condition in the options would be ignored, so any option is refused. */
  delete(key: Key, options: Record<string, never> = {}): void {
    this.#bufferWrite({ ...encodeOptions(options, []), key: encodeKey("key", key), delete: true });
  }

  /** Adds to a decimal counter without reading it. This must be the only write of key, and no read of key may follow. */
  add(key: Key, amount: bigint, options: AddOptions = {}): void {
    this.#bufferWrite({
      ...encodeOptions(options, [...EXPIRY_NAMES, "floor"]),
      key: encodeKey("key", key),
      add: encodeDecimal("amount", amount),
    });
  }

  #bufferWrite(write: Write): void {
    this.#requireRunning();
    const earlier = this.#writes.get(formatKey(write.key));
    if (earlier && ("add" in earlier || "add" in write)) {
      throw describeMisuse(write.key, "has an add and another write");
    }
    this.#writes.set(formatKey(write.key), write);
  }

  /** A ttl counts from the read timestamp, because the commit has none yet. */
  async #convertToItem({ key, value, add, ttl, expires_at: expiresAt }: Write): Promise<Item | undefined> {
    if (add !== undefined) {
      throw describeMisuse(key, "is read after an add");
    }
    if (!Buffer.isBuffer(value)) {
      return undefined;
    }
    const item = makeItem(Buffer.from(key), Buffer.from(value), 0n, parseOptionalDecimal(expiresAt as string | undefined));
    if (typeof ttl === "string") {
      const timestamp = this.#readTimestamp ?? (await this.#readAtTimestamp((query) => this.#store.readKeys([key], query))).timestamp;
      item.expiresAt = addDuration(timestamp, ttl);
    }
    return item;
  }

  /** Yields the stored items of range, with the writes so far applied to them. */
  async *#mergeWrites(range: Range, query: Fields): AsyncGenerator<Item, void> {
    const direction = query.reverse ? -1 : 1;
    const writes = [...this.#writes.values()].filter((write) => containsKey(range, write.key));
    const writtenKeys = new Set(writes.map((write) => formatKey(write.key)));
    const writtenItems: Item[] = [];
    for (const write of writes.sort((a, b) => direction * a.key.compare(b.key))) {
      const item = await this.#convertToItem(write);
      if (item) {
        writtenItems.push(item);
      }
    }
    let pageToken = "";
    do {
      const page = await this.#readAtTimestamp((readQuery) => this.#store.readPage({ ...query, ...readQuery, page_token: pageToken }));
      for (const stored of page.items) {
        while (writtenItems[0] && direction * writtenItems[0].key.compare(stored.key) <= 0) {
          yield* writtenItems.splice(0, 1);
        }
        if (!writtenKeys.has(formatKey(stored.key))) {
          yield stored;
        }
      }
      pageToken = page.nextPageToken;
    } while (pageToken);
    yield* writtenItems;
  }

  async #readAtTimestamp<Result extends { timestamp: bigint }>(read: (query: Fields) => Promise<Result>): Promise<Result> {
    while (this.#firstRead) {
      await this.#firstRead;
    }
    this.#requireRunning();
    if (this.#readTimestamp !== undefined) {
      return read({ at: String(this.#readTimestamp) });
    }
    // The first read may be outdated, because the commit would then be refused.
    const firstRead = read({ consistency: "lease" });
    this.#firstRead = firstRead;
    try {
      this.#readTimestamp = (await firstRead).timestamp;
      return firstRead;
    } finally {
      this.#firstRead = undefined;
    }
  }

  #requireRunning(): void {
    if (this.#hasEnded) {
      throw new DriftproofError("invalid_argument", "the transaction is used after its callback has returned");
    }
  }

  /** Returns a conflict, and throws any other error. */
  async #commit(items: Fields[]): Promise<Commit | DriftproofError> {
    this.#hasEnded = true;
    const hasReads = this.#readKeys.size + this.#readRanges.size > 0;
    if (!hasReads && items.length === 0) {
      return { timestamp: 0n, counters: [] };
    }
    const reads = {
      read_timestamp: String(this.#readTimestamp),
      read_keys: [...this.#readKeys.values()],
      read_ranges: mergeRanges([...this.#readRanges.values()]),
    };
    try {
      return await this.#store.commit(items, hasReads ? reads : {});
    } catch (error) {
      if (hasCode(error, "conflict")) {
        return error;
      }
      throw error;
    }
  }

  /** Throws failure, unless outdated reads may have caused it. */
  async #validateFailure(failure: unknown): Promise<DriftproofError> {
    const validation = await this.#commit([]);
    if (validation instanceof DriftproofError) {
      return validation;
    }
    throw failure;
  }
}

export async function runTransaction<Returned>(
  store: TransactionStore,
  callback: (transaction: Transaction) => Returned | Promise<Returned>,
  timeoutMs: number,
): Promise<TransactionResult<Returned>> {
  const backoff = new Backoff(timeoutMs);
  for (;;) {
    const outcome = await Transaction.runAttempt(store, callback);
    if (!(outcome instanceof DriftproofError)) {
      return outcome;
    }
    if (!(await backoff.waitForRetry())) {
      throw outcome;
    }
  }
}
