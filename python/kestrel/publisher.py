"""Publishes batches once each and in order, through whichever of a feed's servers works."""

from __future__ import annotations

import asyncio
import contextlib
import ipaddress
import itertools
import json
import logging
import math
import numbers
import os
import ssl
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from enum import Enum
from queue import SimpleQueue
from typing import NamedTuple, Optional, Union
from urllib.parse import urlsplit

from kestrel._loop import LastingLoop
from kestrel._resp import ErrorReply, Reply, read_reply, spell
from kestrel._sockets import reset_at_end
from kestrel.terminal import DEFAULT_TIMEOUT, Names, Path, _listed
from kestrel.values import Error, Refused

Published = Union[None, int, float, Decimal, str, bytes, datetime]
Records = Mapping[str, Mapping[str, Published]]
Entries = Mapping[str, Iterable[Mapping[str, Published]]]

_MOST_UNANSWERED = 4096
_USUAL_TAPE_LENGTH = 100_000
_REPLY_TIMEOUT = 5.0
"""Short, to leave a paused server soon. Leaving a slow one costs only a repeat."""
_PING_LIFETIME = 1.0
"""A sign of life that could not be sent for longer says nothing of the present."""
_SHORTEST_PAUSE, _LONGEST_PAUSE = 0.05, 1.0
_NO_VALUES = {"nan", "inf", "-inf", "NaN", "-NaN", "sNaN", "Infinity", "-Infinity", "NaT"}
"""How numbers and times that are none get spelled. A text field would store these."""
_KEPT_TEXTS = ", with the present text of "
"""In the refusal of a record that is too long, the fields that the batch leaves alone follow these words."""

_log = logging.getLogger(__name__)


class _Place(NamedTuple):
    version: int
    position: int
    """Among the batches of that version."""


class Receipt(_Place):
    ids: tuple[str, ...] = ()
    """Of the entries that it appended, in order."""


class PublisherStopped(Error):
    """Unanswered batches may or may not have been applied. Make a new publisher, and send current values."""


@dataclass
class _Batch:
    commands: list[bytes]
    outcome: Future[Optional[Receipt]] = field(default_factory=Future)
    awaited: bool = False
    """Its caller learns of a refusal, so `flush` need not tell of it."""
    refusal: str = ""
    """Once it has one, an empty batch goes under its number, so that no earlier try of it can commit."""
    hex_fields: set[str] = field(default_factory=set)
    """Those given `bytes`. A field of another type would take the hex for its value."""
    changes: dict[str, list[str]] = field(default_factory=dict)
    """The fields that it sets, by key. An empty name stands for a delete, or for any that it clears."""
    appends: int = 0
    """They are its last commands."""
    expires: float = math.inf
    """From then on it is sent without its commands."""
    heard: float = 0
    answered: bool = False
    """Its callbacks have run too."""

    def refuse(self, reason: str) -> None:
        self.refusal, self.commands, self.hex_fields, self.changes = str(reason), [], set(), {}

    def receipt(self, place: list[Reply], replies: list[Reply]) -> Receipt:
        receipt = Receipt._make(place)
        if self.appends:
            receipt.ids = tuple(map(str, replies[-self.appends :]))
        return receipt

    def stays_too_long(self, reply: Reply, earlier: Mapping[str, set[str]]) -> bool:
        """Whether it is refused for a record's length, which no `earlier` change can have shortened."""
        if not isinstance(reply, ErrorReply) or _KEPT_TEXTS not in reply:
            return False
        kept = reply.partition(_KEPT_TEXTS)[2]
        return not any(
            not name or f"'{name}'" in kept for key in self.changes for name in earlier.get(key, ())
        )

    async def read_replies(self, reader: asyncio.StreamReader) -> Reply:
        """Waits for as long as they keep coming, since a large batch may be slow to upload."""
        self.heard = time.monotonic()
        reading = asyncio.ensure_future(self._read_replies(reader))
        try:
            while not reading.done():
                if (left := self.heard + _REPLY_TIMEOUT - time.monotonic()) <= 0:
                    raise asyncio.TimeoutError
                await asyncio.wait([reading], timeout=left)
            return reading.result()
        finally:
            reading.cancel()

    async def _read_replies(self, reader: asyncio.StreamReader) -> Reply:
        """Gives the reply to EXEC, or the error of the command that spoilt the batch."""
        errors = []
        for _ in range(len(self.commands) + 2):  # MULTI and KESTREL.BATCH come first.
            if isinstance(queued := await read_reply(reader), ErrorReply):
                if queued.startswith("ERR Protocol error"):  # The server closes the connection.
                    return queued
                errors.append(queued)
            self.heard = time.monotonic()
        reply = await read_reply(reader)
        if not isinstance(reply, ErrorReply):
            return reply
        if reply.code == "EXECABORT":
            return _BadCommand(errors[0])
        return _BadCommand(reply) if reply.endswith("may not list one") else reply


