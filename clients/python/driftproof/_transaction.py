"""Transactions that record their reads, buffer their writes, and run again after a conflict."""

import heapq
import inspect
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Unpack

from ._encoding import Fields, add_duration, encode_decimal, encode_key, encode_keys, encode_options, encode_value
from ._errors import DriftproofError
from ._options import AddOptions, ExpiryOptions, Key, TransactionScanOptions
from ._results import Commit, Item, Page, Returned, TransactionResult, parse_optional_decimal
from ._session import Backoff


@dataclass(slots=True)
class TransactionStore:
    """The requests of a tenant that a transaction needs."""

    read_keys: Callable[[list[bytes], Fields], tuple[int, list[Item | None]]]
    read_pages: Callable[[Fields], Iterator[Page]]
    commit: Callable[[Fields], Commit]


class Transaction:
    """One attempt of Tenant.run_transaction. It reads at one timestamp, and sees its own writes. It is not thread-safe."""

    def __init__(self, store: TransactionStore) -> None:
        self._store = store
        self._read_timestamp: int | None = None
        self._read_keys: set[bytes] = set()
        # Each scan has the range that its caller has seen. An empty end is unbounded.
        self._read_ranges: dict[object, tuple[bytes, bytes]] = {}
        self._writes: dict[bytes, Fields] = {}
        self._has_ended = False

    def get(self, key: Key) -> Item | None:
        """Return None if key is absent."""
        return self.multi_get([encode_key("key", key)])[0]

    def multi_get(self, keys: Sequence[Key]) -> list[Item | None]:
        """Return None for each absent key."""
        encoded_keys = encode_keys("keys", keys)
        items = {key: self._get_written_item(key) for key in encoded_keys if key in self._writes}
        unread_keys = [key for key in encoded_keys if key not in items]
        while unread_keys:
            # The commit validates the reads, so they need not pay for a current multi-get. One key chooses the timestamp.
            batch = unread_keys[: 1 if self._read_timestamp is None else None]
            self._read_timestamp, stored_items = self._store.read_keys(batch, self._get_read_query())
            self._read_keys.update(batch)
            items.update(zip(batch, stored_items, strict=True))
            del unread_keys[: len(batch)]
        return [items[key] for key in encoded_keys]

    def scan(self, **options: Unpack[TransactionScanOptions]) -> Iterator[Item]:
        """Yield the keys of a range in order, with the writes that precede the first item.

        A scan that is left early depends only on the keys up to the last that it has yielded.
        """
        query = encode_options(options, TransactionScanOptions)
        start, end = _compute_range(query)
        if end and start >= end:
            return
        is_reverse, scan_id = query.get("reverse", False), object()
        written = {key: self._get_written_item(key) for key in sorted(self._writes, reverse=is_reverse) if _contains(start, end, key)}
        stored_items = (item for item in self._scan_stored_items(query) if item.key not in written)
        for item in heapq.merge(stored_items, filter(None, written.values()), key=lambda item: item.key, reverse=is_reverse):
            self._read_ranges[scan_id] = (item.key, end) if is_reverse else (start, item.key + b"\0")
            yield item
        self._read_ranges[scan_id] = (start, end)

    def put(self, key: Key, value: bytes, **options: Unpack[ExpiryOptions]) -> None:
        self._buffer_write(key, encode_options(options, ExpiryOptions) | {"value": encode_value("value", value)})

    def delete(self, key: Key) -> None:
        self._buffer_write(key, {"delete": True})

    def add(self, key: Key, amount: int, **options: Unpack[AddOptions]) -> None:
        """Add to a decimal counter without reading it. This must be the only write of key, and no read of key may follow."""
        self._buffer_write(key, encode_options(options, AddOptions) | {"add": encode_decimal("amount", amount)})

    def _buffer_write(self, key: Key, fields: Fields) -> None:
        self._require_running()
        key = encode_key("key", key)
        if key in self._writes and ("add" in fields or "add" in self._writes[key]):
            raise DriftproofError("invalid_argument", f"key {key[:128]!r} has an add and another write; use get and put instead")
        self._writes[key] = fields | {"key": key}

    def _get_written_item(self, key: bytes) -> Item | None:
        write = self._writes[key]
        if "add" in write:
            raise DriftproofError("invalid_argument", f"key {key[:128]!r} is read after an add; use get and put instead")
        return Item(key, write["value"], 0, self._get_expiry(write)) if "value" in write else None

    def _get_expiry(self, write: Fields) -> int | None:
        """A ttl counts from the read timestamp, because the commit has none yet."""
        if "ttl" not in write:
            return parse_optional_decimal(write.get("expires_at"))
        if self._read_timestamp is None:
            self._read_timestamp, _ = self._store.read_keys([write["key"]], self._get_read_query())
        return add_duration(self._read_timestamp, write["ttl"])

    def _scan_stored_items(self, query: Fields) -> Iterator[Item]:
        for page in self._store.read_pages(query | self._get_read_query()):
            self._read_timestamp = page.timestamp
            yield from page.items

    def _get_read_query(self) -> Fields:
        """The first read may be outdated, because the commit would then be refused."""
        self._require_running()
        return {"consistency": "lease"} if self._read_timestamp is None else {"at": self._read_timestamp}

    def _require_running(self) -> None:
        if self._has_ended:
            raise DriftproofError("invalid_argument", "the transaction is used after its function has returned")

    def _commit(self, items: list[Fields]) -> Commit | DriftproofError:
        """Return a conflict, and raise any other error."""
        self._has_ended = True
        fields: Fields = {"items": items}
        if self._read_timestamp is not None and (self._read_keys or self._read_ranges):
            fields["read_timestamp"] = str(self._read_timestamp)
            fields["read_keys"], fields["read_ranges"] = list(self._read_keys), _merge_ranges(list(self._read_ranges.values()))
        elif not items:
            return Commit(0, [])
        try:
            return self._store.commit(fields)
        except DriftproofError as error:
            if error.code == "conflict":
                return error
            raise


