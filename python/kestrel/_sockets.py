"""Ends a connection so that nothing more of it is sent.

After an ordinary close the kernel goes on sending for minutes, and an old batch could undo a newer one.
"""

from __future__ import annotations

import asyncio
import contextlib
import ctypes
import socket
import struct
from collections.abc import Iterator

_connect = ctypes.CDLL(None).connect
_NO_ADDRESS = struct.pack("H14x", socket.AF_UNSPEC)


@contextlib.contextmanager
def reset_at_end(writer: asyncio.StreamWriter) -> Iterator[None]:
    link = writer.get_extra_info("socket")
    if link is None:
        raise ConnectionResetError("the server has closed the connection")
    try:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # In case it is killed.
        yield
    finally:
        # Unlike a close, this works while a forked child still has the socket.
        _connect(link.fileno(), _NO_ADDRESS, len(_NO_ADDRESS))
        writer.transport.abort()
