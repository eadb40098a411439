"""Lets the lab's plain publisher reach servers that want TLS and a credential."""

import asyncio
import contextlib
import multiprocessing
import socket
import ssl
from collections.abc import Iterator
from pathlib import Path

CONNECT_TIMEOUT_S = 1
BUFFER_BYTES = 1 << 20


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    try:
        while data := await source.read(BUFFER_BYTES):
            sink.write(data)
            await sink.drain()
    finally:
        sink.transport.abort()


async def _serve(door: socket.socket, host: str, port: int, authority: Path, login: str) -> None:
    context = ssl.create_default_context(cafile=authority)
    tasks: set[asyncio.Task[None]] = set()

    async def serve(from_publisher: asyncio.StreamReader, to_publisher: asyncio.StreamWriter) -> None:
        with contextlib.closing(to_publisher), contextlib.suppress(OSError):
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                from_server, to_server = await asyncio.open_connection(host, port, ssl=context)
                to_server.write(f"AUTH {login}\r\n".encode())
                reply = await from_server.readline()
            if reply != b"+OK\r\n":
                print(f"{host}:{port} answered AUTH with {reply!r}", flush=True)
                return to_server.transport.abort()
            await asyncio.gather(_copy(from_publisher, to_server), _copy(from_server, to_publisher))

    def accept(from_publisher: asyncio.StreamReader, to_publisher: asyncio.StreamWriter) -> None:
        task = asyncio.create_task(serve(from_publisher, to_publisher))
        tasks.add(task)  # The event loop alone does not keep a task alive.
        task.add_done_callback(tasks.discard)

    await (await asyncio.start_server(accept, sock=door, limit=BUFFER_BYTES)).serve_forever()


@contextlib.contextmanager
def front(host: str, port: int, authority: Path, name: str, credential: str) -> Iterator[int]:
    """Gives a loopback port. A process of its own turns each connection to it into a signed-in one."""
    with socket.create_server(("127.0.0.1", 0)) as door:
        process = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(_serve(door, host, port, authority, f"{name} {credential}")),
            daemon=True,
        )
        process.start()
        try:
            yield door.getsockname()[1]
        finally:
            process.kill()
            process.join()
