"""Follows a tape, such as a market's trades."""

from __future__ import annotations

import math
import threading
from collections.abc import Iterator
from typing import Optional

from kestrel import _native
from kestrel._last_check import HandOver, LastCheck, this_thread
from kestrel._native import Canceller, Departures, Wait
from kestrel.values import Cancelled, TapeUpdate

_GLANCE = 0.1


class Tape:
    """Gives each entry once and in order, or an exact notice of its loss. For one caller at a time.

    It moves on only as an update is returned, so one that Ctrl-C kept from the caller comes again.
    """

    def __init__(self, native: _native.Tape, departures: Departures) -> None:
        self._native: Optional[_native.Tape] = native
        self._departures = departures
        self._taking = threading.Lock()
        self._position = ""
        self._native_position: Optional[str] = ""

    def next(self, *, timeout: float = 60.0, cancel: Optional[Canceller] = None) -> Optional[TapeUpdate]:
        """Waits for entries, going stale or recovering. Gives None at the timeout."""
        return self._given(self._take(timeout=timeout, cancel=cancel))

    def _take(self, *, timeout: float, cancel: Optional[Canceller]) -> Optional[TapeUpdate]:
        check = LastCheck(self._departures, timeout)
        hand_over = this_thread.take_hand_over()

        def glance() -> Optional[TapeUpdate]:
            native = self._native
            if native is None:
                raise Cancelled("the tape is closed")
            is_ahead, self._native_position = self._native_position != self._position, None
            if is_ahead:
                native.go_back(self._position)
            update = native.next(Wait(min(left, _GLANCE), cancel, None))
            self._native_position = update.position if update and update.position else self._position
            return self._checked(update, check, hand_over)

        with self._taking:  # A cancelled task's call may not have ended yet.
            while True:  # In short steps, so that Ctrl-C and close() are noticed.
                left = check.time_left
                update = self._departures.work(glance)
                if update is not None or not left > _GLANCE:
                    return update

    def _checked(
        self, update: Optional[TapeUpdate], check: LastCheck, hand_over: HandOver = lambda update: None
    ) -> Optional[TapeUpdate]:
        def take_back() -> None:
            self._native_position = None

        checked = check.update(update, take_back, hand_over)
        if checked is None or isinstance(checked, TapeUpdate):
            return checked
        return TapeUpdate(checked.progress, None)

    def _given(self, update: Optional[TapeUpdate]) -> Optional[TapeUpdate]:
        if update is not None and update.position:
            self._position = update.position
        return update

    def close(self) -> None:
        self._native = None

    def __iter__(self) -> Iterator[TapeUpdate]:
        """Each update, until it is closed."""
        try:
            while (update := self.next(timeout=math.inf)) is not None:
                yield update
        except Cancelled:
            if self._native is not None:
                raise

    def __enter__(self) -> Tape:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()
