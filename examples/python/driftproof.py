"""A client of Driftproof's HTTP API that carries its session timestamp and retries safely."""

import http.client
import itertools
import json
import random
import ssl
import time
import urllib.parse
import uuid

# The request was not applied, and a repeat may succeed.
RETRYABLE_CODES = {"overloaded", "unavailable", "ceiling_exhausted", "clock_skew"}
ATTEMPT_TIMEOUT_SECONDS = 5
# The default of if_match. None is the version of an absent key, and must not make a write unconditional.
_NO_CONDITION = object()


class DriftproofError(Exception):
    """code is one of docs/api.md. A write that fails with any but outcome_unknown was not applied."""

    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code = code


class Session:
    """Orders its operations on one tenant, whichever nodes answer them. It is not thread-safe.

    urls are those of the nodes' HTTP ports. To continue another session, pass its timestamp as after.
    No attempt starts later than timeout_seconds after the first; keep that below the retention.
    """

    def __init__(self, urls, tenant, *, token=None, ca_file=None, after=0, timeout_seconds=30):
        self.timestamp = after
        self._urls = itertools.cycle([urllib.parse.urlsplit(url) for url in urls])
        self._url = next(self._urls)
        self._tls = ssl.create_default_context(cafile=ca_file)
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._timeout_seconds = timeout_seconds
        self._path = "/v1/tenants/" + urllib.parse.quote(tenant, safe="")
        self._query = {"timeout": f"{ATTEMPT_TIMEOUT_SECONDS}s"}
        # Without the ID, a retry could write to a tenant that was re-created under the same name.
        self._query["tenant_id"] = json.loads(self._send_request("GET", "")[1])["id"]

    def get(self, key, at=None):
        """Return (value, version) now or at timestamp at, or (None, None) for an absent key."""
        try:
            headers, value = self._send_request("GET", _format_key(key), query={} if at is None else {"at": at})
        except DriftproofError as error:
            if error.code == "key_not_found":
                return None, None
            raise
        return value, int(headers["ETag"].strip('"'))

    def put(self, key, value, *, if_match=_NO_CONDITION, if_absent=False):
        """Write the bytes value at most once, and return its timestamp."""
        if not isinstance(value, (bytes, bytearray)):
            raise TypeError(f"value has type {type(value).__name__}, expected bytes")
        return self._send_write("PUT", key, value, if_match, if_absent)

    def delete(self, key, *, if_match=_NO_CONDITION):
        """Delete key at most once, and return the timestamp."""
        return self._send_write("DELETE", key, None, if_match, False)

    def _send_write(self, method, key, value, if_match, if_absent):
        # Every attempt has the same key, so a repeat returns the first result.
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        if if_match is None:
            raise TypeError("if_match is None, expected a version; for an absent key, pass if_absent=True")
        if if_match is not _NO_CONDITION:
            headers["If-Match"] = f'"{if_match}"'
        if if_absent:
            headers["If-None-Match"] = "*"
        return int(self._send_request(method, _format_key(key), value, headers)[0]["Driftproof-Timestamp"])

    def _send_request(self, method, suffix, body=None, headers=None, query=None):
        target = f"{self._path}{suffix}?{urllib.parse.urlencode(self._query | (query or {}))}"
        deadline, delay_seconds, may_be_applied = time.monotonic() + self._timeout_seconds, 0.02, False
        while True:
            try:
                return self._send_attempt(method, target, body, headers or {})
            except DriftproofError as error:
                failure = error
            except ssl.SSLCertVerificationError as error:
                failure = DriftproofError("unauthenticated", error)
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                # The connection failed, or a proxy answered in place of a node.
                failure = DriftproofError("unavailable" if method == "GET" else "outcome_unknown", repr(error))
            may_be_applied |= failure.code == "outcome_unknown"
            if failure.code not in RETRYABLE_CODES | {"outcome_unknown"} or time.monotonic() + delay_seconds >= deadline:
                # Only condition_failed also covers the earlier attempts.
                if may_be_applied and failure.code not in {"condition_failed", "outcome_unknown"}:
                    raise DriftproofError("outcome_unknown", f"an earlier attempt may have been applied; the last got {failure}")
                raise failure
            self._url = next(self._urls)
            time.sleep(random.uniform(0, delay_seconds))
            delay_seconds = min(2 * delay_seconds, 1)

    def _send_attempt(self, method, target, body, headers):
        # The socket outlasts the node's timeout, so that the node can name the cause.
        timeout_seconds = ATTEMPT_TIMEOUT_SECONDS + 1
        if self._url.scheme == "https":
            connection = http.client.HTTPSConnection(self._url.netloc, timeout=timeout_seconds, context=self._tls)
        else:
            connection = http.client.HTTPConnection(self._url.netloc, timeout=timeout_seconds)
        try:
            connection.request(method, target, body, self._headers | headers | {"Driftproof-After": str(self.timestamp)})
            response = connection.getresponse()
            content = response.read()
        finally:
            connection.close()
        # An error, such as key_not_found or condition_failed, can have a timestamp too.
        self.timestamp = max(self.timestamp, int(response.headers.get("Driftproof-Timestamp", 0)))
        if response.status != http.client.OK:
            error = json.loads(content)
            raise DriftproofError(error.get("code", "outcome_unknown"), error.get("message"))
        return response.headers, content


def _format_key(key):
    return "/keys/" + urllib.parse.quote(key, safe="")
