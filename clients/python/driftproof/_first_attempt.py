"""The timestamp that keeps a delayed attempt of a write from applying after its repeat."""

import time

from ._encoding import LOGICAL_BITS

# One shard's timestamps can be this far ahead of another's, or of its own before a failover.
_MAX_LEAD_MILLISECONDS = 2000


class FirstAttempt:
    """A timestamp below that of any applied attempt. A node refuses an attempt once cleanup has passed it."""

    def __init__(self, session_timestamp: int) -> None:
        self.timestamp = session_timestamp
        self._started_at = time.monotonic()

    def renew(self, current_timestamp: int, may_be_applied: bool) -> None:
        """Replace the timestamp of an idle session. If an attempt may have been applied, stay below the start of the call."""
        age_milliseconds = int((time.monotonic() - self._started_at) * 1000) + _MAX_LEAD_MILLISECONDS if may_be_applied else 0
        self.timestamp = max(self.timestamp, current_timestamp - (age_milliseconds << LOGICAL_BITS))
