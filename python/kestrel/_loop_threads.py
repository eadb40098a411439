"""The threads that make an event loop's calls."""

from __future__ import annotations

import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from kestrel._last_check import Result, this_thread


class LoopThreads:
    """A call may wait for minutes, so none queues behind another.

    A ThreadPoolExecutor would keep the program from exiting meanwhile, and take no call once the main thread
    had returned.
    """

    def __init__(self) -> None:
        self._calls: queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]]] = queue.SimpleQueue()
        self._idle = threading.Semaphore(0)

    def submit(self, call: Callable[[], Result]) -> Future[Result]:
        if not self._idle.acquire(blocking=False):
            threading.Thread(target=self._serve, name="kestrel", daemon=True).start()
        future: Future[Result] = Future()
        self._calls.put((future, call))
        return future

    def _serve(self) -> None:
        this_thread.serves_a_loop = True
        while True:
            self._make(*self._calls.get())
            self._idle.release()

    @staticmethod
    def _make(future: Future[Any], call: Callable[[], Any]) -> None:
        if not future.set_running_or_notify_cancel():
            return
        this_thread.outcome = future
        try:
            result = call()
            if not future.done():  # The call may have handed its result over already.
                future.set_result(result)
        except BaseException as error:
            if not future.done():
                future.set_exception(error)
            del future  # The error's traceback would keep the call's snapshot or watch in a cycle.
        del this_thread.outcome
        this_thread.hand_over = None
