"""Publishes batches once each and in order, through whichever of a feed's servers works."""

from __future__ import annotations

import asyncio
import contextlib
import ipaddress
import itertools
import logging
import numbers
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from enum import Enum
from queue import SimpleQueue
from typing import NamedTuple, Optional, Union
from urllib.parse import urlsplit

from kestrel._resp import ErrorReply, Reply, read_reply, spell
from kestrel.terminal import DEFAULT_TIMEOUT, Names, Path, _listed
from kestrel.values import Error, Refused

Published = Union[None, int, float, Decimal, str, bytes, datetime]
Records = Mapping[str, Mapping[str, Published]]

_MOST_UNANSWERED = 4096
_REPLY_TIMEOUT = 5.0
"""Short, to leave a paused server soon. Leaving a slow one costs only a repeat."""
_SHORTEST_PAUSE, _LONGEST_PAUSE = 0.05, 1.0

_log = logging.getLogger(__name__)


class Receipt(NamedTuple):
    version: int
    position: int
    """Among the batches of that version."""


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

    def refuse(self, reason: str) -> None:
        self.refusal, self.commands = str(reason), []

    async def read_replies(self, reader: asyncio.StreamReader) -> Reply:
        return await asyncio.wait_for(_read_batch_replies(reader, len(self.commands)), _REPLY_TIMEOUT)


class _BadCommand(ErrorReply):
    """The error of a command that spoilt its batch. The batches before it have no part in that."""


def _spelled(value: Published) -> str:
    if isinstance(value, Enum):  # Its `str` is its name.
        return _spelled(value.value)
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


def _commands(records: Optional[Records], delete: Names) -> list[bytes]:
    return [
        spell("HSET", key, *(word for name, value in fields.items() for word in (name, _spelled(value))))
        for key, fields in (records or {}).items()
    ] + [spell("DEL", key) for key in _listed(delete)]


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


