"""The timestamp that keeps a delayed attempt of a write from applying after its repeat."""

import time

from ._encoding import LOGICAL_BITS

# One shard's timestamps can be this far ahead of another's, or of its own before a failover.
_MAX_LEAD_MILLISECONDS = 2000
# The catalog keeps a result for twice this long, whatever the first attempt of a repeat.
CATALOG_RESULT_MILLISECONDS = 300_000


class FirstAttempt:
    """A timestamp below that of any applied attempt. A node refuses an attempt once cleanup has passed it."""

    def __init__(self, session_timestamp: int, result_milliseconds: int = 0) -> None:
        """Until the call is result_milliseconds old, a repeat finds the result of an applied attempt with any timestamp."""
        self._result_milliseconds = result_milliseconds
        self.timestamp = session_timestamp
        self._started_at = time.monotonic()

    def renew(self, current_timestamp: int, may_be_applied: bool) -> None:
        """Replace the timestamp of an idle session. If an attempt may have been applied, stay below the start of the call."""
        age_milliseconds = int((time.monotonic() - self._started_at) * 1000)
        if may_be_applied and age_milliseconds >= self._result_milliseconds:
            current_timestamp -= (age_milliseconds + _MAX_LEAD_MILLISECONDS) << LOGICAL_BITS
        self.timestamp = max(self.timestamp, current_timestamp)
