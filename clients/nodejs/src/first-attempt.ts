import { LOGICAL_BITS } from "./encoding.js";

/** One shard's timestamps can be this far ahead of another's, or of its own before a failover. */
const MAX_LEAD_MS = 2000;
/** The catalog keeps a result for twice this long, whatever the first attempt of a repeat. */
export const CATALOG_RESULT_MS = 300_000;

/** A timestamp below that of any applied attempt of a write. A node refuses an attempt once cleanup has passed it. */
export class FirstAttempt {
  timestamp: bigint;
  readonly #startedAt = performance.now();
  readonly #resultMs: number;

  /** Until the call is resultMs old, a repeat finds the result of an applied attempt with any timestamp. */
  constructor(sessionTimestamp: bigint, resultMs = 0) {
    this.#resultMs = resultMs;
    this.timestamp = sessionTimestamp;
  }

  /** Replaces the timestamp of an idle session. If an attempt may have been applied, it stays below the start of the call. */
  renew(currentTimestamp: bigint, mayBeApplied: boolean): void {
    const ageMs = Math.ceil(performance.now() - this.#startedAt);
    const marginMs = mayBeApplied && ageMs >= this.#resultMs ? ageMs + MAX_LEAD_MS : 0;
    const renewed = currentTimestamp - (BigInt(marginMs) << LOGICAL_BITS);
    if (renewed > this.timestamp) {
      this.timestamp = renewed;
    }
  }
}
