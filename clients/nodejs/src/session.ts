import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import type http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { Attempt } from "./attempt.js";
import { CallQueue } from "./call-queue.js";
import type { Node } from "./connections.js";
import { encodeHeaderValue, type Fields, formatQuery } from "./encoding.js";
import { combineAttempts, DriftproofError, isRetryable } from "./errors.js";
import { Failover, NodeRing } from "./failover.js";
import { FirstAttempt, MAX_SESSION_AGE_MS } from "./first-attempt.js";
import { type ContentReader, parseDocument, readDocument, readError } from "./responses.js";
import { type Document, decodeError } from "./results.js";

/** Further calls wait, which bounds the connections. A watch does not count. */
const MAX_CONCURRENT_CALLS = 256;
/** It is lower, so that a tenant whose calls are repeated, as at its rate limit, blocks no other. */
const MAX_CONCURRENT_CALLS_PER_TENANT = 64;
const MIN_DELAY_MS = 2;
const MAX_DELAY_MS = 500;
/**
 * Each attempt gets this share of the timeout, so that a silent node leaves time for others.
 * The last one gets no less, which would only make its outcome unknown.
 */
const ATTEMPT_SHARE = 1 / 3;
/** The socket outlasts the node's timeout by this long, so that the node can name the cause. */
const SOCKET_MARGIN_MS = 1000;

export interface Request {
  method: string;
  path: string;
  query: Fields;
  body: Buffer | undefined;
  headers?: Record<string, string>;
  isWrite?: boolean;
  /** It is set for a write that a repeat would apply again. */
  isUnrepeatable?: boolean;
  firstAttempt?: FirstAttempt;
}

export interface Response<Content> {
  /** The request had this one. */
  token: string | undefined;
  content: Content;
  /** It is true if an earlier attempt may have been applied. */
  followsUnknownOutcome: boolean;
}

/** The deadline of one call, and the growing delays between its attempts. */
export class Backoff {
  #deadline = 0;
  #delayMs = 0;

  constructor(timeoutMs: number) {
    this.restart(timeoutMs);
  }

  restart(timeoutMs: number): void {
    this.#deadline = performance.now() + timeoutMs;
    this.#delayMs = MIN_DELAY_MS;
  }

  /** Returns false if it is too late to start another attempt. */
  async waitForRetry(): Promise<boolean> {
    await sleep(Math.random() * this.#delayMs);
    this.#delayMs = Math.min(2 * this.#delayMs, MAX_DELAY_MS);
    return performance.now() < this.#deadline;
  }
}

/** Sends requests with the session timestamp and the token. It uses one node until that fails, and then repeats them on the next. */
export class Session {
  timestamp = 0n;
  readonly timeoutMs: number;
  readonly ring: NodeRing;
  readonly #tokenFile: string | undefined;
  readonly #attempts = new Set<Attempt>();
  readonly #queue: CallQueue;
  #token: string | undefined;
  #isClosed = false;
  /** This is when a response last raised timestamp. */
  #advancedAt = -Infinity;

  constructor(nodes: Node[], token: string | undefined, tokenFile: string | undefined, timeoutMs: number) {
    this.timeoutMs = timeoutMs;
    this.#queue = new CallQueue(MAX_CONCURRENT_CALLS, MAX_CONCURRENT_CALLS_PER_TENANT, timeoutMs);
    this.ring = new NodeRing(nodes);
    this.#tokenFile = tokenFile;
    this.#token = tokenFile === undefined ? token : readToken(tokenFile);
  }

  close(): void {
    this.#isClosed = true;
    for (const attempt of this.#attempts) {
      attempt.abort();
    }
    for (const node of this.ring.nodes) {
      node.close();
    }
  }

  observeTimestamp(timestamp: bigint): void {
    if (timestamp > this.timestamp) {
      this.timestamp = timestamp;
    }
  }

