"""An answer waits for the GIL or the event loop after the library has checked it, so it is checked again."""

from __future__ import annotations

import time

from kestrel.values import Stamp, Unavailable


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
            object.__setattr__(stamp, "age", stamp._basis.checked_age())
        except Unavailable:
            if self._was_late:
                raise
            self._was_late = not self.time_left > 0
            return False
        return True
