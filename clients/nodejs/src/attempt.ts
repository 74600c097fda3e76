import type http from "node:http";
import { DriftproofError } from "./errors.js";

const UPLOAD_BLOCK_BYTES = 64 << 10;

function ignoreError(): void {}

/** One request on one connection. Each of its failures is a DriftproofError. */
export class Attempt {
  readonly #request: http.ClientRequest;
  readonly #url: string;
  readonly #isWrite: boolean;
  #timeoutMs: number;
  #isConnected = false;
  #interrupt: (cause: Error) => void = ignoreError;
  /** It is undefined except during a wait. */
  #timer: NodeJS.Timeout | undefined;

  /** Each wait for the node fails after timeoutMs without progress. */
  constructor(request: http.ClientRequest, url: string, isWrite: boolean, timeoutMs: number) {
    this.#request = request;
    this.#url = url;
    this.#isWrite = isWrite;
    this.#timeoutMs = timeoutMs;
    request.on("error", (cause) => this.#interrupt(cause));
    request.once("socket", (socket) => {
      // After an early response, node:http leaves a failed upload's error unhandled, which would end the process.
      socket.off("error", ignoreError).on("error", ignoreError);
      this.#isConnected = !socket.connecting;
      if (socket.connecting) {
        socket.once("encrypted" in socket ? "secureConnect" : "connect", () => {
          this.#isConnected = true;
        });
      }
    });
  }

  /** The code of a failure that no node has described. */
  get failureCode(): string {
    return this.#isWrite && this.#isConnected ? "outcome_unknown" : "unavailable";
  }

  /** Closes the connection, unless it has returned to the pool. */
  abort(): void {
    this.#request.destroy();
    this.#interrupt(new Error("the request was aborted"));
  }

  send(body: Buffer | undefined): Promise<http.IncomingMessage> {
    return this.#waitFor(
      new Promise((resolve) => {
        this.#request.once("response", resolve);
        if (body) {
          this.#request.setHeader("Content-Length", body.length);
        }
        this.#writeBlocks(body);
      }),
    );
  }

  /** Writes one block at a time, because only the end of a write shows progress. */
  #writeBlocks(body: Buffer | undefined): void {
    if (!body || body.length <= UPLOAD_BLOCK_BYTES) {
      this.#request.end(body);
      return;
    }
    this.#request.write(body.subarray(0, UPLOAD_BLOCK_BYTES), (error) => {
      if (!error) {
        this.#timer?.refresh();
        this.#writeBlocks(body.subarray(UPLOAD_BLOCK_BYTES));
      }
    });
  }

  readBody(response: http.IncomingMessage): Promise<Buffer> {
    const chunks: Buffer[] = [];
    return this.#waitFor(
      new Promise((resolve, reject) => {
        response.on("data", (chunk: Buffer) => {
          chunks.push(chunk);
          this.#timer?.refresh();
        });
        response.on("end", () => resolve(Buffer.concat(chunks))).on("error", reject);
      }),
    );
  }

  /** Yields the complete lines of each chunk. The stream has no orderly end, so it always fails. Each wait gets idleMs more. */
  async *readLines(response: http.IncomingMessage, idleMs: number): AsyncGenerator<string[], never> {
    this.#timeoutMs += idleMs;
    const chunks: AsyncIterator<string> = response.setEncoding("utf8")[Symbol.asyncIterator]();
    for (let partialLine = ""; ;) {
      const { done, value: chunk } = await this.#waitFor(chunks.next());
      if (done) {
        throw this.describeFailure(new Error("the stream has ended"));
      }
      const lines = chunk.split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() ?? "";
      yield lines;
    }
  }

  async #waitFor<Result>(operation: Promise<Result>): Promise<Result> {
    this.#timer = setTimeout(() => this.#interrupt(new Error(`no response within ${Math.round(this.#timeoutMs)} ms`)), this.#timeoutMs);
    try {
      return await new Promise((resolve, reject) => {
        this.#interrupt = reject;
        operation.then(resolve, reject);
      });
    } catch (cause) {
      this.#request.destroy();
      throw this.describeFailure(cause);
    } finally {
      clearTimeout(this.#timer);
      this.#timer = undefined;
    }
  }

  describeFailure(cause: unknown): DriftproofError {
    return new DriftproofError(this.failureCode, `the connection to ${this.#url} failed: ${cause}`, { cause });
  }
}