async def _read_batch_replies(reader: asyncio.StreamReader, commands: int) -> Reply:
    """Gives the reply to EXEC, or the error of the command that spoilt the batch."""
    errors = []
    for _ in range(commands + 2):  # MULTI and KESTREL.BATCH come first.
        if isinstance(queued := await read_reply(reader), ErrorReply):
            if queued.startswith("ERR Protocol error"):  # The server closes the connection.
                return queued
            errors.append(queued)
    reply = await read_reply(reader)
    return _BadCommand(errors[0]) if isinstance(reply, ErrorReply) and reply.code == "EXECABORT" else reply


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

        # Ctrl-C can leave a Condition locked, and the publisher's thread would then wait for ever.
        self._lock = threading.Lock()  # It guards this group, to which callers only add batches and waiters.
        self._waiters: list[SimpleQueue[None]] = []
        self._run = ""
        self._stopped: Optional[Error] = None
        self._untold: Optional[Refused] = None
        self._answered = 0
        self._unanswered: dict[int, _Batch] = {}

        self._writer: Optional[asyncio.StreamWriter] = None
        self._sent = 0
        self._wake: Optional[asyncio.Future[None]] = None
        self._failing_since: Optional[float] = None
        self._denials = 0
        self._loop = asyncio.new_event_loop()
        self._task = self._loop.create_task(self._work())
        self._thread = threading.Thread(target=self._run_loop, name="kestrel-publisher", daemon=True)
        try:
            self._thread.start()
            self._wait_until(lambda: bool(self._run))
        except BaseException:
            self._halt()
            raise

    def publish(self, records: Optional[Records] = None, delete: Names = ()) -> Optional[Receipt]:
        """Sets the records' fields and then delists keys, as one batch, and waits until that is saved.

        None clears a field. The result is None if the batch is saved and its receipt was lost.
        """
        return self._commit(_commands(records, delete))

    def send(self, records: Optional[Records] = None, delete: Names = ()) -> Future[Optional[Receipt]]:
        """The same without waiting, unless too many batches are unanswered. A refused one stops no other."""
        batch = _Batch(_commands(records, delete))
        self._add(batch)
        return batch.outcome

    def alive(self) -> None:
        """A sign of life, for while the source works and has nothing new. It does not wait."""
        self._add(_Batch([spell("PING", "ALIVE")]))

    def close_session(self, until: datetime) -> None:
        """The market is closed, so silence raises no alarm before that time, which must have a zone."""
        self._commit([spell("KESTREL.SESSION", "CLOSED", _spelled(until))])

    def open_session(self) -> None:
        """For a market that reopens early."""
        self._commit([spell("KESTREL.SESSION", "OPEN")])

    def flush(self) -> None:
        """Waits for every batch so far. Raises the first refusal of one sent since the last flush."""
        self._check_may_wait()
        last = self._last_number()
        self._wait_until(lambda: self._answered >= last)
        with self._lock:
            refusal, self._untold = self._untold, None
        if refusal:
            raise refusal

    def close(self) -> None:
        """Flushes first."""
        try:
            self.flush()
        finally:
            self._halt()

    def __enter__(self) -> Publisher:
        return self

    def __exit__(self, kind: object, error: Optional[BaseException], traceback: object) -> None:
        if isinstance(error, (KeyboardInterrupt, PublisherStopped)):
            self._halt()
        else:
            self.close()

    def _check_running(self) -> None:
        if self._stopped:
            raise type(self._stopped)(*self._stopped.args)

    def _check_may_wait(self) -> None:
        if threading.current_thread() is self._thread:
            raise RuntimeError("a future's callback runs on the publisher's thread, so it may only `send`")

    def _wait_until(self, is_ready: Callable[[], bool]) -> None:
        """Raises if the publisher stops first."""
        while True:
            with self._lock:
                if is_ready():
                    return
                self._check_running()
                woken: SimpleQueue[None] = SimpleQueue()
                self._waiters.append(woken)
            woken.get()

    def _last_number(self) -> int:
        with self._lock:
            return self._answered + len(self._unanswered)

    def _add(self, batch: _Batch) -> int:
        """Gives its number."""
        batch.outcome.set_running_or_notify_cancel()  # A number cannot be taken back.
        if threading.current_thread() is not self._thread:
            self._wait_until(lambda: len(self._unanswered) < _MOST_UNANSWERED)
        with self._lock:
            self._check_running()
            # This comes first, so that Ctrl-C leaves no batch that nothing will send.
            self._loop.call_soon_threadsafe(self._transmit)
            number = self._answered + len(self._unanswered) + 1
            self._unanswered[number] = batch
        return number

    def _commit(self, commands: list[bytes]) -> Optional[Receipt]:
        self._check_may_wait()
        batch = _Batch(commands, awaited=True)
        number = self._add(batch)
        self._wait_until(lambda: self._answered >= number)
        return batch.outcome.result()

    def _halt(self) -> None:
        with self._lock:
            if not self._stopped:
                self._loop.call_soon_threadsafe(self._cancel)
        if self._thread.is_alive():
            self._thread.join()

    # The rest runs on the publisher's own thread.

    def _cancel(self) -> None:
        """Before Python 3.12, `wait_for` swallows a cancellation that comes with its result."""
        if self._task.cancel():
            self._loop.call_later(_SHORTEST_PAUSE, self._cancel)

    def _wake_waiters(self) -> None:
        with self._lock:
            while self._waiters:
                self._waiters.pop().put(None)

    def _run_loop(self) -> None:
        reason: Error = PublisherStopped("the publisher is closed")
        try:
            self._loop.run_until_complete(self._task)
        except asyncio.CancelledError:
            pass
        except Exception as error:
            reason = error if isinstance(error, Error) else PublisherStopped(repr(error))
        with self._lock:
            self._stopped = reason
        self._wake_waiters()
        for batch in self._unanswered.values():
            batch.outcome.set_exception(reason)
        self._loop.run_until_complete(asyncio.sleep(0))  # The connection closes.
        self._loop.close()

    async def _work(self) -> None:
        for host, port in itertools.cycle(self._servers):
            try:
                await self._converse(host, port)
            except ssl.SSLCertVerificationError as error:
                await self._pause_after(f"{host}:{port}: {error}", is_denial=True)
            except (OSError, EOFError, asyncio.TimeoutError) as error:
                said = "no reply" if isinstance(error, (EOFError, asyncio.TimeoutError)) else error
                await self._pause_after(f"{host}:{port}: {said}", isinstance(error, PermissionError))

    async def _pause_after(self, trouble: str, is_denial: bool) -> None:
        """One server may deny a login only because it is behind, so there are as many tries as servers."""
        self._denials += is_denial
        if self._denials >= len(self._servers):
            raise PublisherStopped(trouble) if self._run else Refused(trouble)
        if self._failing_since is None:
            self._failing_since = time.monotonic()
            _log.info("trying the next server after %s", trouble)
        failing = time.monotonic() - self._failing_since
        if failing >= self._timeout:
            raise PublisherStopped(f"no server has worked for {failing:.0f} s. The last was {trouble}")
        await asyncio.sleep(min(max(failing / 2, _SHORTEST_PAUSE), _LONGEST_PAUSE))

    async def _converse(self, host: str, port: int) -> None:
        """Sends every unanswered batch, in order, until the connection fails."""
        connecting = asyncio.open_connection(host, port, ssl=self._tls)
        reader, writer = await asyncio.wait_for(connecting, _REPLY_TIMEOUT)
        try:
            await asyncio.wait_for(self._greet(reader, writer), _REPLY_TIMEOUT)
            while True:
                self._writer, self._sent = writer, self._answered
                self._transmit()
                await self._settle_until_refusal(reader)
                self._writer = None
                await self._pass_over_replies(reader)
        finally:
            self._writer = None
            writer.transport.abort()

    async def _settle_until_refusal(self, reader: asyncio.StreamReader) -> None:
        while True:
            while self._sent == self._answered:
                self._failing_since, self._denials = None, 0
                self._wake = self._loop.create_future()
                await self._wake
            batch = self._unanswered[self._answered + 1]
            if not self._settle(batch, await batch.read_replies(reader)):
                return
            self._failing_since, self._denials = None, 0

    async def _pass_over_replies(self, reader: asyncio.StreamReader) -> None:
        """The batches behind a refused one follow a hole. Noting the bad ones saves a round for each."""
        for number in range(self._answered + 2, self._sent + 1):
            batch = self._unanswered[number]
            if isinstance(reply := await batch.read_replies(reader), _BadCommand):
                batch.refuse(reply)

    async def _greet(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def ask(request: bytes) -> Reply:
            writer.write(request)
            if not isinstance(reply := await read_reply(reader), ErrorReply):
                return reply
            is_denial = reply.code in ("WRONGPASS", "NOAUTH", "NOPERM")
            raise PermissionError(reply) if is_denial else ConnectionError(reply)

        if self._login:
            await ask(self._login)
        if not self._run:
            self._run = str(await ask(spell("KESTREL.OPEN")))
            self._wake_waiters()

    def _transmit(self) -> None:
        if self._writer is None:
            return
        requests = []
        for _ in range(self._sent, self._last_number()):
            self._sent += 1
            number = spell("KESTREL.BATCH", self._run, str(self._sent))
            requests += [b"MULTI\r\n", number, *self._unanswered[self._sent].commands, b"EXEC\r\n"]
        if not self._writer.is_closing():  # If it is, reading the reply fails.
            self._writer.write(b"".join(requests))
        if self._wake and not self._wake.done():
            self._wake.set_result(None)

    def _settle(self, batch: _Batch, reply: Reply) -> bool:
        """Takes the oldest batch's reply. Gives False if an empty batch must now be sent in its place."""
        if isinstance(reply, list) and isinstance(place := reply[0], list):
            self._answer(batch, Refused(batch.refusal) if batch.refusal else Receipt._make(place))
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
        with self._lock:
            self._untold = self._untold or untold
            self._answered += 1
            del self._unanswered[self._answered]
        self._wake_waiters()
