"""The terminal library and the publisher of Kestrel Feed, a one-way broadcast database."""

from kestrel._native import Canceller
from kestrel.publisher import Publisher, PublisherStopped, Receipt
from kestrel.terminal import Snapshot, Terminal, Transaction, Watch
from kestrel.values import (
    Aborted,
    Answer,
    Cancelled,
    Error,
    Field,
    Progress,
    Record,
    Refused,
    Stale,
    Stamp,
    Status,
    Unavailable,
    Update,
    Value,
    Waiting,
)

__all__ = [
    "Aborted",
    "Answer",
    "Cancelled",
    "Canceller",
    "Error",
    "Field",
    "Progress",
    "Publisher",
    "PublisherStopped",
    "Receipt",
    "Record",
    "Refused",
    "Snapshot",
    "Stale",
    "Stamp",
    "Status",
    "Terminal",
    "Transaction",
    "Unavailable",
    "Update",
    "Value",
    "Waiting",
    "Watch",
]