  /** An idle session starts with 0, whose refusal has a current timestamp. */
  makeFirstAttempt(resultMs = 0): FirstAttempt {
    return new FirstAttempt(performance.now() - this.#advancedAt > MAX_SESSION_AGE_MS ? 0n : this.timestamp, resultMs);
  }

  /** Returns whether the token file has another token. */
  reloadToken(refusedToken: string | undefined): boolean {
    try {
      this.#token = this.#tokenFile === undefined ? this.#token : readToken(this.#tokenFile);
    } catch {
      // The file may be in the middle of its replacement.
    }
    return this.#token !== refusedToken;
  }

  fetchDocument(request: Request): Promise<Document> {
    return this.fetchContent(request, readDocument);
  }

  /** Every attempt has the same key, so a repeat returns the first result. */
  async sendWrite(request: Request, idempotencyKey: string = randomUUID(), resultMs = 0): Promise<Document> {
    const headers = { ...request.headers, "Idempotency-Key": idempotencyKey };
    return this.runCall(request, (backoff) =>
      this.#sendRequest({ ...request, headers, isWrite: true, firstAttempt: this.makeFirstAttempt(resultMs) }, backoff, readDocument),
    );
  }

  async fetchContent<Content>(request: Request, readContent: ContentReader<Content>): Promise<Content> {
    return this.runCall(request, (backoff) => this.#sendRequest(request, backoff, readContent));
  }

  async #sendRequest<Content>(request: Request, backoff: Backoff, readContent: ContentReader<Content>): Promise<Content> {
    const failover = new Failover(this.ring);
    const response = await this.sendAttempts(request, backoff, readContent, failover);
    failover.recordAnswer();
    return response.content;
  }

  /** Runs call once request's tenant and the client have a free slot. Its timeout starts then. */
  runCall<Result>(request: Request, call: (backoff: Backoff) => Promise<Result>): Promise<Result> {
    return this.#queue.runCall(request.query.tenant_id, () => call(new Backoff(this.timeoutMs)));
  }

  /** It must be called within runCall. */
  async sendAttempts<Content>(
    request: Request,
    backoff: Backoff,
    readContent: ContentReader<Content>,
    failover: Failover,
  ): Promise<Response<Content>> {
    for (let mayBeApplied = false; ;) {
      const token = this.#token;
      try {
        const attempt = this.#startAttempt(failover, request);
        try {
          const response = await this.#receiveResponse(attempt, request);
          return { token, content: await readContent(attempt, response), followsUnknownOutcome: mayBeApplied };
        } finally {
          this.#attempts.delete(attempt);
        }
      } catch (error) {
        if (!(error instanceof DriftproofError)) {
          throw error;
        }
        mayBeApplied ||= request.isWrite === true && error.code === "outcome_unknown";
        if (error.code === "outcome_unknown") {
          request.firstAttempt?.recordUnknownOutcome();
        }
        const isTooLate = error.code === "stale_attempt" && request.firstAttempt?.renew(this.timestamp) === false;
        const isUnrepeatable = mayBeApplied && request.isUnrepeatable;
        if (isUnrepeatable) {
          this.ring.leaveNode(failover.node);
        }
        if (isTooLate || isUnrepeatable || !(await this.#prepareRetry(error, failover, token, backoff))) {
          throw combineAttempts(error, mayBeApplied);
        }
      }
    }
  }

  /** Yields the lines of one response. It returns if the caller should open another, as it should after idleMs without data. */
  async *streamDocuments(
    request: Request,
    backoff: Backoff,
    failover: Failover,
    idleMs: number,
    signal?: AbortSignal,
  ): AsyncGenerator<Document, void> {
    signal?.throwIfAborted();
    const token = this.#token;
    const attempt = this.#startAttempt(failover, request);
    const abortAttempt = () => attempt.abort();
    signal?.addEventListener("abort", abortAttempt);
    try {
      const response = await this.#receiveResponse(attempt, request);
      failover.recordAnswer();
      for await (const lines of attempt.readLines(response, idleMs)) {
        for (const line of lines) {
          signal?.throwIfAborted();
          const document = parseDocument(attempt, line);
          if (document.type === "error") {
            throw decodeError(document);
          }
          yield document;
        }
      }
    } catch (error) {
      signal?.throwIfAborted();
      if (!(error instanceof DriftproofError && (await this.#prepareRetry(error, failover, token, backoff)))) {
        throw error;
      }
    } finally {
      signal?.removeEventListener("abort", abortAttempt);
      this.#attempts.delete(attempt);
      attempt.abort();
    }
  }

  /** Returns whether another attempt should follow the one that got error with token. */
  async #prepareRetry(error: DriftproofError, failover: Failover, token: string | undefined, backoff: Backoff): Promise<boolean> {
    if (error.code === "unauthenticated") {
      return this.reloadToken(token) && backoff.waitForRetry();
    }
    if (!isRetryable(error)) {
      failover.recordAnswer();
      return false;
    }
    if (this.#isClosed) {
      return false;
    }
    // Only the failure of a connection has a cause.
    if (error.cause !== undefined) {
      failover.recordConnectionFailure();
    }
    if (!(await backoff.waitForRetry())) {
      failover.recordTimeout(error.code === "overloaded");
      return false;
    }
    if (error.code !== "stale_attempt") {
      failover.advanceNode(error.code === "overloaded");
    }
    return true;
  }

  #startAttempt({ node }: Failover, request: Request): Attempt {
    if (this.#isClosed) {
      throw new DriftproofError("unavailable", "the client is closed");
    }
    const timeoutMs = Math.ceil(this.timeoutMs * ATTEMPT_SHARE);
    const path = `${request.path}?${formatQuery({ ...request.query, timeout: `${timeoutMs}ms` })}`;
    const headers = {
      ...request.headers,
      "Driftproof-After": String(this.timestamp),
      ...(request.firstAttempt && { "Driftproof-First-Attempt": String(request.firstAttempt.timestamp) }),
      ...(this.#token && { Authorization: `Bearer ${this.#token}` }),
    };
    const started = node.startRequest({ method: request.method, path, headers });
    const attempt = new Attempt(started, node.url, request.isWrite === true, timeoutMs + SOCKET_MARGIN_MS);
    this.#attempts.add(attempt);
    return attempt;
  }

  async #receiveResponse(attempt: Attempt, request: Request): Promise<http.IncomingMessage> {
    const response = await attempt.send(request.body);
    const timestamp = BigInt(String(response.headers["driftproof-timestamp"] ?? 0));
    if (timestamp > this.timestamp) {
      [this.timestamp, this.#advancedAt] = [timestamp, performance.now()];
    }
    if ((response.statusCode ?? 0) >= 300) {
      throw await readError(attempt, response);
    }
    return response;
  }
}

function readToken(path: string): string {
  return encodeHeaderValue("the content of tokenFile", readFileSync(path, "latin1").trim());
}
