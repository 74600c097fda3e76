// Usage: node session_test.js ADDRESS, of a new cluster.
// Checks that Session sends and keeps its timestamp: a write lands above one that is ahead of every clock.
import assert from "node:assert/strict";
import { getErrorCode, Session } from "./session.js";

const session = new Session(process.argv[2]);
await session.callMethod("CreateTenant", { name: "acme" });
const request = { tenant: "acme", key: Buffer.from("k") };
const value = Buffer.from("v"), put = { ...request, value };
await session.callMethod("Put", put);
const ahead = session.timestamp + (400n << 18n);
session.observeTimestamp(ahead);
const { timestamp } = await session.callMethod("Put", put);
assert.ok(BigInt(timestamp) > ahead);
assert.equal(session.timestamp, BigInt(timestamp));
assert.equal((await session.getKey({ ...request, key: Buffer.from("absent") })).found, false);
assert.ok(session.timestamp > BigInt(timestamp));

// A new session learns the key's version from each of these refusals.
for (const [method, fields, code] of [["Put", { value, ifAbsent: true }, "condition_failed"], ["Get", { key: Buffer.from("absent") }, "key_not_found"]]) {
  const other = new Session(process.argv[2]);
  await assert.rejects(other.callMethod(method, { ...request, ...fields, after: timestamp }), (error) => getErrorCode(error) === code);
  assert.ok(other.timestamp > BigInt(timestamp), method);
  other.close();
}

// The encoder would drop each of these conditions, and the write would succeed.
for (const condition of [{ if_absent: true }, { ifMatch: undefined }, { ifMatch: null }]) {
  await assert.rejects(session.callMethod("Put", { ...put, ...condition }), TypeError);
  await assert.rejects(session.callMethod("WriteBatch", { tenant: "acme", writes: [{ key: request.key, value, ...condition }] }), TypeError);
}
await assert.rejects(session.callMethod("Get", { ...request, consistency: "quorum" }), TypeError);
// The encoder would convert each of these values to another one.
for (const fields of [{ value: 42 }, { value: { status: "sent" } }, { value: "sent" }, { idempotencyKey: {} }, { ifMatch: -1 }, { ifMatch: String(1n << 64n) }]) {
  await assert.rejects(session.callMethod("Put", { ...put, ...fields }), TypeError);
}
for (const limit of [-1, 0.5, 2 ** 32, "ten"]) await assert.rejects(session.callMethod("Scan", { tenant: "acme", limit }), TypeError);
assert.equal((await session.getKey(request)).timestamp, timestamp);
session.close();
