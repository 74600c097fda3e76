"""A watch that continues across connections."""

import contextlib
import dataclasses
import math
from collections.abc import Generator

from ._encoding import Fields, format_body
from ._failover import Failover
from ._results import Event, decode_event
from ._session import Backoff, Request, Session

# A healthy stream has an event in each progress interval, which is at most this long.
_MAX_PROGRESS_SECONDS = 10

_EventIdentity = tuple[str, int, bytes, int]


def watch_events(session: Session, request: Request, fields: Fields, is_single_tenant: bool) -> Generator[Event, None, None]:
    backoff, failover = Backoff(session.timeout_seconds), Failover(session.ring)
    # A new stream repeats the events that followed its cursor. These sets keep them from being yielded twice.
    since_cursor: set[_EventIdentity] = set()
    expected_repeats: set[_EventIdentity] = set()
    while True:
        expected_repeats |= since_cursor
        documents = session.stream_documents(
            dataclasses.replace(request, body=format_body(fields)), backoff, failover, _MAX_PROGRESS_SECONDS
        )
        with contextlib.closing(documents):
            for event in map(decode_event, documents):
                session.observe_timestamp(event.timestamp)
                if event.type == "resolved":
                    fields = {name: value for name, value in fields.items() if name not in ("since", "initial_scan")}
                    fields["cursor"] = event.cursor
                    since_cursor.clear()
                    backoff.restart(math.inf)
                else:
                    identity = (event.type, event.tenant_id, event.key, event.timestamp)
                    since_cursor.add(identity)
                    if identity in expected_repeats:
                        expected_repeats.remove(identity)
                        continue
                is_last = is_single_tenant and event.type == "tenant_deleted"
                yield event
                if is_last:
                    return
