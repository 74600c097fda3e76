// Checks the caller's arguments and converts them to the HTTP API's form. Nothing is coerced or ignored.

import { types } from "node:util";
import { DriftproofError } from "./errors.js";

const LOGICAL_BITS = 18n;
const MAX_KEY_BYTES = 4 << 10;
const MAX_VALUE_BYTES = 4 << 20;

type Field = string | number | boolean | Buffer | Fields | Field[];
/** JSON values and bytes, by their names in the HTTP API. */
export type Fields = { [name: string]: Field };
type Encoder = (name: string, value: unknown) => Field;
type Primitives = { string: string; number: number; bigint: bigint; boolean: boolean };

function describeMismatch(name: string, value: unknown, expected: string): TypeError {
  return new TypeError(`${name} has type ${value === null ? "null" : typeof value}, expected ${expected}`);
}

export function requireType<Type extends keyof Primitives>(name: string, value: unknown, type: Type): Primitives[Type] {
  if (typeof value !== type) {
    throw describeMismatch(name, value, type);
  }
  return value as Primitives[Type];
}

export function requireArray(name: string, value: unknown): unknown[] {
  if (!Array.isArray(value)) {
    throw describeMismatch(name, value, "an array");
  }
  return Array.from(value);
}

export function requireInteger(name: string, value: unknown): number {
  if (!Number.isSafeInteger(requireType(name, value, "number"))) {
    throw new TypeError(`${name} is ${value}, expected an integer`);
  }
  return value as number;
}

/** Returns the entries of a plain object. Those of any other could be inherited or hidden, and so be ignored. */
export function listOptions(options: unknown, permittedNames: readonly string[]): [string, unknown][] {
  const prototype = typeof options === "object" && options !== null ? Object.getPrototypeOf(options) : Array.prototype;
  if (prototype !== null && Object.getPrototypeOf(prototype) !== null) {
    throw describeMismatch("the options or an item", options, "a plain object");
  }
  const entries = Object.entries(options as object);
  for (const [name] of entries) {
    if (!permittedNames.includes(name)) {
      throw new TypeError(`unknown option ${JSON.stringify(name)}, expected one of ${permittedNames.join(", ")}`);
    }
  }
  return entries;
}

export function encodeKey(name: string, key: unknown): Buffer {
  if (!types.isUint8Array(key) && !(typeof key === "string" && key.isWellFormed())) {
    throw describeMismatch(name, key, "a Uint8Array or a string without lone surrogates");
  }
  const encoded = Buffer.from(key);
  // The bound that follows a key has one byte more.
  if (encoded.length > MAX_KEY_BYTES + 1) {
    throw new DriftproofError("too_large", `${name} has ${encoded.length} bytes; the limit of a key is ${MAX_KEY_BYTES}`);
  }
  return encoded;
}

/** Returns a copy, so that the caller's later changes do not reach a repeat. */
export function encodeValue(name: string, value: unknown): Buffer {
  if (!types.isUint8Array(value)) {
    throw describeMismatch(name, value, "a Uint8Array");
  }
  if (value.length > MAX_VALUE_BYTES) {
    throw new DriftproofError("too_large", `${name} has ${value.length} bytes; the limit is ${MAX_VALUE_BYTES}`);
  }
  return Buffer.from(value);
}

export function encodeDecimal(name: string, value: unknown): string {
  return String(requireType(name, value, "bigint"));
}

/** The error omits value, which may be a token. */
export function encodeHeaderValue(name: string, value: unknown): string {
  if (!/^[!-~]+$/.test(requireType(name, value, "string"))) {
    throw new TypeError(`${name} is empty or has a character that is not visible ASCII`);
  }
  return value as string;
}

export function encodeDuration(name: string, value: unknown): string {
  return `${requireInteger(name, value)}ms`;
}

/** duration is a result of encodeDuration. */
export function addDuration(timestamp: bigint, duration: string): bigint {
  return timestamp + (BigInt(Number.parseInt(duration, 10)) << LOGICAL_BITS);
}

export function encodeKeys(name: string, keys: unknown): Buffer[] {
  return requireArray(name, keys).map((key) => encodeKey(`an element of ${name}`, key));
}

export function encodeList(name: string, elements: unknown, permittedNames: readonly OptionName[]): Fields[] {
  return requireArray(name, elements).map((element) => encodeOptions(element, permittedNames));
}

