import { randomUUID } from "node:crypto";
import { sendBatch } from "./batch.js";
import {
  EXPIRY_NAMES,
  encodeKey,
  encodeKeys,
  encodeList,
  encodeOptions,
  encodeValue,
  type Fields,
  formatKeyTarget,
  formatPathSegment,
  RANGE_NAMES,
} from "./encoding.js";
import { type DriftproofError, hasCode } from "./errors.js";
import type * as Options from "./options.js";
import type { Key } from "./options.js";
import { readValue } from "./responses.js";
import type { Commit, Document, Event, Item, Page, RangeDeletion, TransactionResult, Usage } from "./results.js";
import { decodeCommit, decodeItem, decodePage, makeItem, parseOptionalDecimal } from "./results.js";
import { Scope } from "./scope.js";
import type { Session } from "./session.js";
import { runTransaction, type Transaction, type TransactionStore } from "./transaction.js";
import { watchEvents } from "./watch.js";

const READ_NAMES = ["at", "consistency", "allowFollower"] as const;
const SCAN_NAMES = [...READ_NAMES, ...RANGE_NAMES, "reverse", "pageSize", "keysOnly"] as const;
const DELETE_NAMES = ["ifMatch", "ifAbsent", "idempotencyKey"] as const;
const PUT_NAMES = [...DELETE_NAMES, ...EXPIRY_NAMES] as const;
const ITEM_NAMES = ["key", "value", "delete", "check", "add", "floor", "ifMatch", "ifAbsent", ...EXPIRY_NAMES] as const;

/** One tenant ID, as a Client returns it. It never reaches a later tenant of the same name. */
export class Tenant extends Scope {
  readonly name: string;
  readonly id: bigint;

  constructor(session: Session, name: string, id: bigint) {
    super(session, `/v1/tenants${formatPathSegment("name", name)}`, { tenant_id: String(id) });
    this.name = name;
    this.id = id;
  }

  /** Returns undefined if key is absent. */
  async get(key: Key, options: Options.ReadOptions = {}): Promise<Item | undefined> {
    const encodedKey = encodeKey("key", key);
    const request = this.makeRequest("GET", ...formatKeyTarget("/keys", encodedKey, encodeOptions(options, READ_NAMES)));
    try {
      const { data, version, headers } = await this.session.fetchContent(request, readValue);
      return makeItem(encodedKey, data, version, parseOptionalDecimal(headers["driftproof-expires-at"]?.toString()));
    } catch (error) {
      if (hasCode(error, "key_not_found")) {
        return undefined;
      }
      throw error;
    }
  }

