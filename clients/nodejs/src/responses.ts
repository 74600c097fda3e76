/** Tells a node's complete responses from truncated ones, and from those of a proxy. */

import type http from "node:http";
import type { Attempt } from "./attempt.js";
import { DriftproofError } from "./errors.js";
import { type Document, decodeError } from "./results.js";

/** With these statuses a wrong code would decide about a repeat, so only the node's own codes count. */
const STATUS_BY_CODE = new Map([
  ["overloaded", 429],
  ["unavailable", 503],
  ["ceiling_exhausted", 503],
  ["clock_skew", 503],
  ["outcome_unknown", 504],
  ["disk_full", 507],
]);
/** A proxy gives these without forwarding the request, at its rate limit or while it has no route. */
const PROXY_CODE_BY_STATUS = new Map([
  [404, "unavailable"],
  [429, "overloaded"],
]);

export type ContentReader<Content> = (attempt: Attempt, response: http.IncomingMessage) => Promise<Content>;

/** The response to a get. */
export interface Value {
  data: Buffer;
  version: bigint;
  headers: http.IncomingHttpHeaders;
}

/** Returns undefined for anything but a JSON object. */
function parseObject(text: string): Document | undefined {
  try {
    const document = JSON.parse(text);
    return typeof document === "object" && document !== null ? document : undefined;
  } catch {
    return undefined;
  }
}

/** A body without a length can end at any byte. */
function hasLength({ headers }: http.IncomingMessage): boolean {
  return "content-length" in headers || "transfer-encoding" in headers;
}

/** Throws the error of a broken connection for anything but a JSON object. */
export function parseDocument(attempt: Attempt, text: string): Document {
  const document = parseObject(text);
  if (!document) {
    throw attempt.describeFailure(
      new Error(`the response starts with ${JSON.stringify(text.slice(0, 200))}, expected a complete JSON object`),
    );
  }
  return document;
}

export async function readDocument(attempt: Attempt, response: http.IncomingMessage): Promise<Document> {
  return parseDocument(attempt, (await attempt.readBody(response)).toString());
}

export async function readValue(attempt: Attempt, response: http.IncomingMessage): Promise<Value> {
  const data = await attempt.readBody(response);
  // A compressing proxy changes the ETag "T" to W/"T" or "T-gzip".
  const version = response.headers.etag?.match(/\d+/);
  if (!version || !hasLength(response)) {
    throw attempt.describeFailure(new Error("the response lacks an ETag or a length, so it may be incomplete"));
  }
  return { data, version: BigInt(version[0]), headers: response.headers };
}

export async function readError(attempt: Attempt, response: http.IncomingMessage): Promise<DriftproofError> {
  const [status, body] = [response.statusCode ?? 0, (await attempt.readBody(response)).toString()];
  const [document, isFailure] = [parseObject(body), status >= 500 || status === 408];
  const isPermanent = !isFailure && status !== 429;
  if (
    typeof document?.code === "string" &&
    typeof document.message === "string" &&
    (isPermanent || STATUS_BY_CODE.get(document.code) === status)
  ) {
    return decodeError(document);
  }
  // A proxy has answered in place of the node, or the request was not valid HTTP.
  const isTruncated = !hasLength(response) && (body === "" || body.startsWith("{"));
  const code = isFailure || isTruncated ? attempt.failureCode : (PROXY_CODE_BY_STATUS.get(status) ?? "invalid_argument");
  return new DriftproofError(code, `the response has HTTP status ${status} and the body ${JSON.stringify(body.slice(0, 200))}`);
}
