"""The error of all operations, and what each code means for a repeat."""

_RETRYABLE_CODES = {"overloaded", "unavailable", "ceiling_exhausted", "clock_skew", "outcome_unknown", "stale_attempt"}
# A node gives these only if no attempt with the same idempotency key has been applied, or can still be.
_CONCLUSIVE_CODES = {"condition_failed", "conflict"}


class DriftproofError(Exception):
    """code is one of docs/api.md. A write that fails with any but outcome_unknown was not applied.

    After condition_failed, failed_index identifies the item of an atomic batch or a transaction, and current_version
    is the version of that key in an atomic batch, or 0 if it is absent.
    """

    def __init__(self, code: str, message: str, failed_index: int | None = None, current_version: int | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.failed_index = failed_index
        self.current_version = current_version

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def is_retryable(error: DriftproofError) -> bool:
    return error.code in _RETRYABLE_CODES


def combine_attempts(last_error: DriftproofError, may_be_applied: bool) -> DriftproofError:
    """Return the error of a whole write. may_be_applied tells whether any attempt had an unknown outcome."""
    if not may_be_applied or last_error.code in _CONCLUSIVE_CODES or last_error.code == "outcome_unknown":
        return last_error
    return DriftproofError("outcome_unknown", f"an earlier attempt may have been applied; the last got {last_error}")