const encodeBoolean: Encoder = (name, value) => requireType(name, value, "boolean");
const encodeString: Encoder = (name, value) => requireType(name, value, "string");
const encodeRanges: Encoder = (name, value) => encodeList(name, value, ["start", "end"]);

/** The field and the encoder of each option. */
const OPTIONS = {
  add: ["add", encodeDecimal],
  allowFollower: ["allow_follower", encodeBoolean],
  at: ["at", encodeDecimal],
  check: ["check", encodeBoolean],
  consistency: ["consistency", encodeString],
  cursor: ["cursor", encodeString],
  delete: ["delete", encodeBoolean],
  end: ["end", encodeKey],
  exact: ["exact", encodeBoolean],
  expiresAt: ["expires_at", encodeDecimal],
  floor: ["floor", encodeDecimal],
  groupDelimiter: ["group_delimiter", encodeString],
  groupDepth: ["group_depth", requireInteger],
  holdMs: ["hold", encodeDuration],
  idempotencyKey: ["idempotency_key", encodeHeaderValue],
  ifAbsent: ["if_absent", encodeBoolean],
  ifMatch: ["if_match", encodeDecimal],
  initialScan: ["initial_scan", encodeBoolean],
  key: ["key", encodeKey],
  keysOnly: ["keys_only", encodeBoolean],
  maxDelayMs: ["max_delay", encodeDuration],
  pageSize: ["limit", requireInteger],
  pageToken: ["page_token", encodeString],
  prefix: ["prefix", encodeKey],
  progressIntervalMs: ["progress_interval", encodeDuration],
  readKeys: ["read_keys", encodeKeys],
  readRanges: ["read_ranges", encodeRanges],
  readTimestamp: ["read_timestamp", encodeDecimal],
  reverse: ["reverse", encodeBoolean],
  since: ["since", encodeDecimal],
  start: ["start", encodeKey],
  tenantId: ["tenant_id", encodeDecimal],
  ttlMs: ["ttl", encodeDuration],
  uncheckedSince: ["unchecked_since", encodeDecimal],
  value: ["value", encodeValue],
  withCursor: ["with_cursor", encodeBoolean],
} as const satisfies Record<string, readonly [string, Encoder]>;

export type OptionName = keyof typeof OPTIONS;

export const RANGE_NAMES = ["prefix", "start", "end"] as const;
export const EXPIRY_NAMES = ["ttlMs", "expiresAt"] as const;

export function encodeOptions(options: unknown, permittedNames: readonly OptionName[]): Fields {
  const fields: Fields = {};
  for (const [name, value] of listOptions(options, permittedNames)) {
    const [fieldName, encode] = OPTIONS[name as OptionName];
    fields[fieldName] = encode(name, value);
  }
  return fields;
}

function convertToJSON(field: Field): unknown {
  if (Buffer.isBuffer(field)) {
    return field.toString("base64");
  }
  if (Array.isArray(field)) {
    return field.map(convertToJSON);
  }
  return typeof field === "object" ? Object.fromEntries(Object.entries(field).map(([name, value]) => [name, convertToJSON(value)])) : field;
}

export function formatBody(fields: Fields): Buffer {
  return Buffer.from(JSON.stringify(convertToJSON(fields)));
}

function escapeBytes(bytes: Buffer): string {
  return bytes.toString("latin1").replace(/[^\w.~-]/g, (character) => `%${character.charCodeAt(0).toString(16).padStart(2, "0")}`);
}

export function formatQuery(fields: Fields): string {
  return Object.entries(fields)
    .map(([name, value]) => `${name}=${escapeBytes(Buffer.isBuffer(value) ? value : Buffer.from(String(value)))}`)
    .join("&");
}

/** Returns the path and the query for key. nginx refuses a path with a zero byte, or with ".." above its root. */
export function formatKeyTarget(prefix: string, key: unknown, query: Fields): [string, Fields] {
  const encodedKey = encodeKey("key", key);
  if (encodedKey.includes(0) || encodedKey.includes("..")) {
    return [`${prefix}/`, { ...query, raw_key: encodedKey }];
  }
  return [prefix + formatPathSegment("key", encodedKey), query];
}

export function formatPathSegment(name: string, segment: unknown): string {
  return `/${escapeBytes(encodeKey(name, segment))}`;
}
