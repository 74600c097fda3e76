"""The operations on one tenant's keys."""

from collections.abc import Callable, Generator, Iterator, Sequence
from typing import Any, Unpack

from . import _options
from ._batch import send_batch
from ._encoding import Fields, encode_key, encode_keys, encode_list, encode_options, encode_value, format_key_target, format_path_segment
from ._errors import DriftproofError
from ._options import BatchWrite, Key, WriteItem
from ._responses import Value, read_value
from ._results import (
    Commit,
    Event,
    Item,
    Page,
    RangeDeletion,
    Returned,
    TransactionResult,
    Usage,
    decode_commit,
    decode_item,
    decode_page,
    parse_optional_decimal,
)
from ._scope import Scope
from ._session import Session, make_idempotency_key
from ._transaction import Transaction, TransactionStore, run_transaction
from ._watch import watch_events


class Tenant(Scope):
    """One tenant ID, as a Client returns it. It never reaches a later tenant of the same name. It is thread-safe."""

    def __init__(self, session: Session, name: str, tenant_id: int) -> None:
        super().__init__(session, "/v1/tenants" + format_path_segment("name", name), {"tenant_id": tenant_id})
        self.name = name
        self.id = tenant_id

    def get(self, key: Key, **options: Unpack[_options.ReadOptions]) -> Item | None:
        """Return None if key is absent."""
        key = encode_key("key", key)
        request = self._make_request("GET", *format_key_target("/keys", key, encode_options(options, _options.ReadOptions)))
        try:
            value: Value = self._session.send_request(request, read_content=read_value).content
        except DriftproofError as error:
            if error.code == "key_not_found":
                return None
            raise
        return Item(key, value.data, value.version, parse_optional_decimal(value.headers["Driftproof-Expires-At"]))

    def multi_get(self, keys: Sequence[Key], **options: Unpack[_options.ReadOptions]) -> list[Item | None]:
        """Read up to 1,000 keys at one timestamp, and return None for each absent one."""
        return self._read_keys(encode_keys("keys", keys), encode_options(options, _options.ReadOptions))[1]

    def scan(self, **options: Unpack[_options.ScanOptions]) -> Iterator[Item]:
        """Yield the keys of a range in order, all at one timestamp."""
        return (item for page in self._read_pages("/keys", encode_options(options, _options.ScanOptions)) for item in page.items)

    def scan_pages(self, **options: Unpack[_options.PageOptions]) -> Iterator[Page]:
        """Like scan, with the timestamp, page tokens and cursors. With cursor, apply the changes only after the last page."""
        return self._read_pages("/keys", encode_options(options, _options.PageOptions))

    def scan_history(self, key: Key, **options: Unpack[_options.HistoryOptions]) -> Iterator[Page]:
        """Yield the versions of key, newest first."""
        key = encode_key("key", key)
        return self._read_pages(*format_key_target("/history", key, encode_options(options, _options.HistoryOptions)), key)

    def count_keys(self, **options: Unpack[_options.CountOptions]) -> Usage:
        """Count the keys of a range and their bytes on the nodes, at one timestamp."""
        pages = list(self._fetch_pages("/count", encode_options(options, _options.CountOptions)))
        return Usage(int(pages[0]["timestamp"]), *(sum(page[name] for page in pages) for name in ("key_count", "key_bytes", "value_bytes")))

    def watch(self, **options: Unpack[_options.WatchOptions]) -> Generator[Event, None, None]:
        """Yield each change once, until the tenant is deleted. After its first event, a watch continues through any outage.

        To stop it, close the generator, or close the client from another thread.
        """
        fields = encode_options(options, _options.WatchOptions)
        return watch_events(self._session, self._make_request("POST", "/watch"), fields, is_single_tenant=True)

    def put(self, key: Key, value: bytes, **options: Unpack[_options.PutOptions]) -> int:
        """Write value at most once, and return its timestamp."""
        return self._write_key("PUT", key, encode_value("value", value), encode_options(options, _options.PutOptions))

    def delete(self, key: Key, **options: Unpack[_options.DeleteOptions]) -> int:
        """Delete key at most once, and return the timestamp. The key may be absent."""
        return self._write_key("DELETE", key, None, encode_options(options, _options.DeleteOptions))

    def write_batch(self, writes: Sequence[BatchWrite]) -> list[int | DriftproofError]:
        """Apply up to 1,000 writes independently, and return the timestamp or the error of each. Check them all."""
        keyed_writes = [{"idempotency_key": make_idempotency_key()} | write for write in encode_list("writes", writes, BatchWrite)]
        return send_batch(self._session, self._make_request("POST", "/write-batch"), keyed_writes)

    def write_atomic(self, items: Sequence[WriteItem], **options: Unpack[_options.RepeatOptions]) -> int:
        """Apply all items, which are in one key group, or none. Return their timestamp."""
        fields = encode_options(options, _options.RepeatOptions) | {"items": encode_list("items", items, WriteItem)}
        return self._commit_items("/write-atomic", fields).timestamp

    def transact(self, items: Sequence[WriteItem], **options: Unpack[_options.TransactOptions]) -> Commit:
        """Apply all items or none. It fails with conflict if read_keys or read_ranges have changed since read_timestamp."""
        fields = encode_options(options, _options.TransactOptions) | {"items": encode_list("items", items, WriteItem)}
        return self._commit_items("/transactions", fields)

    def run_transaction(self, function: Callable[[Transaction], Returned]) -> TransactionResult[Returned]:
        """Call function, and commit its writes if nothing that it has read has changed.

        Otherwise call it again until the client's timeout, so function must have no other effects. An exception of
        function commits nothing, and is raised only if the reads are still current.
        """
        store = TransactionStore(
            self._read_keys, lambda query: self._read_pages("/keys", query), lambda fields: self._commit_items("/transactions", fields)
        )
        return run_transaction(store, function, self._session.timeout_seconds)

    def delete_range(self, **options: Unpack[_options.DeleteRangeOptions]) -> RangeDeletion:
        """Delete the keys that prefix, start and end select. It is not atomic: after any error, some may have been deleted."""
        fields, deleted_count = encode_options(options, _options.DeleteRangeOptions), 0
        if "at" not in fields:
            # A delayed attempt would otherwise choose its own timestamp, and delete the keys that were written after this call.
            fields["at"] = str(next(self._read_pages("/keys", fields | {"keys_only": True, "limit": 1})).timestamp)
        while True:
            request = self._make_request("POST", "/delete-range", body=fields)
            request.is_write = True
            document = self._session.fetch_document(request)
            deleted_count += document["deleted_count"]
            if not document["next_page_token"]:
                return RangeDeletion(int(document["timestamp"]), deleted_count)
            fields["page_token"] = document["next_page_token"]

    def _read_keys(self, keys: list[bytes], query: Fields) -> tuple[int, list[Item | None]]:
        document = self._session.fetch_document(self._make_request("POST", "/multi-get", query, {"keys": keys}))
        return int(document["timestamp"]), [decode_item(result) if result["found"] else None for result in document["results"]]

    def _read_pages(self, suffix: str, query: Fields, key: bytes | None = None) -> Iterator[Page]:
        return (decode_page(document, key) for document in self._fetch_pages(suffix, query))

    def _fetch_pages(self, suffix: str, query: Fields) -> Iterator[Any]:
        while True:
            document = self._session.fetch_document(self._make_request("GET", suffix, query))
            yield document
            if not document["next_page_token"]:
                return
            query = query | {"page_token": document["next_page_token"]}

    def _write_key(self, method: str, key: Key, value: bytes | None, fields: Fields) -> int:
        idempotency_key, headers = fields.pop("idempotency_key", None), {}
        if "if_match" in fields:
            headers["If-Match"] = f'"{fields.pop("if_match")}"'
        if fields.pop("if_absent", False):
            headers["If-None-Match"] = "*"
        request = self._make_request(method, *format_key_target("/keys", key, fields))
        request.body, request.headers = value, headers
        return int(self._session.send_write(request, idempotency_key)["timestamp"])

    def _commit_items(self, suffix: str, fields: Fields) -> Commit:
        idempotency_key = fields.pop("idempotency_key", None)
        request = self._make_request("POST", suffix, body=fields)
        if not fields["items"]:
            return decode_commit(self._session.fetch_document(request))
        return decode_commit(self._session.send_write(request, idempotency_key))
