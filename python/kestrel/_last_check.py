"""An answer waits for the GIL or the event loop after the library has checked it, so it is checked again."""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Optional

from kestrel.values import Stamp, Unavailable, Update


def _renew_age(stamp: Stamp) -> None:
    object.__setattr__(stamp, "age", stamp._basis.checked_age())


def checked_update(update: Optional[Update], start_over: Callable[[], None]) -> Optional[Update]:
    """The cause takes the place of an answer that has lapsed, so that the one before does not look live."""
    try:
        if update is not None and update.answer is not None:
            _renew_age(update.answer.stamp)
    except Unavailable as lapse:
        start_over()
        return Update(lapse.progress, None)
    return update


class LastCheck:
    """For one call, which asks again for as long as its answer has lapsed on the way to its caller."""

    def __init__(self, timeout: float) -> None:
        self._deadline = time.monotonic() + timeout
        self._was_late = False

    @property
    def time_left(self) -> float:
        return max(self._deadline - time.monotonic(), 0)

    def passes(self, stamp: Stamp) -> bool:
        """Brings the age up to date. Past the deadline it allows one more try, and then raises."""
        try:
            _renew_age(stamp)
        except Unavailable:
            if self._was_late:
                raise
            self._was_late = not self.time_left > 0
            return False
        return True
