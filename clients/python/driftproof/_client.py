"""The entry point, and the operations on the whole cluster."""

from collections.abc import Generator, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any, Self, Unpack

from ._connections import Node
from ._encoding import encode_decimal, encode_header_value, encode_options, format_path_segment, require_type
from ._first_attempt import CATALOG_RESULT_MILLISECONDS
from ._options import ClusterWatchOptions, CreateTenantOptions, ListTenantsOptions, OpenTenantOptions
from ._results import Event
from ._scope import Scope
from ._session import Session
from ._tenant import Tenant
from ._tls import create_tls_context
from ._watch import watch_events

_MAX_TIMEOUT = timedelta(hours=1)


class Client(Scope):
    """One session with a cluster. Make one for each process, and share it between threads. Its snapshots hold all tenants.

    urls are those of the nodes' HTTP ports. token_file is read again when its token is refused.
    A request is repeated until timeout. Each attempt gets a third of it.
    """

    def __init__(
        self,
        urls: Sequence[str],
        *,
        token: str | None = None,
        token_file: str | Path | None = None,
        ca_file: str | Path | None = None,
        timeout: timedelta = timedelta(seconds=15),
    ) -> None:
        tls_context = create_tls_context(ca_file)
        nodes = [Node(require_type("an element of urls", url, str), tls_context) for url in require_type("urls", urls, list, tuple)]
        if not nodes:
            raise TypeError("urls is empty")
        if token is not None and token_file is not None:
            raise TypeError("token excludes token_file")
        if (token or token_file or ca_file) and not all(node.is_secure for node in nodes):
            raise TypeError("token, token_file and ca_file need https:// in all urls")
        if not timedelta(0) < require_type("timeout", timeout, timedelta) <= _MAX_TIMEOUT:
            raise TypeError(f"timeout is {timeout}, expected above 0 and at most 1 hour")
        token = None if token is None else encode_header_value("token", token)
        super().__init__(Session(nodes, token, None if token_file is None else Path(token_file), timeout.total_seconds()), "/v1", {})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections. Calls and watches that are in progress fail."""
        self._session.close()

    def get_session_timestamp(self) -> int:
        """Return the highest timestamp that this client has seen."""
        return self._session.timestamp

    def observe_timestamp(self, timestamp: int) -> None:
        """Order all later calls after timestamp, which is the session timestamp of another client."""
        if not 0 <= require_type("timestamp", timestamp, int) < 1 << 64:
            raise TypeError(f"timestamp is {timestamp}, expected an unsigned 64-bit integer")
        self._session.observe_timestamp(timestamp)

    def open_tenant(self, name: str, **options: Unpack[OpenTenantOptions]) -> Tenant:
        """Return the tenant that has name now. With tenant_id, return that one without a request."""
        if "tenant_id" in (fields := encode_options(options, OpenTenantOptions)):
            return Tenant(self._session, name, int(fields["tenant_id"]))
        return self._decode_tenant(self._session.fetch_document(self._make_request("GET", "/tenants" + format_path_segment("name", name))))

    def create_tenant(self, name: str, **options: Unpack[CreateTenantOptions]) -> Tenant:
        body = encode_options(options, CreateTenantOptions) | {"name": require_type("name", name, str)}
        request = self._make_request("POST", "/tenants", body=body)
        return self._decode_tenant(self._session.send_write(request, result_milliseconds=CATALOG_RESULT_MILLISECONDS))

    def list_tenants(self, **options: Unpack[ListTenantsOptions]) -> list[Tenant]:
        document = self._session.fetch_document(self._make_request("GET", "/tenants", encode_options(options, ListTenantsOptions)))
        return [self._decode_tenant(tenant) for tenant in document["tenants"]]

    def delete_tenant(self, name: str, tenant_id: int) -> int:
        """Delete the tenant with all its keys, and return the timestamp."""
        query = {"id": encode_decimal("tenant_id", tenant_id)}
        request = self._make_request("DELETE", "/tenants" + format_path_segment("name", name), query)
        return int(self._session.send_write(request)["deleted_at"])

    def watch(self, **options: Unpack[ClusterWatchOptions]) -> Generator[Event, None, None]:
        """Like Tenant.watch, for all tenants."""
        fields = encode_options(options, ClusterWatchOptions)
        return watch_events(self._session, self._make_request("POST", "/watch"), fields, is_single_tenant=False)

    def partition_cursor(self, cursor: str, count: int) -> list[str]:
        """Divide a watch's cursor between up to count consumers."""
        body = {"cursor": require_type("cursor", cursor, str), "count": require_type("count", count, int)}
        return list(self._session.fetch_document(self._make_request("POST", "/watch/partitions", body=body))["cursors"])

    def _decode_tenant(self, document: Any) -> Tenant:
        return Tenant(self._session, document["name"], int(document["id"]))