def run_transaction(
    store: TransactionStore, function: Callable[[Transaction], Returned], timeout_seconds: float
) -> TransactionResult[Returned]:
    backoff = Backoff(timeout_seconds)
    while isinstance(outcome := _attempt_transaction(Transaction(store), function), DriftproofError):
        if not backoff.wait_for_retry():
            raise outcome
    return outcome


def _attempt_transaction(
    transaction: Transaction, function: Callable[[Transaction], Returned]
) -> TransactionResult[Returned] | DriftproofError:
    """Return the conflict if the reads are outdated."""
    try:
        value = function(transaction)
        if inspect.isawaitable(value):
            raise TypeError("function is asynchronous, so its writes would follow the commit")
    except Exception as error:
        return _validate_failure(transaction, error)
    try:
        commit = transaction._commit(list(transaction._writes.values()))
    except DriftproofError as error:
        if error.code != "condition_failed":
            raise
        # A floor can fail in one shard before another has validated the reads that its amount came from.
        return _validate_failure(transaction, error)
    return commit if isinstance(commit, DriftproofError) else TransactionResult(commit.timestamp, commit.counters, value)


def _validate_failure(transaction: Transaction, failure: Exception) -> DriftproofError:
    """Raise failure, unless outdated reads may have caused it."""
    validation = transaction._commit([])
    if isinstance(validation, DriftproofError):
        return validation
    raise failure


def _contains(start: bytes, end: bytes, key: bytes) -> bool:
    return start <= key and (not end or key < end)


def _compute_range(query: Fields) -> tuple[bytes, bytes]:
    prefix: bytes = query.get("prefix", b"")
    stem = prefix.rstrip(b"\xff")
    prefix_end = stem[:-1] + bytes([stem[-1] + 1]) if stem else b""
    return max(prefix, query.get("start", b"")), min(filter(None, [prefix_end, query.get("end", b"")]), default=b"")


def _merge_ranges(ranges: list[tuple[bytes, bytes]]) -> list[Fields]:
    """Return the union of ranges as the fewest possible, because a transaction may have only 16."""
    merged: list[Fields] = []
    for start, end in sorted(ranges):
        if not merged or (merged[-1]["end"] and merged[-1]["end"] < start):
            merged.append({"start": start, "end": end})
        elif merged[-1]["end"] and (not end or merged[-1]["end"] < end):
            merged[-1]["end"] = end
    return merged
