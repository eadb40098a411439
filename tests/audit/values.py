"""The audit's own keys and values. Each value names the try that wrote it and the key that it belongs to."""
import string
import zlib
from collections.abc import Callable, Sequence
from decimal import Decimal

FIELDS = ["bid", "multiplier", "sequence", "exchange_time", "open_interest", "name"]
PRICE_FIELDS = FIELDS[:2]
NO_VALUE = 0
GARBLED = -1
# A feed refuses a time in 1970, so a timestamp counts from this, in 2001.
FIRST_TIME_NS = 10**18
# Gives the numbers that stand in the record for a key's values of some fields.
Naming = Callable[[str, Sequence[str], Sequence[object]], list[int]]


def _tail(index: int) -> str:
    return AWKWARD[index % len(AWKWARD)]


def _scattered(kind: str, count: int) -> list[str]:
    letters = string.ascii_uppercase
    return [f"{letters[n % 26]}{letters[n * 7 // 26 % 26]}~{kind}{n}{_tail(n)}" for n in range(count)]


# What URLs, JSON, command lines and patterns are apt to take for their own.
AWKWARD = [
    "",
    "=F",
    "==",
    "&key=A",
    "+1",
    " 1",
    "%41",
    "%",
    "#",
    "?",
    ";",
    "/../",
    "[A]",
    ",",
    '"',
    "\\",
    "*",
    "é😀",
]
BUSY_KEYS = _scattered("busy", 26)
QUIET_KEYS = _scattered("quiet", 256) + ["GC=F~", "F~", "[F~]", "-F~"]
LISTING_PREFIX = "M~listing"
LISTING_KEYS = [f"{LISTING_PREFIX}{index:04}{_tail(index)}" for index in range(1200)]
NEVER_LISTED = ["!", "M~listing", "M~listing0500x", "zzzz"]
ALL_KEYS = BUSY_KEYS + QUIET_KEYS + LISTING_KEYS + NEVER_LISTED


def spell(key: str, field: str, tag: int) -> str:
    number = tag * 1000 + zlib.crc32(f"{key} {field}".encode()) % 1000
    if field == "bid":
        return f"{number // 10000}.{number % 10000:04}"
    if field == "exchange_time":
        return str(FIRST_TIME_NS + number)
    return f"é,{number}" if field == "name" else str(number)


def tag_of(key: str, field: str, value: object) -> int:
    """The tag that spells exactly this value."""
    if value is None:
        return NO_VALUE
    text = format(value, "f") if isinstance(value, Decimal) else str(value)
    tag = int("0" + "".join(letter for letter in text if letter in string.digits)) % FIRST_TIME_NS // 1000
    return tag if tag > 0 and spell(key, field, tag) == text else GARBLED


def tags_of(key: str, fields: Sequence[str], values: Sequence[object]) -> list[int]:
    return [tag_of(key, field, value) for field, value in zip(fields, values, strict=True)]