class _Denied(ConnectionError):
    """A server has refused the login."""


class _BadCommand(ErrorReply):
    """The error of a command that spoilt its batch. The batches before it have no part in that."""


def _spelled(value: Published) -> str:
    if value is None:
        return ""
    if isinstance(value, bytes):
        return value.hex()
    if isinstance(value, datetime):
        return value.isoformat()
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, (str, numbers.Real)) and not isinstance(value, bool):
        return str(value)
    raise TypeError(f"cannot publish {value!r}")


def _batch_of(
    records: Optional[Records], delete: Names, add: Optional[Records], append: Optional[Entries], keep: int
) -> _Batch:
    batch, refusal = _Batch([]), ""

    def words_of(key: str, fields: Mapping[str, Published]) -> list[str]:
        nonlocal refusal
        words = []
        for name, value in fields.items():
            if isinstance(value, Enum):  # Its `str` is its name.
                value = value.value
            words += [name, _spelled(value)]
            if isinstance(value, bytes) and value:
                batch.hex_fields.add(name)
            elif not isinstance(value, str) and words[-1] in _NO_VALUES:
                refusal = f"field {name!r} of {key!r} is {words[-1]}, which is no value. None clears a field"
        return words

    for key, fields in (records or {}).items():
        words = words_of(key, fields)
        batch.commands.append(spell("HSET", key, *words))
        batch.changes[key] = [""] if "" in words else words[::2]
    for key in _listed(delete):
        batch.commands.append(spell("DEL", key))
        batch.changes[key] = [""]
    for key, fields in (add or {}).items():
        words = words_of(key, fields)
        batch.commands += [spell("HINCRBYFLOAT", key, *pair) for pair in zip(words[::2], words[1::2])]
    for tape, entries in (append or {}).items():
        if isinstance(entries, Mapping):
            raise TypeError(f"wanted a list of entries for {tape!r}")
        for fields in entries:
            batch.commands.append(spell("XADD", tape, "MAXLEN", str(keep), "*", *words_of(tape, fields)))
            batch.appends += 1
    if refusal:
        batch.refuse(refusal)
    return batch


def _is_loopback(host: str) -> bool:
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"


def _address(server: str, secure: bool) -> tuple[str, int]:
    parts = urlsplit(f"//{server}")
    if not parts.hostname or not parts.port:
        raise Refused(f"a server is written as HOST:PORT, not {server!r}")
    if not secure and not _is_loopback(parts.hostname):
        raise Refused(f"{parts.hostname} is not on loopback, so it needs TLS: give `authority`")
    return parts.hostname, parts.port


async def _ask(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, request: bytes) -> Reply:
    writer.write(request)
    if not isinstance(reply := await read_reply(reader), ErrorReply):
        return reply
    is_denial = reply.code in ("WRONGPASS", "NOAUTH", "NOPERM")
    raise _Denied(reply) if is_denial else ConnectionError(reply)


