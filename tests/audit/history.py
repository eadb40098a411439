"""The one history that the receipts describe, against which every read is held."""
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate
from typing import Any

from audit.record import Answer, Record, Rows, ServerRead, Try
from audit.values import FIELDS, NO_VALUE

Row = dict[str, int] | None


class Highest:
    """The highest value that was known by each time."""

    def __init__(self, known: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(known)
        self._times = [at for at, _ in ordered]
        self._values: list[int] = list(accumulate((value for _, value in ordered), max))

    def by(self, at: float) -> int:
        count = bisect_right(self._times, at)
        return self._values[count - 1] if count else 0

    def reached(self, value: int) -> float:
        index = bisect_left(self._values, value)
        return self._times[index] if index < len(self._times) else float("inf")


def apply_step(row: Row, verb: str, fields: list[str], tag: int) -> tuple[Row, Any]:
    """The record after one command, and the command's reply."""
    old = row or {}
    rest = {field: value for field, value in old.items() if field not in fields}
    if verb == "set":
        return rest | dict.fromkeys(fields, tag), sum(field not in old for field in fields)
    if verb == "blank":
        return rest, 0
    if verb == "clear":
        cleared = len(old) - len(rest)
        return (rest or None) if cleared else row, cleared
    if verb == "delete":
        return None, int(row is not None)
    return row, [old.get(field, NO_VALUE) for field in fields]


class History:
    """A point is a count of batches, in the order of their receipts."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.tries = record.all(Try)
        self.answers = sorted(record.all(Answer), key=lambda answer: answer.ended)
        writes = [attempt for attempt in self.tries if attempt.purpose == "write"]
        self.batches = sorted((w for w in writes if w.outcome == "acknowledged"), key=lambda w: w.receipt)
        self.first_sent = {
            (w.publisher, w.sequence): w.started for w in sorted(writes, key=lambda w: -w.started)
        }
        self._versions = [batch.receipt[0] for batch in self.batches]
        self._points: dict[str, list[int]] = defaultdict(lambda: [0])
        self._rows: dict[str, list[Row]] = defaultdict(lambda: [None])
        for opening in (read for read in record.all(ServerRead) if read.kind == "opening"):
            for key, tags in opening.rows.items():
                self._rows[key] = [
                    None if tags is None else {f: t for f, t in zip(FIELDS, tags) if t != NO_VALUE}
                ]
        # The last batches of an abandoned branch never get an outcome.
        settled = {(batch.publisher, batch.sequence) for batch in self.batches}
        lost = [
            w
            for w in writes
            if w.outcome in ("closed", "timeout") and (w.publisher, w.sequence) not in settled
        ]
        self._doubt_from = min((w.started for w in lost), default=float("inf"))
        self._doubtful = {key for w in lost for verb, key, _ in w.steps if verb != "get"}
        self.due_replies = [self._apply(point, batch) for point, batch in enumerate(self.batches, 1)]
        self.acknowledged = Highest((batch.ended, point) for point, batch in enumerate(self.batches, 1))
        self.sent = Highest((self.sent_at(batch), point) for point, batch in enumerate(self.batches, 1))
        # A version was certainly committed once anybody had been told of it or of a later one.
        told = [(batch.ended, batch.receipt[0]) for batch in self.batches]
        self.committed = Highest(told + [(answer.ended, answer.version) for answer in self.answers])

    def sent_at(self, batch: Try) -> float:
        return self.first_sent[batch.publisher, batch.sequence]

    def doubtful(self, at: float) -> set[str]:
        """The keys that a batch with no outcome may have changed by then."""
        return self._doubtful if at > self._doubt_from else set()

    def point_of(self, version: int) -> int:
        return bisect_right(self._versions, version)

    def tags(self, key: str, point: int, fields: list[str] = FIELDS) -> list[int] | None:
        row = self._rows[key][bisect_right(self._points[key], point) - 1]
        return None if row is None else [row.get(field, NO_VALUE) for field in fields]

    def difference(self, rows: Rows, point: int, at: float, fields: list[str] = FIELDS) -> str:
        for key, tags in rows.items():
            if tags != (due := self.tags(key, point, fields)) and key not in self.doubtful(at):
                return f"{key} has {tags}, not {due}"
        return ""

    def _apply(self, point: int, batch: Try) -> list[Any]:
        replies = []
        for verb, key, fields in batch.steps:
            row, reply = apply_step(self._rows[key][-1], verb, fields, batch.tag)
            self._points[key].append(point)
            self._rows[key].append(row)
            replies.append(reply)
        return replies
