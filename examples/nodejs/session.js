// A Driftproof session over gRPC, built from driftproof.proto alone.
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const TIMEOUT_MS = 5000;
const MAX_RESPONSE_BYTES = 64 << 20;
// The fields in which a response carries a timestamp that the session has now seen.
const TIMESTAMP_FIELDS = ["timestamp", "createdAt", "deletedAt"];

const protoPath = fileURLToPath(new URL("../../api/driftproof/v1/driftproof.proto", import.meta.url));
// Timestamps exceed Number.MAX_SAFE_INTEGER, so they are decimal strings. Compare them as BigInt.
const { Driftproof } = grpc.loadPackageDefinition(protoLoader.loadSync(protoPath, { longs: String, defaults: true })).driftproof.v1;

// Returns an error's code name, such as "condition_failed". An error of gRPC itself has none, and may follow an applied write.
export function getErrorCode(error) {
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

  // Sends the session timestamp as `after`, and raises it from the response.
  async callMethod(method, request) {
    const response = await new Promise((resolve, reject) => {
      this.#client[method]({ ...request, after: String(this.timestamp) }, this.#metadata, { deadline: Date.now() + TIMEOUT_MS },
        (error, result) => (error ? reject(error) : resolve(result)));
    });
    for (const field of TIMESTAMP_FIELDS) this.observeTimestamp(response[field] ?? 0);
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
