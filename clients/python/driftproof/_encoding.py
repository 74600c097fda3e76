"""Checks the caller's arguments and converts them to the HTTP API's form. Nothing is coerced or ignored."""

import base64
import json
import re
import urllib.parse
from collections.abc import Callable, Mapping
from datetime import timedelta
from typing import Any

from ._errors import DriftproofError
from ._options import KeyRange

LOGICAL_BITS = 18
_MAX_KEY_BYTES, _MAX_VALUE_BYTES = 4 << 10, 4 << 20
_HEADER_VALUE_PATTERN = re.compile(r"[!-~]+")

# Fields holds JSON values and bytes, by their names in the HTTP API.
Fields = dict[str, Any]


def require_type(name: str, value: Any, *types: type) -> Any:
    if not isinstance(value, types) or (isinstance(value, bool) and bool not in types):
        raise TypeError(f"{name} has type {type(value).__name__}, expected {' or '.join(expected.__name__ for expected in types)}")
    return value


def encode_key(name: str, key: Any) -> bytes:
    encoded = key.encode() if isinstance(key, str) else bytes(require_type(name, key, bytes, bytearray, str))
    # The bound that follows a key has one byte more.
    if len(encoded) > _MAX_KEY_BYTES + 1:
        raise DriftproofError("too_large", f"{name} has {len(encoded)} bytes; the limit of a key is {_MAX_KEY_BYTES}")
    return encoded


def encode_value(name: str, value: Any) -> bytes:
    if len(require_type(name, value, bytes, bytearray)) > _MAX_VALUE_BYTES:
        raise DriftproofError("too_large", f"{name} has {len(value)} bytes; the limit is {_MAX_VALUE_BYTES}")
    return bytes(value)


def encode_decimal(name: str, value: Any) -> str:
    return f"{require_type(name, value, int):d}"


def encode_header_value(name: str, value: Any) -> str:
    """The error omits value, which may be a token."""
    if not _HEADER_VALUE_PATTERN.fullmatch(require_type(name, value, str)):
        raise TypeError(f"{name} is empty or has a character that is not visible ASCII")
    return str(value)


def encode_duration(name: str, value: Any) -> str:
    return f"{require_type(name, value, timedelta) // timedelta(microseconds=1)}us"


def add_duration(timestamp: int, duration: str) -> int:
    """duration is a result of encode_duration."""
    return timestamp + (int(duration.removesuffix("us")) // 1000 << LOGICAL_BITS)


def encode_keys(name: str, keys: Any) -> list[bytes]:
    return [encode_key(f"an element of {name}", key) for key in require_type(name, keys, list, tuple)]


def encode_list(name: str, elements: Any, schema: type) -> list[Fields]:
    return [encode_options(element, schema) for element in require_type(name, elements, list, tuple)]


_ENCODERS: dict[str, Callable[[str, Any], Any]] = {
    **dict.fromkeys(["key", "prefix", "start", "end"], encode_key),
    **dict.fromkeys(
        ["at", "since", "unchecked_since", "expires_at", "if_match", "read_timestamp", "tenant_id", "add", "floor"], encode_decimal
    ),
    **dict.fromkeys(["ttl", "max_delay", "progress_interval", "hold"], encode_duration),
    **dict.fromkeys(
        ["allow_follower", "reverse", "keys_only", "with_cursor", "if_absent", "delete", "check", "exact", "initial_scan"],
        lambda name, value: require_type(name, value, bool),
    ),
    **dict.fromkeys(["consistency", "page_token", "cursor", "group_delimiter"], lambda name, value: require_type(name, value, str)),
    **dict.fromkeys(["page_size", "group_depth"], lambda name, value: require_type(name, value, int)),
    "value": encode_value,
    "idempotency_key": encode_header_value,
    "read_keys": encode_keys,
    "read_ranges": lambda name, value: encode_list(name, value, KeyRange),
}


def encode_options(options: Mapping[str, Any], schema: type) -> Fields:
    """schema is the TypedDict that names the permitted options."""
    fields = {}
    for name, value in require_type("an item", options, Mapping).items():
        if name not in schema.__annotations__:
            raise TypeError(f"unknown option {name!r}, expected one of {', '.join(schema.__annotations__)}")
        fields["limit" if name == "page_size" else name] = _ENCODERS[name](name, value)
    return fields


def format_body(fields: Fields) -> bytes:
    return json.dumps(fields, separators=(",", ":"), default=lambda data: base64.b64encode(data).decode()).encode()


def format_query(fields: Fields) -> str:
    return urllib.parse.urlencode({name: str(value).lower() if isinstance(value, bool) else value for name, value in fields.items()})


def format_key_target(prefix: str, key: Any, query: Fields) -> tuple[str, Fields]:
    """Return the path and the query for key. nginx refuses a path with a zero byte, or with ".." above its root."""
    key = encode_key("key", key)
    if b"\0" in key or b".." in key:
        return prefix + "/", query | {"raw_key": key}
    return prefix + format_path_segment("key", key), query


def format_path_segment(name: str, segment: Any) -> str:
    return "/" + urllib.parse.quote_from_bytes(encode_key(name, segment), safe="")
