const RETRYABLE_CODES = new Set(["overloaded", "unavailable", "ceiling_exhausted", "clock_skew", "outcome_unknown", "stale_attempt"]);
// A node gives these only if no attempt with the same idempotency key has been applied, or can still be.
const CONCLUSIVE_CODES = new Set(["condition_failed", "conflict"]);

/** A write that fails with any code but outcome_unknown was not applied. */
export class DriftproofError extends Error {
  override readonly name = "DriftproofError";
  /** A code of docs/api.md. */
  readonly code: string;
  /** After condition_failed, the item of an atomic batch or a transaction. */
  failedIndex: number | undefined;
  /** The version of that item's key in an atomic batch, or 0 if it is absent. */
  currentVersion: bigint | undefined;

  constructor(code: string, message: string, options?: ErrorOptions) {
    super(`${code}: ${message}`, options);
    this.code = code;
  }
}

export function hasCode(error: unknown, code: string): error is DriftproofError {
  return error instanceof DriftproofError && error.code === code;
}

export function isRetryable(error: DriftproofError): boolean {
  return RETRYABLE_CODES.has(error.code);
}

/** Returns the error of a whole write. mayBeApplied tells whether any attempt had an unknown outcome. */
export function combineAttempts(lastError: DriftproofError, mayBeApplied: boolean): DriftproofError {
  if (!mayBeApplied || CONCLUSIVE_CODES.has(lastError.code) || lastError.code === "outcome_unknown") {
    return lastError;
  }
  return new DriftproofError("outcome_unknown", `an earlier attempt may have been applied; the last got ${lastError.message}`, {
    cause: lastError,
  });
}
