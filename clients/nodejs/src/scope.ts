import { encodeDecimal, encodeDuration, encodeOptions, type Fields, formatBody } from "./encoding.js";
import type { SnapshotOptions } from "./options.js";
import { decodeSnapshot, type Snapshot } from "./results.js";
import type { Request, Session } from "./session.js";

/** The operations that apply both to one tenant and to all. */
export class Scope {
  protected readonly session: Session;
  readonly #path: string;
  readonly #query: Fields;

  constructor(session: Session, path: string, query: Fields) {
    this.session = session;
    this.#path = path;
    this.#query = query;
  }

  protected makeRequest(method: string, suffix: string, query: Fields = {}, body?: Fields): Request {
    return { method, path: this.#path + suffix, query: { ...this.#query, ...query }, body: body && formatBody(body) };
  }

  /** Keeps a timestamp readable for ttlMs. After outcome_unknown, listSnapshots shows whether the snapshot exists. */
  async createSnapshot(ttlMs: number, options: SnapshotOptions = {}): Promise<Snapshot> {
    const body = { ...encodeOptions(options, ["at", "exact"]), ttl: encodeDuration("ttlMs", ttlMs) };
    const request = { ...this.makeRequest("POST", "/snapshots", {}, body), isWrite: true, isUnrepeatable: true };
    return decodeSnapshot(await this.session.fetchDocument(request));
  }

  async listSnapshots(): Promise<Snapshot[]> {
    return (await this.session.fetchDocument(this.makeRequest("GET", "/snapshots"))).snapshots.map(decodeSnapshot);
  }

  async deleteSnapshot(snapshotId: bigint): Promise<void> {
    await this.session.fetchDocument({
      ...this.makeRequest("DELETE", `/snapshots/${encodeDecimal("snapshotId", snapshotId)}`),
      isWrite: true,
    });
  }
}
