// A Driftproof session over gRPC, built from driftproof.proto alone.
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";
import protobuf from "protobufjs";

const TIMEOUT_MS = 5000;
const MAX_RESPONSE_BYTES = 64 << 20;
// The fields in which a response, or an element of its lists, carries a timestamp that the session has now seen.
const TIMESTAMP_FIELDS = ["timestamp", "createdAt", "deletedAt"];

const protoPath = fileURLToPath(new URL("../../api/driftproof/v1/driftproof.proto", import.meta.url));
// Timestamps exceed Number.MAX_SAFE_INTEGER, so they are decimal strings. Compare them as BigInt.
const { Driftproof } = grpc.loadPackageDefinition(protoLoader.loadSync(protoPath, { longs: String, defaults: true })).driftproof.v1;
const service = protobuf.loadSync(protoPath).resolveAll().lookupService("driftproof.v1.Driftproof");
// The fields of google.rpc.Status and google.rpc.ErrorInfo that lead to an error's timestamp.
const errorTypes = protobuf.parse(`syntax = "proto3";
  message Status { repeated Any details = 3; }
  message Any { bytes value = 2; }
  message ErrorInfo { map<string, string> metadata = 3; }`).root;

// Returns the timestamp that an error reveals, such as that of a failed condition, or 0.
function getErrorTimestamp(error) {
  const [status] = error.metadata?.get("grpc-status-details-bin") ?? [];
  const [detail] = status ? errorTypes.lookupType("Status").decode(status).details : [];
  return (detail && errorTypes.lookupType("ErrorInfo").decode(detail.value).metadata.timestamp) ?? 0;
}

// Throws for a field or a value that the encoder would drop or change, such as a misspelled or undefined condition.
function validateMessage(type, message) {
  for (const [name, values] of Object.entries(message)) {
    const field = type.fields[name];
    if (!field) throw new TypeError(`${type.name} has no field ${name}, expected one of ${Object.keys(type.fields).join(", ")}`);
    for (const value of field.repeated ? values : [values]) {
      if (!isValidValue(field, value)) throw new TypeError(`${type.name}.${name} is ${value} (${typeof value}), expected a ${field.type} or no field`);
      if (field.resolvedType instanceof protobuf.Type) validateMessage(field.resolvedType, value);
    }
  }
}

function isValidValue(field, value) {
  if (field.resolvedType instanceof protobuf.Enum) return Object.hasOwn(field.resolvedType.values, value);
  if (field.type === "uint64") return isUnsignedInteger(value, 64n);
  if (field.type === "uint32") return isUnsignedInteger(value, 32n);
  if (field.type === "bool") return typeof value === "boolean";
  if (field.type === "string") return typeof value === "string";
  if (field.type === "bytes") return value instanceof Uint8Array;
  return typeof value === "object" && value !== null; // Every other field of a request is a message.
}

function isUnsignedInteger(value, bitCount) {
  return (typeof value === "string" || Number.isSafeInteger(value)) && /^\d+$/.test(value) && BigInt(value) < 1n << bitCount;
}

// Returns an error's code name, such as "condition_failed". An error of gRPC itself has none, and may follow an applied write.
export function getErrorCode(error) {
  if (error instanceof TypeError) return "invalid_argument";
  return /^([a-z_]+): /.exec(error.details)?.[1] ?? "outcome_unknown";
}

export class Session {
  // The highest timestamp seen. Pass it to another process to order that one's operations after these.
  timestamp = 0n;
  #client;
  #metadata = new grpc.Metadata();

  constructor(address, { caFile, token } = {}) {
    const credentials = caFile ? grpc.credentials.createSsl(readFileSync(caFile)) : grpc.credentials.createInsecure();
    this.#client = new Driftproof(address, credentials, { "grpc.max_receive_message_length": MAX_RESPONSE_BYTES });
    if (caFile && token) this.#metadata.set("authorization", `Bearer ${token}`);
  }

  observeTimestamp(timestamp) {
    if (BigInt(timestamp) > this.timestamp) this.timestamp = BigInt(timestamp);
  }

  // Sends the session timestamp as `after`, and raises it from the response or the error.
  async callMethod(method, request) {
    validateMessage(service.methods[method].resolvedRequestType, request);
    this.observeTimestamp(request.after ?? 0);
    const [error, response] = await new Promise((resolve) => {
      this.#client[method]({ ...request, after: String(this.timestamp) }, this.#metadata, { deadline: Date.now() + TIMEOUT_MS },
        (...results) => resolve(results));
    });
    if (error) {
      this.observeTimestamp(getErrorTimestamp(error));
      throw error;
    }
    for (const message of [response, ...(response.tenants ?? []), ...(response.snapshots ?? [])]) {
      for (const field of TIMESTAMP_FIELDS) this.observeTimestamp(message[field] ?? 0);
    }
    return response;
  }

  // Returns { found, value, timestamp }. Unlike Get, MultiGet has the read's timestamp in its response for an absent key too.
  async getKey({ key, ...request }) {
    return (await this.callMethod("MultiGet", { ...request, keys: [key] })).results[0];
  }

  // Yields the items of all pages, which are at one timestamp.
  async *scanItems(request) {
    let pageToken = "";
    do {
      const page = await this.callMethod("Scan", { ...request, pageToken });
      yield* page.items;
      pageToken = page.nextPageToken;
    } while (pageToken);
  }

  close() {
    this.#client.close();
  }
}
