"""The timestamp that keeps a delayed attempt of a write from applying after its repeat."""

import time

# A session timestamp of this age may be below the watermark, and could not be replaced after a lost response.
MAX_SESSION_AGE_SECONDS = 60
# The catalog keeps a result for twice this long, whatever the first attempt of a repeat.
CATALOG_RESULT_MILLISECONDS = 300_000


class FirstAttempt:
    """A timestamp below that of any applied attempt. A node refuses an attempt once cleanup has passed it, and always if it is 0."""

    def __init__(self, timestamp: int, result_milliseconds: int = 0) -> None:
        """Until the call is result_milliseconds old, a repeat finds the result of an applied attempt with any timestamp."""
        self.timestamp = timestamp
        self._may_be_applied = False
        self._result_deadline = time.monotonic() + result_milliseconds / 1000

    def record_unknown_outcome(self) -> None:
        self._may_be_applied = self.timestamp != 0

    def renew(self, current_timestamp: int) -> bool:
        """Replace a refused timestamp. Return false instead if cleanup may have removed the result of an attempt that had it."""
        if self._may_be_applied and time.monotonic() >= self._result_deadline:
            return False
        self.timestamp, self._may_be_applied = current_timestamp, False
        return True
