"""Asks a terminal in this process, through the Python package, and records what it says."""
import importlib
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from datetime import datetime, timezone
from typing import Any

from audit.plan import Plan
from audit.record import Answer, NoAnswer, Readings, Recorder, Rows
from audit.values import BUSY_KEYS, FIELDS, QUIET_KEYS, Naming, tags_of
from audit.whole_scan import Piece


def rows_of(answer: Any, fields: list[str], naming: Naming = tags_of) -> Rows:
    return {
        key: None if row is None else naming(key, fields, [row[field] for field in fields])
        for key, row in answer.items()
    }


def keys_named_by(tags: list[int] | None) -> list[str]:
    """A link from one record to others, which moves whenever the record changes."""
    return [QUIET_KEYS[(tags or [0])[0] // 400 % len(QUIET_KEYS)]]


class LibraryTerminal:
    def __init__(self, plan: Plan, number: int, recorder: Recorder, attached: bool = False) -> None:
        sys.path.insert(0, str(plan.build / "python"))
        self._package = importlib.import_module("kestrel")
        self._number, self._recorder, self._attached = number, recorder, attached
        self._cache_bytes = plan.link["terminal_cache_bytes"]
        sharing = "attached" if attached else "automatic"
        self._terminal = self._package.Terminal(str(plan.terminal_file(number)), sharing=sharing)

    def close(self) -> None:
        self._terminal.close()

    def note_status(self) -> None:
        status = self._terminal.status()
        cycle = status.cycle if status.progress.state == "live" else 0
        if status.progress.cause != "no_terminal":
            self._recorder.add(Readings(self._number, time.time(), status.readings, self._cache_bytes, cycle))

    def read(
        self, kind: str, keys: list[str], fields: list[str], timeout: float, naming: Naming = tags_of
    ) -> bool:
        with self._call(kind) as started:
            answer = self._terminal.read(keys, None if kind == "final" else fields, timeout=timeout)
            self._note(kind, started, answer.stamp, fields, rows_of(answer, fields, naming), asked=keys)
            return True
        return False

    def scan(
        self, prefix: str, limit: int, fields: list[str], timeout: float, after: str = ""
    ) -> Answer | None:
        with self._call("scan") as started:
            part: dict[str, object] = {"limit": limit} | ({"after": after} if after else {})
            answer = self._terminal.scan(prefix, fields, timeout=timeout, **part)
            rows = rows_of(answer, fields)
            return self._note(
                "scan", started, answer.stamp, fields, rows, prefix=prefix, more=answer.more, **part
            )
        return None

    def transact(self, first: str) -> None:
        def follow(transaction: Any) -> Rows:
            rows = rows_of(transaction.read([first], FIELDS), FIELDS)
            time.sleep(0.03)  # Long enough for the terminal to move on.
            keys = [key for key in BUSY_KEYS[:6] if key != first] + keys_named_by(rows[first])
            return rows | rows_of(transaction.read(keys, FIELDS), FIELDS)

        with self._call("transaction") as started:
            rows, stamp = self._terminal.transact(follow, timeout=90)
            self._note("transaction", started, stamp, FIELDS, rows, asked=list(rows))

    def transact_around_a_snapshot(self, keys: list[str]) -> None:
        """The first try reads, and then a later snapshot answers. The transaction commits after that."""
        tries: list[float] = []

        def read(transaction: Any) -> Rows:
            rows = rows_of(transaction.read(keys, FIELDS), FIELDS)
            if not tries:
                time.sleep(0.1)
                self.pin(0, [BUSY_KEYS[:6]], 0)
            tries.append(time.time())
            return rows

        with self._call("transaction"):
            rows, stamp = self._terminal.transact(read, timeout=90)
            self._note("transaction", tries[-1], stamp, FIELDS, rows, asked=keys)

    def follow_in_a_snapshot(self, first: str) -> None:
        def follow(snapshot: Any) -> None:
            opened = time.time()
            rows = self._read_pinned(snapshot, "pin", [first], FIELDS, tags_of, opened=opened)
            time.sleep(0.3)
            self._read_pinned(snapshot, "pin", keys_named_by(rows[first]), FIELDS, tags_of, opened=opened)

        with self._call("pin"):
            self._terminal.with_snapshot(follow, timeout=200)

    def scan_all(self, prefix: str, fields: list[str], pause: float) -> Iterator[Piece | None]:
        """With a pause, it scans a snapshot that has grown so old."""
        with self._call("piece"):
            reader = self._terminal.pin() if pause else self._terminal
            time.sleep(pause)
            started = time.time()
            for piece in reader.scan_all(prefix, fields, timeout=200):
                stamp = self._answer("piece", started, piece.stamp, fields, {}, route=piece.route)
                yield stamp, {key: [row[field] for field in fields] for key, row in piece.items()}
            yield None

    def watch(self, keys: list[str], changes: bool) -> None:
        opened = started = time.time()
        rows: Rows = {}
        with self._terminal.watch(keys, FIELDS, changes=changes) as watch:
            for update in watch:
                rows = rows if update.changes_only else {}
                if update.answer is None:
                    progress = update.progress
                    why = progress.state, opened, progress.reason, progress.cause, self._attached
                    self._recorder.add(NoAnswer(self._number, "watch", started, time.time(), *why))
                else:
                    rows |= rows_of(update.answer, FIELDS)
                    self._note("watch", started, update.answer.stamp, FIELDS, rows, asked=keys, opened=opened)
                time.sleep(0.05)
                started = time.time()

    def pin(self, at_ns: int, steps: Iterable[list[str]], pause: float) -> None:
        with self._call("pin") as opened:
            snapshot = self._terminal.pin(
                datetime.fromtimestamp(at_ns // 10**9, timezone.utc) if at_ns else None
            )
            for keys in steps:
                self._read_pinned(snapshot, "pin", keys, FIELDS, tags_of, opened=opened, at_ns=at_ns)
                time.sleep(pause)

    def pin_the_market(self, steps: Iterable[list[str]], fields: list[str], naming: Naming) -> None:
        with self._call("first pin") as opened:
            snapshot = self._terminal.pin()
            for keys in steps:
                time.sleep(1)
                self._read_pinned(snapshot, "first pin", keys, fields, naming, opened=opened)

    def _read_pinned(
        self, snapshot: Any, kind: str, keys: list[str], fields: list[str], naming: Naming, **more: Any
    ) -> Rows:
        started = time.time()
        answer = snapshot.read(keys, fields, timeout=200)
        rows = rows_of(answer, fields, naming)
        return self._note(
            kind, started, answer.stamp, fields, rows, asked=keys, route=answer.route, **more
        ).rows

    @contextmanager
    def _call(self, kind: str) -> Iterator[float]:
        started = time.time()
        try:
            yield started
        except (self._package.Unavailable, self._package.Aborted) as failure:
            cause = getattr(failure, "progress", failure).cause
            why = type(failure).__name__.lower(), 0, str(failure), cause, self._attached
            self._recorder.add(NoAnswer(self._number, kind, started, time.time(), *why))

    def _note(
        self, kind: str, started: float, stamp: Any, fields: list[str], rows: Rows, **more: Any
    ) -> Answer:
        answer = self._answer(kind, started, stamp, fields, rows, **more)
        self._recorder.add(answer)
        return answer

    def _answer(
        self, kind: str, started: float, stamp: Any, fields: list[str], rows: Rows, **more: Any
    ) -> Answer:
        facts = stamp.lineage, stamp.version, stamp.time_ns, stamp.age, list(stamp.silent_publishers)
        more |= {"unfinished_load": stamp.unfinished_load, "attached": self._attached}
        return Answer(self._number, kind, started, time.time(), *facts, fields, rows, **more)
