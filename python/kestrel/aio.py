"""The terminal for asyncio. Each call runs on a thread, and cancelling its task cancels it.

Options are those of the calls of the same name in kestrel.terminal. `on_progress` runs on the call's thread.
If a small answer keeps lapsing on its way to a busy event loop, the loop takes what is in hand by itself.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import math
import os
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Mapping
from datetime import datetime
from enum import Enum
from operator import attrgetter
from typing import Any, Optional, Union

from kestrel import tape, terminal
from kestrel._last_check import LastCheck, this_thread
from kestrel._loop_threads import LoopThreads
from kestrel._native import Canceller, Handle, Wait
from kestrel.terminal import Keys, Names, Result
from kestrel.values import Answer, Cancelled, Field, Stamp, Status, TapeUpdate, Unavailable, Update, Valuation

_MOST_ROWS_ON_THE_LOOP = 100
_LONGEST_WAIT_FOR_THE_LOOP = 0.5


@functools.lru_cache(maxsize=1)
def _threads(process: int) -> LoopThreads:
    """A forked child needs its own."""
    return LoopThreads()


async def _on_thread(call: Callable[..., Result], *arguments: Any, **options: Any) -> Result:
    def work() -> Result:
        try:
            return call(*arguments, **options)
        except StopIteration as error:  # A future cannot take it. Python does the same for a coroutine.
            raise RuntimeError("the function raised StopIteration") from error

    return await asyncio.wrap_future(_threads(os.getpid()).submit(work))


async def _cancellable(call: Callable[..., Result], *arguments: Any, **options: Any) -> Result:
    canceller = Canceller()
    try:
        return await _on_thread(call, *arguments, cancel=canceller, **options)
    finally:
        canceller.cancel()


async def _in_order(call: Callable[..., Result], timeout: float, insists: bool) -> Result:
    """The result is sent to the loop before any later one. If it insists, those wait until it has arrived."""
    arrived = threading.Event()

    def hand_over(result: Result) -> None:
        this_thread.outcome.set_result(result)
        if insists:
            arrived.wait(_LONGEST_WAIT_FOR_THE_LOOP)

    def work(cancel: Canceller) -> Result:
        this_thread.hand_over = hand_over
        return call(timeout=timeout, cancel=cancel)

    try:
        return await _cancellable(work)
    finally:
        arrived.set()


def _is_small(result: object) -> bool:
    """A transaction's result never is, since a user's function makes it."""
    if isinstance(result, Valuation):
        return len(result.positions) <= _MOST_ROWS_ON_THE_LOOP
    return isinstance(result, Answer) and len(result) + len(result.unknown) <= _MOST_ROWS_ON_THE_LOOP


async def _checked(
    call: Callable[..., Result], check: LastCheck, stamp_of: Callable[[Result], Stamp] = attrgetter("stamp")
) -> Result:
    check.awaits_turn = False
    has_failed = False
    while not check.passes(stamp_of(result := await _in_order(call, check.time_left, has_failed))):
        if _is_small(result) and (has_failed or not check.time_left > 0):
            # The way from a thread to this loop takes too long, so the loop takes what is in hand by itself.
            with contextlib.suppress(Unavailable):
                return call(timeout=0, on_progress=None)
        has_failed = True
    return result


def _reusable(names: Any) -> Any:
    """A call may be made again, and an iterator would then be empty."""
    if isinstance(names, Mapping):
        return {name: _reusable(each) for name, each in names.items()}
    is_many = isinstance(names, Iterable) and not isinstance(names, (str, bytes, Enum))
    return list(names) if is_many else names


def _repeatable(call: Callable[..., Result], *arguments: Any, **options: Any) -> Callable[..., Result]:
    return functools.partial(call, *map(_reusable, arguments), **_reusable(options))


class _Pieces(AsyncIterator[Answer]):
    """It is no generator, so after a timeout or a cancellation it goes on from the same piece."""

    def __init__(self, begin: Callable[[], terminal._Pieces]) -> None:
        self._begin: Optional[Callable[[], terminal._Pieces]] = begin
        self._blocking: Optional[terminal._Pieces] = None

    async def __anext__(self) -> Answer:
        if self._begin is None:
            raise StopAsyncIteration
        if self._blocking is None:
            begun = await _on_thread(self._begin)
            self._blocking = self._blocking or begun  # Another task may have begun it meanwhile.
        pieces = self._blocking
        check = LastCheck(pieces._departures, pieces._timeout, pinned=True)
        while True:
            place = pieces._place
            piece, after = await _cancellable(
                lambda cancel: place.piece(Wait(check.time_left, cancel, pieces._on_progress))
            )
            if piece is None:
                await self.aclose()
                raise StopAsyncIteration
            if place is pieces._place and check.passes(piece.stamp):
                pieces._place = after
                return piece

    async def aclose(self) -> None:
        self._begin = self._blocking = None


class _Reader:
    blocking: Union[terminal.Terminal, terminal.Snapshot]

    async def read(
        self, keys: Keys, fields: Optional[Names] = None, *, timeout: Optional[float] = None, **options: Any
    ) -> Answer:
        call = _repeatable(self.blocking.read, keys, fields, **options)
        return await _checked(call, self.blocking._check(timeout))

    async def scan(
        self,
        prefix: str = "",
        fields: Optional[Names] = None,
        *,
        timeout: Optional[float] = None,
        **options: Any,
    ) -> Answer:
        call = _repeatable(self.blocking.scan, prefix, fields, **options)
        return await _checked(call, self.blocking._check(timeout))

    def scan_all(self, prefix: str = "", fields: Optional[Names] = None, **options: Any) -> _Pieces:
        return _Pieces(_repeatable(self.blocking.scan_all, prefix, fields, **options))


class Snapshot(_Reader):
    def __init__(self, blocking: terminal.Snapshot) -> None:
        self.blocking = blocking


class Watch:
    def __init__(self, blocking: terminal.Watch) -> None:
        self.blocking = blocking
        self._closed = False
        self._taking = threading.Lock()
        self._unfinished: Optional[object] = None

    async def read(self, *, timeout: float = terminal.DEFAULT_TIMEOUT, **options: Any) -> Answer:
        return await _checked(
            functools.partial(self.blocking.read, **options), LastCheck(self.blocking._departures, timeout)
        )

    async def next(self, *, timeout: float = terminal.DEFAULT_TIMEOUT) -> Optional[Update]:
        """For one task at a time. After a call that was cancelled, the next update is whole."""
        check = LastCheck(self.blocking._departures, timeout)
        check.awaits_turn = False
        was_overtaken = False
        while (update := await self._next_on_thread(check.time_left, was_overtaken)) is not None:
            update = check.update(update, self.blocking.start_over)
            if update is not None or (was_overtaken and not check.time_left > 0):
                break
            was_overtaken = True
        return update

    async def _next_on_thread(self, timeout: float, insists: bool) -> Optional[Update]:
        may_have_lost_one = self._unfinished is not None
        self._unfinished = this_call = object()

        def take(**waiting: Any) -> Optional[Update]:
            with self._taking:  # A cancelled call may still take an update, which nobody gets.
                if self._unfinished is not this_call:
                    return None
                if may_have_lost_one:
                    self.blocking.start_over()
                return self.blocking.next(**waiting)

        update = await _in_order(take, timeout, insists)
        self._unfinished = None
        return update

    def close(self) -> None:
        self._closed = True
        self.blocking.close()

    async def __aiter__(self) -> AsyncIterator[Update]:
        """Each update, until the watch is closed."""
        try:
            while (update := await self.next(timeout=math.inf)) is not None:
                yield update
        except Cancelled:
            if not self._closed:
                raise

    def __enter__(self) -> Watch:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()


class Tape:
    def __init__(self, blocking: tape.Tape) -> None:
        self.blocking = blocking

    async def next(self, *, timeout: float = terminal.DEFAULT_TIMEOUT) -> Optional[TapeUpdate]:
        """For one task at a time. What a cancelled call would have given comes again."""
        check = LastCheck(self.blocking._departures, timeout)
        check.awaits_turn = False
        was_overtaken = False
        while (update := await _in_order(self.blocking._take, check.time_left, was_overtaken)) is not None:
            update = self.blocking._checked(update, check)
            if update is not None or (was_overtaken and not check.time_left > 0):
                break
            was_overtaken = True
        return self.blocking._given(update)

    def close(self) -> None:
        self.blocking.close()

    async def __aiter__(self) -> AsyncIterator[TapeUpdate]:
        """Each update, until it is closed."""
        try:
            while (update := await self.next(timeout=math.inf)) is not None:
                yield update
        except Cancelled:
            if self.blocking._native is not None:
                raise

    def __enter__(self) -> Tape:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()


class Portfolio:
    def __init__(self, blocking: terminal.Portfolio) -> None:
        self.blocking = blocking

    async def value(self, *, timeout: float = terminal.DEFAULT_TIMEOUT, **options: Any) -> Valuation:
        check = LastCheck(self.blocking._departures, timeout, self.blocking._pinned)
        return await _checked(functools.partial(self.blocking.value, **options), check)


class Terminal(_Reader):
    blocking: terminal.Terminal

    def __init__(self, terminal_file: terminal.Path, **options: Any) -> None:
        self.blocking = terminal.Terminal(terminal_file, **options)

    async def resolve(self, keys: Names, **options: Any) -> list[Handle]:
        return await _cancellable(self.blocking.resolve, keys, **options)

    async def watch(self, keys: Keys = (), fields: Optional[Names] = None, **options: Any) -> Watch:
        return Watch(await _on_thread(self.blocking.watch, keys, fields, **options))

    async def tape(self, name: str, fields: Optional[Names] = None, **options: Any) -> Tape:
        return Tape(self.blocking.tape(name, fields, **options))

    async def pin(self, at: Union[None, int, datetime] = None) -> Snapshot:
        return Snapshot(await _on_thread(self.blocking.pin, at))

    async def with_snapshot(
        self, function: Callable[[Snapshot], Coroutine[Any, Any, Result]], **options: Any
    ) -> Result:
        loop = asyncio.get_running_loop()
        over: asyncio.Future[None] = loop.create_future()

        async def attempt(snapshot: terminal.Snapshot) -> Result:
            task = asyncio.create_task(function(Snapshot(snapshot)))
            over.add_done_callback(lambda _: task.cancel())
            return await task

        def run(snapshot: terminal.Snapshot) -> Result:
            return asyncio.run_coroutine_threadsafe(attempt(snapshot), loop).result()

        try:
            return await _cancellable(
                lambda cancel: self.blocking.with_snapshot(run, cancel=cancel, **options)
            )
        finally:
            over.cancel()

    async def transact(
        self,
        function: Callable[[terminal.Transaction], Result],
        *,
        timeout: float = terminal.DEFAULT_TIMEOUT,
        **options: Any,
    ) -> tuple[Result, Stamp]:
        """The function only computes, so it is no coroutine. It runs on the call's thread."""

        def call(**waiting: Any) -> tuple[Result, Stamp]:
            return self.blocking.transact(function, **waiting, **options)

        return await _checked(call, self.blocking._check(timeout), lambda outcome: outcome[1])

    async def portfolio(self, holdings: Union[None, str, bytes], **options: Any) -> Portfolio:
        return Portfolio(await _on_thread(self.blocking.portfolio, holdings, **options))

    async def fields(self, **options: Any) -> list[Field]:
        return await _cancellable(self.blocking.fields, **options)

    async def status(self) -> Status:
        return await _on_thread(self.blocking.status)

    async def close(self) -> None:
        await _on_thread(self.blocking.close)

    async def __aenter__(self) -> Terminal:
        return self

    async def __aexit__(self, *failure: object) -> None:
        await self.close()
