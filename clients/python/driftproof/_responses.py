"""Tells a node's complete responses from truncated ones, and from those of a proxy."""

import contextlib
import http.client
import json
import re
from dataclasses import dataclass
from typing import Any

from ._errors import DriftproofError
from ._results import decode_error

# With these statuses a wrong code would decide about a repeat, so only the node's own codes count.
_STATUS_BY_CODE = {
    "overloaded": 429,
    "unavailable": 503,
    "ceiling_exhausted": 503,
    "clock_skew": 503,
    "outcome_unknown": 504,
    "disk_full": 507,
}
# A proxy gives these without forwarding the request, at its rate limit or while it has no route.
_PROXY_CODE_BY_STATUS = {404: "unavailable", 429: "overloaded"}


@dataclass(slots=True)
class Value:
    """The response to a get."""

    data: bytes
    version: int
    headers: http.client.HTTPMessage


def parse_document(text: bytes) -> Any:
    """Raise the error of a broken connection for anything but a JSON object. A body without a length can end at any byte."""
    try:
        document = json.loads(text)
    except ValueError:
        document = None
    if not isinstance(document, dict):
        raise http.client.HTTPException(f"the response starts with {text[:200]!r}, expected a complete JSON object")
    return document


def read_document(response: http.client.HTTPResponse) -> Any:
    return parse_document(response.read())


def read_value(response: http.client.HTTPResponse) -> Value:
    # A compressing proxy changes the ETag "T" to W/"T" or "T-gzip".
    version = re.search(r"\d+", response.headers.get("ETag", ""))
    if not version or (response.length is None and not response.chunked):
        raise http.client.HTTPException("the response lacks an ETag or a length, so it may be incomplete")
    return Value(response.read(), int(version[0]), response.headers)


def read_error(response: http.client.HTTPResponse, failure_code: str) -> DriftproofError:
    """failure_code is that of a request which may have reached a node."""
    status, body = response.status, response.read()
    is_failure = status >= http.client.INTERNAL_SERVER_ERROR or status == http.client.REQUEST_TIMEOUT
    with contextlib.suppress(ValueError, KeyError, TypeError):
        error = decode_error(json.loads(body))
        is_permanent = not is_failure and status != http.client.TOO_MANY_REQUESTS
        if isinstance(error.code, str) and (is_permanent or _STATUS_BY_CODE.get(error.code) == status):
            return error
    # A proxy has answered in place of the node, or the request was not valid HTTP.
    is_truncated = response.length is None and not response.chunked and body[:1] in (b"", b"{")
    code = failure_code if is_failure or is_truncated else _PROXY_CODE_BY_STATUS.get(status, "invalid_argument")
    return DriftproofError(code, f"the response has HTTP status {status} and the body {body[:200]!r}")
