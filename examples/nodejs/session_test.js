// Usage: node session_test.js ADDRESS, of a new cluster.
// Checks that Session sends and keeps its timestamp: a write lands above one that is ahead of every clock.
import assert from "node:assert/strict";
import { Session } from "./session.js";

const session = new Session(process.argv[2]);
await session.callMethod("CreateTenant", { name: "acme" });
const request = { tenant: "acme", key: Buffer.from("k") };
await session.callMethod("Put", request);
const ahead = session.timestamp + (400n << 18n);
session.observeTimestamp(ahead);
const { timestamp } = await session.callMethod("Put", request);
assert.ok(BigInt(timestamp) > ahead);
assert.equal(session.timestamp, BigInt(timestamp));
assert.equal((await session.getKey({ ...request, key: Buffer.from("absent") })).found, false);
assert.ok(session.timestamp > BigInt(timestamp));
session.close();