class Publisher:
    """One run of numbered batches. It may be used from many threads, and works on a thread of its own."""

    def __init__(
        self,
        servers: Iterable[str],
        *,
        name: str = "default",
        credential: str = "",
        authority: Optional[Path] = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> None:
        """Returns once the run is open. `timeout` is how long every server may fail before it stops."""
        self._servers = [_address(server, authority is not None) for server in _listed(servers)]
        if not self._servers:
            raise Refused("a publisher needs at least one server")
        self._tls = None if authority is None else ssl.create_default_context(cafile=authority)
        self._login = spell("AUTH", name, credential.strip()) if credential else b""
        self._timeout = timeout
        self._process = os.getpid()

        # Callers share this group through single atomic steps. A signal's handler can run between any two,
        # and would wait for ever for a lock that its own thread held.
        self._waiters: deque[SimpleQueue[None]] = deque()
        self._run = ""
        self._closing = False
        self._stopped: Optional[Error] = None
        self._untold: deque[Refused] = deque()
        self._unnumbered: deque[_Batch] = deque()
        self._unanswered: dict[int, _Batch] = {}

        self._writer: Optional[asyncio.StreamWriter] = None
        self._answered = 0
        self._sent = 0
        self._wake: Optional[asyncio.Future[None]] = None
        self._failing_since: Optional[float] = None
        self._denials: dict[str, str] = {}  # By server.
        self._hex_fields: set[str] = set()  # No field changes its type within a run.
        self._loop = LastingLoop()
        self._task = self._loop.create_task(self._work())
        self._thread = threading.Thread(target=self._run_loop, name="kestrel-publisher", daemon=True)
        try:
            self._thread.start()
            self._wait_until(lambda: bool(self._run))
        except BaseException:
            self._halt()
            raise

    def publish(
        self,
        records: Optional[Records] = None,
        delete: Names = (),
        *,
        add: Optional[Records] = None,
        append: Optional[Entries] = None,
        keep: int = _USUAL_TAPE_LENGTH,
    ) -> Optional[Receipt]:
        """Sets the records' fields and then delists keys, as one batch, and waits until that is saved.

        The batch then adds the numbers in `add` to fields, and appends entries to tapes, each of which
        keeps its last `keep`. None clears a field.
        The result is None if the batch is saved and its receipt was lost.
        """
        return self._commit(_batch_of(records, delete, add, append, keep))

    def send(
        self,
        records: Optional[Records] = None,
        delete: Names = (),
        *,
        add: Optional[Records] = None,
        append: Optional[Entries] = None,
        keep: int = _USUAL_TAPE_LENGTH,
    ) -> Future[Optional[Receipt]]:
        """The same without waiting, unless too many batches are unanswered. A refused one stops no other."""
        batch = _batch_of(records, delete, add, append, keep)
        self._add(batch)
        return batch.outcome

    def alive(self) -> None:
        """A sign of life, for while the source works and has nothing new. It does not wait."""
        self._add(_Batch([spell("PING", "ALIVE")], expires=time.monotonic() + _PING_LIFETIME))

    def close_session(self, until: datetime) -> None:
        """The market is closed, so silence raises no alarm before that time, which must have a zone."""
        self._commit(_Batch([spell("KESTREL.SESSION", "CLOSED", _spelled(until))]))

    def open_session(self) -> None:
        """For a market that reopens early."""
        self._commit(_Batch([spell("KESTREL.SESSION", "OPEN")]))

    def flush(self) -> None:
        """Waits for every batch so far. Raises the first refusal of one sent since the last flush."""
        self._check_may_wait()
        last = [*self._unnumbered.copy()][-1:] or [*self._unanswered.copy().values()][-1:]
        self._call_soon(self._transmit)  # Ctrl-C may have come just after a batch was added.
        self._wait_until(lambda: all(batch.answered for batch in last))
        with contextlib.suppress(IndexError):
            raise self._untold.popleft()

    def close(self) -> None:
        """Flushes first, along with what callbacks send meanwhile. Other threads can send no more."""
        self._check_may_wait()
        try:
            self._closing = True
            self._call_soon(self._transmit)
            self._wait_until(self._is_idle)
            self.flush()
        finally:
            self._halt()

    def __enter__(self) -> Publisher:
        return self

    def __exit__(self, kind: object, error: Optional[BaseException], traceback: object) -> None:
        is_own_stop = isinstance(error, PublisherStopped) and (self._stopped or os.getpid() != self._process)
        if is_own_stop or isinstance(error, KeyboardInterrupt):
            self._halt()
        else:
            self.close()

    def _check_running(self) -> None:
        if self._stopped:
            raise type(self._stopped)(*self._stopped.args)

    def _check_process(self) -> None:
        if os.getpid() != self._process:
            raise PublisherStopped("a forked child lacks the publisher's thread, so it must make its own")

    def _check_may_wait(self) -> None:
        self._check_process()
        if threading.current_thread() is self._thread:
            raise RuntimeError("a future's callback runs on the publisher's thread, so it may only `send`")

    def _wait_until(self, is_ready: Callable[[], bool]) -> None:
        """Raises if the publisher stops first."""
        while not is_ready():
            woken: SimpleQueue[None] = SimpleQueue()
            self._waiters.append(woken)
            stopped = self._stopped
            if is_ready():
                return
            if stopped:
                self._check_running()
            woken.get()

    def _is_idle(self) -> bool:
        """A batch is numbered before it leaves the queue, and a callback sends before its batch goes."""
        answered = self._answered
        return not (self._unnumbered or self._unanswered) and answered == self._answered

    def _call_soon(self, action: Callable[[], None]) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            self._loop.call_soon_threadsafe(action)

    def _add(self, batch: _Batch) -> None:
        self._check_process()
        batch.outcome.set_running_or_notify_cancel()  # A number cannot be taken back.
        from_callback = threading.current_thread() is self._thread

        def check_open() -> None:
            self._check_running()
            if self._closing and not from_callback:
                raise PublisherStopped("the publisher is closed")

        if not from_callback:
            self._wait_until(lambda: len(self._unnumbered) + len(self._unanswered) < _MOST_UNANSWERED)
        check_open()
        self._unnumbered.append(batch)
        self._call_soon(self._transmit)
        check_open()  # A stop or a close that began meanwhile may have missed the batch.

    def _commit(self, batch: _Batch) -> Optional[Receipt]:
        self._check_may_wait()
        batch.awaited = True
        self._add(batch)
        self._wait_until(lambda: batch.answered)
        return batch.outcome.result()

    def _halt(self) -> None:
        self._call_soon(self._cancel)
        if self._thread.is_alive():
            self._thread.join()

    # The rest runs on the publisher's own thread.

    def _cancel(self) -> None:
        """Before Python 3.12, `wait_for` swallows a cancellation that comes with its result."""
        if self._task.cancel():
            self._loop.call_later(_SHORTEST_PAUSE, self._cancel)

    def _wake_waiters(self) -> None:
        for _ in range(len(self._waiters)):
            self._waiters.popleft().put(None)

    def _run_loop(self) -> None:
        reason: Error = PublisherStopped("the publisher is closed")
        try:
            self._loop.run_until_complete(self._task)
        except asyncio.CancelledError:
            pass
        except BaseException as error:  # A callback may raise SystemExit.
            reason = error if isinstance(error, Error) else PublisherStopped(repr(error))
        self._stopped = reason
        self._wake_waiters()
        for batch in [*self._unanswered.values(), *self._unnumbered.copy()]:
            # One has its outcome if its callback exited, and other callbacks may exit too.
            with contextlib.suppress(BaseException):
                batch.outcome.set_exception(reason)
        self._loop.run_until_complete(asyncio.sleep(0))  # The connection closes.
        self._loop.close()

    async def _work(self) -> None:
        for host, port in itertools.cycle(self._servers):
            try:
                await self._converse(host, port)
            except ssl.SSLCertVerificationError as error:
                await self._pause_after(f"{host}:{port}", error, is_denial=True)
            except (OSError, EOFError, asyncio.TimeoutError) as error:
                said = "no reply" if isinstance(error, (EOFError, asyncio.TimeoutError)) else error
                await self._pause_after(f"{host}:{port}", said, isinstance(error, _Denied))

    async def _pause_after(self, server: str, said: object, is_denial: bool) -> None:
        """One server may deny a login only because it is behind, so it takes all of them."""
        trouble = f"{server}: {said}"
        self._denials.pop(server, None)
        if is_denial:
            self._denials[server] = trouble
        if len(self._denials) == len(set(self._servers)):
            raise PublisherStopped(trouble) if self._run else Refused(trouble)
        if self._failing_since is None:
            self._failing_since = time.monotonic()
            _log.info("trying the next server after %s", trouble)
        failing = time.monotonic() - self._failing_since
        if failing >= self._timeout:
            troubles = ", after ".join(({server: trouble} | self._denials).values())
            raise PublisherStopped(f"no server has worked for {failing:.0f} s. The last was {troubles}")
        await asyncio.sleep(min(max(failing / 2, _SHORTEST_PAUSE), _LONGEST_PAUSE))

    async def _converse(self, host: str, port: int) -> None:
        """Sends every unanswered batch, in order, until the connection fails."""
        connecting = asyncio.open_connection(host, port, ssl=self._tls)
        reader, writer = await asyncio.wait_for(connecting, _REPLY_TIMEOUT)
        with reset_at_end(writer):
            await asyncio.wait_for(self._greet(reader, writer), _REPLY_TIMEOUT)
            while True:
                self._writer, self._sent = writer, self._answered
                try:
                    self._transmit()
                    await self._settle_until_refusal(reader, writer)
                finally:
                    self._writer = None
                await self._pass_over_replies(reader)

    async def _settle_until_refusal(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while True:
            while self._sent == self._answered:
                if self._next_needs_schema():
                    await self._check_next(reader, writer)
                    continue
                self._failing_since, self._denials = None, {}
                self._wake = self._loop.create_future()
                await self._wake
            batch = self._unanswered[self._answered + 1]
            if not self._settle(batch, await batch.read_replies(reader)):
                return
            self._failing_since, self._denials = None, {}

    async def _pass_over_replies(self, reader: asyncio.StreamReader) -> None:
        """The batches behind a refused one follow a hole. Noting the bad ones saves a round for each."""
        earlier: defaultdict[str, set[str]] = defaultdict(set)
        for number in range(self._answered + 2, self._sent + 1):
            batch = self._unanswered[number]
            reply = await batch.read_replies(reader)
            if isinstance(reply, _BadCommand) or batch.stays_too_long(reply, earlier):
                batch.refuse(str(reply))
            for key, names in batch.changes.items():
                earlier[key].update(names)

    def _last_number(self) -> int:
        return self._answered + len(self._unanswered)

    def _next_needs_schema(self) -> bool:
        batch = self._unanswered.get(self._sent + 1)
        return batch is not None and not batch.hex_fields <= self._hex_fields

    async def _check_next(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        schema = await asyncio.wait_for(_ask(reader, writer, spell("KESTREL.SCHEMA")), _REPLY_TIMEOUT)
        fields = json.loads(str(schema))["fields"]
        self._hex_fields = {each["name"] for each in fields if each["type"] == "bytes"}
        batch = self._unanswered[self._sent + 1]
        if others := batch.hex_fields - self._hex_fields:
            batch.refuse(f"the feed has no field {min(others)!r} of type bytes, so decode its value first")
        self._transmit()

    async def _greet(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self._login:
            await _ask(reader, writer, self._login)
        if not self._run:
            self._run = str(await _ask(reader, writer, spell("KESTREL.OPEN")))
            self._wake_waiters()

    def _transmit(self) -> None:
        for _ in range(len(self._unnumbered)):
            self._unanswered[self._last_number() + 1] = self._unnumbered[0]
            self._unnumbered.popleft()
        if self._writer is None:
            return
        requests = []
        for _ in range(self._sent, self._last_number()):
            if self._next_needs_schema():
                break
            self._sent += 1
            batch = self._unanswered[self._sent]
            if batch.expires < time.monotonic():
                batch.commands = []
            number = spell("KESTREL.BATCH", self._run, str(self._sent))
            requests += [b"MULTI\r\n", number, *batch.commands, b"EXEC\r\n"]
        if not self._writer.is_closing():  # If it is, reading the reply fails.
            self._writer.write(b"".join(requests))
        if self._wake and not self._wake.done():
            self._wake.set_result(None)

    def _settle(self, batch: _Batch, reply: Reply) -> bool:
        """Takes the oldest batch's reply. Gives False if an empty batch must now be sent in its place."""
        if isinstance(reply, list) and isinstance(place := reply[0], list):
            self._answer(batch, Refused(batch.refusal) if batch.refusal else batch.receipt(place, reply))
        elif not isinstance(reply, ErrorReply) or reply.code in ("TRYAGAIN", "REFUSED"):
            raise ConnectionError(reply)
        elif reply.code == ("CONFLICT" if batch.refusal else "COMMITTED"):
            self._answer(batch, None)  # An earlier try has committed.
        elif reply.code == "NORUN":
            raise PublisherStopped("the feed has been restored, or has forgotten this publisher's run")
        elif batch.refusal or reply.code == "CONFLICT":
            raise PublisherStopped(reply)
        else:
            batch.refuse(reply)
            return False
        return True

    def _answer(self, batch: _Batch, result: Union[None, Receipt, Refused]) -> None:
        untold = result if isinstance(result, Refused) and not batch.awaited else None
        if untold:
            _log.warning("a batch was refused: %s", result)
        if isinstance(result, Refused):
            batch.outcome.set_exception(result)
        else:
            batch.outcome.set_result(result)
        if untold and not self._untold:
            self._untold.append(untold)
        batch.answered = True
        self._answered += 1
        del self._unanswered[self._answered]
        self._wake_waiters()