  /** Reads up to 1,000 keys at one timestamp, and returns undefined for each absent one. */
  async multiGet(keys: readonly Key[], options: Options.ReadOptions = {}): Promise<(Item | undefined)[]> {
    return (await this.#readKeys(encodeKeys("keys", keys), encodeOptions(options, READ_NAMES))).items;
  }

  /** Yields the keys of a range in order, all at one timestamp. */
  async *scan(options: Options.ScanOptions = {}): AsyncGenerator<Item, void> {
    for await (const page of this.#readPages("/keys", encodeOptions(options, SCAN_NAMES))) {
      yield* page.items;
    }
  }

  /** Like scan, with the timestamp, page tokens and cursors. With cursor, apply the changes only after the last page. */
  scanPages(options: Options.PageOptions = {}): AsyncGenerator<Page, void> {
    return this.#readPages("/keys", encodeOptions(options, [...SCAN_NAMES, "pageToken", "withCursor", "cursor", "uncheckedSince"]));
  }

  /** Yields the versions of key, newest first. */
  scanHistory(key: Key, options: Options.HistoryOptions = {}): AsyncGenerator<Page, void> {
    const query = encodeOptions(options, [...READ_NAMES, "pageSize", "pageToken"]);
    return this.#readPages(...formatKeyTarget("/history", key, query), encodeKey("key", key));
  }

  /** Counts the keys of a range and their bytes on the nodes, at one timestamp. */
  async countKeys(options: Options.CountOptions = {}): Promise<Usage> {
    const query = encodeOptions(options, [...READ_NAMES, ...RANGE_NAMES]);
    const usage = { timestamp: 0n, keyCount: 0, keyBytes: 0, valueBytes: 0 };
    do {
      const page = await this.session.fetchDocument(this.makeRequest("GET", "/count", query));
      usage.timestamp = BigInt(page.timestamp);
      usage.keyCount += page.key_count;
      usage.keyBytes += page.key_bytes;
      usage.valueBytes += page.value_bytes;
      query.page_token = page.next_page_token;
    } while (query.page_token);
    return usage;
  }

  /**
   * Yields each change once, until the tenant is deleted. After its first event, a watch continues through any outage.
   * To stop it, leave the loop, abort its signal, or close the client.
   */
  watch(options: Options.WatchOptions = {}): AsyncGenerator<Event, void> {
    return watchEvents(this.session, this.makeRequest("POST", "/watch"), options, ["key", ...RANGE_NAMES]);
  }

  /** Writes value at most once, and returns its timestamp. */
  async put(key: Key, value: Uint8Array, options: Options.PutOptions = {}): Promise<bigint> {
    return this.#writeKey("PUT", key, encodeValue("value", value), encodeOptions(options, PUT_NAMES));
  }

  /** Deletes key at most once, and returns the timestamp. The key may be absent. */
  async delete(key: Key, options: Options.DeleteOptions = {}): Promise<bigint> {
    return this.#writeKey("DELETE", key, undefined, encodeOptions(options, DELETE_NAMES));
  }

  /** Applies up to 1,000 writes independently, and returns the timestamp or the error of each. Check them all. */
  async writeBatch(writes: readonly Options.BatchWrite[]): Promise<(bigint | DriftproofError)[]> {
    const encodedWrites = encodeList("writes", writes, ["key", "value", "delete", ...PUT_NAMES]);
    const keyedWrites = encodedWrites.map((write) => ({ idempotency_key: randomUUID(), ...write }));
    const request = this.makeRequest("POST", "/write-batch");
    return this.session.runCall(request, (backoff) => sendBatch(this.session, request, keyedWrites, backoff));
  }

  /** Applies all items, which are in one key group, or none. Returns their timestamp. */
  async writeAtomic(items: readonly Options.WriteItem[], options: Options.RepeatOptions = {}): Promise<bigint> {
    const fields = encodeOptions(options, ["idempotencyKey"]);
    return (await this.#commitItems("/write-atomic", encodeList("items", items, ITEM_NAMES), fields)).timestamp;
  }

  /** Applies all items or none. It fails with conflict if readKeys or readRanges have changed since readTimestamp. */
  async transact(items: readonly Options.WriteItem[], options: Options.TransactOptions = {}): Promise<Commit> {
    const fields = encodeOptions(options, ["idempotencyKey", "readTimestamp", "readKeys", "readRanges"]);
    return this.#commitItems("/transactions", encodeList("items", items, ITEM_NAMES), fields);
  }

  /**
   * Calls callback, and commits its writes if nothing that it has read has changed. Otherwise it calls it again until the client's
   * timeout, so callback must have no other effects. An exception of callback commits nothing, and is thrown only if the reads are still current.
   */
  runTransaction<Returned>(callback: (transaction: Transaction) => Returned | Promise<Returned>): Promise<TransactionResult<Returned>> {
    const store: TransactionStore = {
      readKeys: (keys, query) => this.#readKeys(keys, query),
      readPage: (query) => this.#readPage("/keys", query),
      commit: (items, fields) => this.#commitItems("/transactions", items, fields),
    };
    return runTransaction(store, callback, this.session.timeoutMs);
  }

  /** Deletes the keys that prefix, start and end select. It is not atomic: after any error, some may have been deleted. */
  async deleteRange(options: Options.DeleteRangeOptions): Promise<RangeDeletion> {
    const fields = encodeOptions(options, [...RANGE_NAMES, "at"]);
    // Without at, a delayed attempt would choose its own timestamp, and delete the keys that were written after this call.
    fields.at ??= String((await this.#readPage("/keys", { ...fields, keys_only: true, limit: 1 })).timestamp);
    for (let deletedCount = 0; ;) {
      const document = await this.session.fetchDocument({ ...this.makeRequest("POST", "/delete-range", {}, fields), isWrite: true });
      deletedCount += document.deleted_count;
      if (!document.next_page_token) {
        return { timestamp: BigInt(document.timestamp), deletedCount };
      }
      fields.page_token = document.next_page_token;
    }
  }

  async #readKeys(keys: Buffer[], query: Fields): Promise<{ timestamp: bigint; items: (Item | undefined)[] }> {
    const document = await this.session.fetchDocument(this.makeRequest("POST", "/multi-get", query, { keys }));
    const items = document.results.map((result: Document) => (result.found ? decodeItem(result) : undefined));
    return { timestamp: BigInt(document.timestamp), items };
  }

  async #readPage(suffix: string, query: Fields, key?: Buffer): Promise<Page> {
    return decodePage(await this.session.fetchDocument(this.makeRequest("GET", suffix, query)), key);
  }

  async *#readPages(suffix: string, query: Fields, key?: Buffer): AsyncGenerator<Page, void> {
    const pageQuery = { ...query };
    do {
      const page = await this.#readPage(suffix, pageQuery, key);
      pageQuery.page_token = page.nextPageToken;
      yield page;
    } while (pageQuery.page_token);
  }

  async #writeKey(method: string, key: Key, value: Buffer | undefined, fields: Fields): Promise<bigint> {
    const { idempotency_key: idempotencyKey, if_match: version, if_absent: requiresAbsence, ...query } = fields;
    const headers = {
      ...(version !== undefined && { "If-Match": `"${version}"` }),
      ...(requiresAbsence === true && { "If-None-Match": "*" }),
    };
    const request = { ...this.makeRequest(method, ...formatKeyTarget("/keys", key, query)), body: value, headers };
    return BigInt((await this.session.sendWrite(request, idempotencyKey?.toString())).timestamp);
  }

  async #commitItems(suffix: string, items: Fields[], fields: Fields): Promise<Commit> {
    const { idempotency_key: idempotencyKey, ...reads } = fields;
    const request = this.makeRequest("POST", suffix, {}, { ...reads, items });
    return decodeCommit(
      await (items.length > 0 ? this.session.sendWrite(request, idempotencyKey?.toString()) : this.session.fetchDocument(request)),
    );
  }
}
