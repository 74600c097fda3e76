import { readFileSync } from "node:fs";
import { Node } from "./connections.js";
import {
  encodeDecimal,
  encodeHeaderValue,
  encodeOptions,
  formatPathSegment,
  listOptions,
  requireArray,
  requireInteger,
  requireType,
} from "./encoding.js";
import { CATALOG_RESULT_MS } from "./first-attempt.js";
import type { ClientOptions, ClusterWatchOptions, CreateTenantOptions, ListTenantsOptions, OpenTenantOptions } from "./options.js";
import type { Document, Event } from "./results.js";
import { Scope } from "./scope.js";
import { Session } from "./session.js";
import { Tenant } from "./tenant.js";
import { watchEvents } from "./watch.js";

const DEFAULT_TIMEOUT_MS = 15_000;
const MAX_TIMEOUT_MS = 3_600_000;

function createSession(urls: readonly string[], options: ClientOptions): Session {
  listOptions(options, ["token", "tokenFile", "caFile", "timeoutMs"]);
  const { token, tokenFile, caFile, timeoutMs = DEFAULT_TIMEOUT_MS } = options;
  const ca = caFile === undefined ? undefined : readFileSync(caFile, "utf8");
  const nodes = requireArray("urls", urls).map((url) => new Node(requireType("an element of urls", url, "string"), ca));
  if (nodes.length === 0) {
    throw new TypeError("urls is empty");
  }
  if (token !== undefined && tokenFile !== undefined) {
    throw new TypeError("token excludes tokenFile");
  }
  if ((token || tokenFile || caFile) && !nodes.every((node) => node.isSecure)) {
    throw new TypeError("token, tokenFile and caFile need https:// in all urls");
  }
  if (requireInteger("timeoutMs", timeoutMs) <= 0 || timeoutMs > MAX_TIMEOUT_MS) {
    throw new TypeError(`timeoutMs is ${timeoutMs}, expected above 0 and at most 1 hour`);
  }
  return new Session(nodes, token === undefined ? undefined : encodeHeaderValue("token", token), tokenFile, timeoutMs);
}

/** One session with a cluster. Make one for each process, and share it between concurrent calls. Its snapshots hold all tenants. */
export class Client extends Scope {
  /** urls are those of the nodes' HTTP ports. */
  constructor(urls: readonly string[], options: ClientOptions = {}) {
    super(createSession(urls, options), "/v1", {});
  }

  /** Closes the connections. Calls and watches that are in progress fail. */
  close(): void {
    this.session.close();
  }

  /** Returns the highest timestamp that this client has seen. */
  getSessionTimestamp(): bigint {
    return this.session.timestamp;
  }

  /** Orders all later calls after timestamp, which is the session timestamp of another client. */
  observeTimestamp(timestamp: bigint): void {
    if (BigInt.asUintN(64, requireType("timestamp", timestamp, "bigint")) !== timestamp) {
      throw new TypeError(`timestamp is ${timestamp}, expected an unsigned 64-bit integer`);
    }
    this.session.observeTimestamp(timestamp);
  }

  /** Returns the tenant that has name now. With tenantId, returns that one without a request. */
  async openTenant(name: string, options: OpenTenantOptions = {}): Promise<Tenant> {
    const { tenant_id: id } = encodeOptions(options, ["tenantId"]);
    if (id !== undefined) {
      return this.#decodeTenant({ name, id });
    }
    return this.#decodeTenant(await this.session.fetchDocument(this.makeRequest("GET", `/tenants${formatPathSegment("name", name)}`)));
  }

  async createTenant(name: string, options: CreateTenantOptions = {}): Promise<Tenant> {
    const body = { ...encodeOptions(options, ["groupDelimiter", "groupDepth"]), name: requireType("name", name, "string") };
    const request = this.makeRequest("POST", "/tenants", {}, body);
    return this.#decodeTenant(await this.session.sendWrite(request, undefined, CATALOG_RESULT_MS));
  }

  async listTenants(options: ListTenantsOptions = {}): Promise<Tenant[]> {
    const document = await this.session.fetchDocument(this.makeRequest("GET", "/tenants", encodeOptions(options, ["at"])));
    return document.tenants.map((tenant: Document) => this.#decodeTenant(tenant));
  }

  /** Deletes the tenant with all its keys, and returns the timestamp. */
  async deleteTenant(name: string, tenantId: bigint): Promise<bigint> {
    const request = this.makeRequest("DELETE", `/tenants${formatPathSegment("name", name)}`, { id: encodeDecimal("tenantId", tenantId) });
    return BigInt((await this.session.sendWrite(request)).deleted_at);
  }

  /** Like Tenant.watch, for all tenants. */
  watch(options: ClusterWatchOptions = {}): AsyncGenerator<Event, void> {
    return watchEvents(this.session, this.makeRequest("POST", "/watch"), options, []);
  }

  /** Divides a watch's cursor between up to count consumers. */
  async partitionCursor(cursor: string, count: number): Promise<string[]> {
    const body = { cursor: requireType("cursor", cursor, "string"), count: requireInteger("count", count) };
    return (await this.session.fetchDocument(this.makeRequest("POST", "/watch/partitions", {}, body))).cursors;
  }

  #decodeTenant(document: Document): Tenant {
    return new Tenant(this.session, document.name, BigInt(document.id));
  }
}
