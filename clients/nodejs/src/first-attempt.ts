/** A session timestamp of this age may be below the watermark, and could not be replaced after a lost response. */
export const MAX_SESSION_AGE_MS = 60_000;
/** The catalog keeps a result for twice this long, whatever the first attempt of a repeat. */
export const CATALOG_RESULT_MS = 300_000;

/** A timestamp below that of any applied attempt of a write. A node refuses an attempt once cleanup has passed it, and always if it is 0. */
export class FirstAttempt {
  timestamp: bigint;
  readonly #resultDeadline: number;
  #mayBeApplied = false;

  /** Until the call is resultMs old, a repeat finds the result of an applied attempt with any timestamp. */
  constructor(timestamp: bigint, resultMs: number) {
    this.timestamp = timestamp;
    this.#resultDeadline = performance.now() + resultMs;
  }

  recordUnknownOutcome(): void {
    this.#mayBeApplied = this.timestamp !== 0n;
  }

  /** Replaces a refused timestamp. It returns false instead if cleanup may have removed the result of an attempt that had it. */
  renew(currentTimestamp: bigint): boolean {
    if (this.#mayBeApplied && performance.now() >= this.#resultDeadline) {
      return false;
    }
    this.timestamp = currentTimestamp;
    this.#mayBeApplied = false;
    return true;
  }
}
