// Run `driftproof local`, then here: npm ci && node example.js [NEW_TENANT_NAME]
// It reads the CLI's variables: DRIFTPROOF_ENDPOINTS, DRIFTPROOF_CA_FILE and DRIFTPROOF_TOKEN_FILE.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { getErrorCode, Session } from "./session.js";

const { DRIFTPROOF_ENDPOINTS = "127.0.0.1:7400", DRIFTPROOF_CA_FILE, DRIFTPROOF_TOKEN_FILE } = process.env;
const addresses = DRIFTPROOF_ENDPOINTS.split(",");
const options = { caFile: DRIFTPROOF_CA_FILE, token: DRIFTPROOF_TOKEN_FILE && readFileSync(DRIFTPROOF_TOKEN_FILE, "utf8").trim() };
const writer = new Session(addresses[0], options), reader = new Session(addresses.at(-1), options);

const { name, id } = await writer.callMethod("CreateTenant", { name: process.argv[2] ?? `example-${randomUUID()}` });
// With tenantId, no request can reach a later tenant of the same name.
const tenant = { tenant: name, tenantId: id };
const key = Buffer.from("parcel/1");

// After outcome_unknown, repeat the same request: its idempotency key returns the first result.
const request = { ...tenant, key, value: Buffer.from("in transit"), idempotencyKey: randomUUID() };
const first = await writer.callMethod("Put", request);
assert.equal((await writer.callMethod("Put", request)).timestamp, first.timestamp);

const update = { ...tenant, key, value: Buffer.from("delivered"), ifMatch: first.timestamp };
await writer.callMethod("Put", update);
await writer.callMethod("Put", update).then(assert.fail, (error) => console.log("stale update:", getErrorCode(error)));

// Another session that takes over the timestamp is ordered after those writes, on any shard and with any clocks.
reader.observeTimestamp(writer.timestamp);
const later = await reader.callMethod("Put", { ...tenant, key: Buffer.from("parcel/2"), value: Buffer.from("sorted") });
assert.ok(BigInt(later.timestamp) > writer.timestamp);

console.log("earlier:", String((await reader.getKey({ ...tenant, key, at: first.timestamp })).value));
for await (const item of reader.scanItems({ ...tenant, prefix: Buffer.from("parcel/"), limit: 1 })) console.log(`${item.key}: ${item.value}`);

await reader.callMethod("DeleteTenant", { name, id });
writer.close();
reader.close();
