import { LOGICAL_BITS } from "./encoding.js";

/** One shard's timestamps can be this far ahead of another's, or of its own before a failover. */
const MAX_LEAD_MS = 2000;

/** A timestamp below that of any applied attempt of a write. A node refuses an attempt once cleanup has passed it. */
export class FirstAttempt {
  timestamp: bigint;
  readonly #startedAt = performance.now();

  constructor(sessionTimestamp: bigint) {
    this.timestamp = sessionTimestamp;
  }

  /** Replaces the timestamp of an idle session. If an attempt may have been applied, it stays below the start of the call. */
  renew(currentTimestamp: bigint, mayBeApplied: boolean): void {
    const ageMs = mayBeApplied ? Math.ceil(performance.now() - this.#startedAt) + MAX_LEAD_MS : 0;
    const renewed = currentTimestamp - (BigInt(ageMs) << LOGICAL_BITS);
    if (renewed > this.timestamp) {
      this.timestamp = renewed;
    }
  }
}
