"""A batch of independent writes, of which only the unfinished ones are repeated."""

import dataclasses

from ._encoding import Fields, format_body
from ._errors import DriftproofError, combine_attempts, is_retryable
from ._failover import Failover
from ._responses import read_document
from ._results import decode_error
from ._session import Backoff, Request, Session


def send_batch(session: Session, request: Request, writes: list[Fields]) -> list[int | DriftproofError]:
    """Each of writes has an idempotency key. A node refuses all that follow an unfinished write of their key, so the order is kept."""
    backoff, failover, first_attempt = Backoff(session.timeout_seconds), Failover(session.ring), session.make_first_attempt()
    results: dict[int, int | DriftproofError] = {}
    pending_indexes = list(range(len(writes)))
    unknown_indexes: set[int] = set()
    while True:
        body = format_body({"writes": [writes[index] for index in pending_indexes]})
        request = dataclasses.replace(request, body=body, is_write=True, first_attempt=first_attempt)
        try:
            response = session.send_attempts(request, backoff, failover, read_document)
        except DriftproofError as error:
            if not results:
                raise
            results |= {index: combine_attempts(error, index in unknown_indexes) for index in pending_indexes}
            break
        sent_indexes, pending_indexes, retried_codes = pending_indexes, [], set()
        documents = response.content["results"]
        # A node authorizes each write, so a token can be revoked in the middle of a batch.
        has_new_token = any(result.get("code") == "unauthenticated" for result in documents) and session.reload_token(response.token)
        for index, result in zip(sent_indexes, documents, strict=True):
            if "code" not in result:
                results[index] = int(result["timestamp"])
                continue
            failure = decode_error(result)
            if response.follows_unknown_outcome or failure.code == "outcome_unknown":
                unknown_indexes.add(index)
            results[index] = combine_attempts(failure, index in unknown_indexes)
            if is_retryable(failure) or (has_new_token and failure.code == "unauthenticated"):
                pending_indexes.append(index)
                retried_codes.add(failure.code)
        if not pending_indexes:
            failover.record_answer()
            break
        if not backoff.wait_for_retry():
            failover.record_timeout(retried_codes == {"overloaded"})
            break
        if "outcome_unknown" in retried_codes:
            first_attempt.record_unknown_outcome()
        if "stale_attempt" in retried_codes:
            if not first_attempt.renew(session.timestamp):
                break
        elif not has_new_token:
            failover.advance_node(retried_codes == {"overloaded"})
    return [results[index] for index in range(len(writes))]
