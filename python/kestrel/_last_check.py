"""An answer waits for the GIL or the event loop after the library has checked it, so it is checked again."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable
from operator import attrgetter
from typing import Optional, TypeVar

from kestrel._native import Departures
from kestrel.values import Stamp, Unavailable, Update

Result = TypeVar("Result")


class _Thread(threading.local):
    serves_a_loop = False
    """Its answers reach the program only once the event loop has checked them too."""


this_thread = _Thread()


class LastCheck:
    """For one call, which asks again for as long as its answer has lapsed or been overtaken on the way."""

    def __init__(self, departures: Departures, timeout: float, pinned: bool = False) -> None:
        self._departures = departures
        self._deadline = time.monotonic() + timeout
        self._pinned = pinned
        self._was_late = False

    @property
    def time_left(self) -> float:
        return max(self._deadline - time.monotonic(), 0)

    def _let_go(self, stamp: Stamp) -> None:
        def in_place() -> None:
            self._departures.await_turn(stamp._basis, self.time_left)
            object.__setattr__(stamp, "age", stamp._basis.checked_age())
            if not this_thread.serves_a_loop:
                self._departures.depart(stamp._basis, self._pinned)

        self._departures.work(in_place)

    def passes(self, stamp: Stamp) -> bool:
        """Brings the age up to date. Past the deadline it allows one more try, and then raises."""
        try:
            self._let_go(stamp)
        except Unavailable:
            if self._was_late:
                raise
            self._was_late = not self.time_left > 0
            return False
        return True

    def run(
        self, ask: Callable[[], Result], stamp_of: Callable[[Result], Stamp] = attrgetter("stamp")
    ) -> Result:
        def until_passed() -> Result:
            while not self.passes(stamp_of(result := ask())):
                continue
            return result

        return self._departures.work(until_passed)

    def update(self, update: Optional[Update], start_over: Callable[[], None]) -> Optional[Update]:
        """The cause takes the place of an answer that has lapsed, so that the one before does not look live.

        One that was only overtaken is dropped, since a later one is ready.
        """
        try:
            if update is not None and update.answer is not None:
                self._let_go(update.answer.stamp)
        except Unavailable as lapse:
            start_over()
            return None if lapse.progress.cause == "contended" else Update(lapse.progress, None)
        return update
