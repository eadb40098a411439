"""An answer waits for the GIL or the event loop after the library has checked it, so it is checked again."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from operator import attrgetter
from typing import Any, Optional, TypeVar

from kestrel._native import Departures
from kestrel.values import Stamp, Unavailable, Update

Result = TypeVar("Result")
HandOver = Callable[[Any], None]


class _Thread(threading.local):
    serves_a_loop = False
    """Its answers reach the program only once the event loop has checked them too."""
    outcome: Future[Any]
    """Of the call that it is making for a loop."""
    hand_over: Optional[HandOver] = None
    """Sends that call's result to the loop while it still holds its place, so that no later one is first."""

    def take_hand_over(self) -> HandOver:
        """Only the outermost call gets it, and none that a user's function makes."""
        hand_over, self.hand_over = self.hand_over, None
        return hand_over or (lambda result: None)


this_thread = _Thread()


class LastCheck:
    """For one call, which asks again for as long as its answer has lapsed or been overtaken on the way."""

    def __init__(self, departures: Departures, timeout: float, pinned: bool = False) -> None:
        self._departures = departures
        self._deadline = time.monotonic() + timeout
        self._pinned = pinned
        self._was_late = False
        self.awaits_turn = True
        """An event loop does not, since an earlier result may be waiting for that loop."""

    @property
    def time_left(self) -> float:
        return max(self._deadline - time.monotonic(), 0)

    def _let_go(self, stamp: Stamp, then: Callable[[], None]) -> None:
        def in_place() -> None:
            if self.awaits_turn:
                self._departures.await_turn(stamp._basis, self.time_left)
            object.__setattr__(stamp, "age", stamp._basis.checked_age())
            if not this_thread.serves_a_loop:
                self._departures.depart(stamp._basis, self._pinned)
            then()

        self._departures.work(in_place)

    def passes(self, stamp: Stamp, then: Callable[[], None] = lambda: None) -> bool:
        """Brings the age up to date. Past the deadline it allows one more try, and then raises."""
        try:
            self._let_go(stamp, then)
        except Unavailable:
            if self._was_late:
                raise
            self._was_late = not self.time_left > 0
            return False
        return True

    def run(
        self, ask: Callable[[], Result], stamp_of: Callable[[Result], Stamp] = attrgetter("stamp")
    ) -> Result:
        hand_over = this_thread.take_hand_over()

        def until_passed() -> Result:
            while not self.passes(stamp_of(result := ask()), partial(hand_over, result)):
                continue
            return result

        return self._departures.work(until_passed)

    def update(
        self,
        update: Optional[Update],
        start_over: Callable[[], None],
        hand_over: HandOver = lambda update: None,
    ) -> Optional[Update]:
        """The cause takes the place of an answer that has lapsed, so that the one before does not look live.

        One that was only overtaken is dropped, since a later one is ready.
        """
        try:
            if update is not None and update.answer is not None:
                self._let_go(update.answer.stamp, partial(hand_over, update))
        except Unavailable as lapse:
            start_over()
            return None if lapse.progress.cause == "contended" else Update(lapse.progress, None)
        return update
