"""Lets the lab's plain publisher reach servers that want TLS and a credential."""

import asyncio
import contextlib
import ssl
from pathlib import Path

CONNECT_TIMEOUT_S = 1


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    try:
        while data := await source.read(1 << 16):
            sink.write(data)
            await sink.drain()
    finally:
        sink.transport.abort()


async def open_front(host: str, port: int, authority: Path, name: str, credential: str) -> asyncio.Server:
    """Listens on a free loopback port. Each connection to it becomes a signed-in one to the server."""
    context = ssl.create_default_context(cafile=authority)
    tasks: set[asyncio.Task[None]] = set()

    async def serve(from_publisher: asyncio.StreamReader, to_publisher: asyncio.StreamWriter) -> None:
        with contextlib.closing(to_publisher), contextlib.suppress(OSError):
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                from_server, to_server = await asyncio.open_connection(host, port, ssl=context)
                to_server.write(f"AUTH {name} {credential}\r\n".encode())
                reply = await from_server.readline()
            if reply != b"+OK\r\n":
                print(f"{host}:{port} answered AUTH with {reply!r}", flush=True)
                return to_server.transport.abort()
            await asyncio.gather(_copy(from_publisher, to_server), _copy(from_server, to_publisher))

    def accept(from_publisher: asyncio.StreamReader, to_publisher: asyncio.StreamWriter) -> None:
        task = asyncio.create_task(serve(from_publisher, to_publisher))
        tasks.add(task)  # The event loop alone does not keep a task alive.
        task.add_done_callback(tasks.discard)

    return await asyncio.start_server(accept, "127.0.0.1", 0)
