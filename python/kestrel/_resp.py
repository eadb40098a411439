"""The part of RESP 2 that a publisher needs. Client libraries resend by themselves and drop errors' codes."""

from __future__ import annotations

import asyncio
from typing import Union


class ErrorReply(str):
    @property
    def code(self) -> str:
        return self.partition(" ")[0]


Reply = Union[None, int, str, list["Reply"]]


def spell(*words: str) -> bytes:
    encoded = [word.encode() for word in words]
    return b"*%d\r\n%b" % (len(words), b"".join(b"$%d\r\n%b\r\n" % (len(word), word) for word in encoded))


async def read_reply(reader: asyncio.StreamReader) -> Reply:
    """Raises EOFError once the connection has closed."""
    line = (await reader.readuntil(b"\r\n"))[:-2].decode(errors="replace")
    kind, rest = line[:1], line[1:]
    if kind == "+":
        return rest
    if kind == "-":
        return ErrorReply(rest)
    if kind == ":":
        return int(rest)
    if kind == "$":
        return None if rest == "-1" else (await reader.readexactly(int(rest) + 2))[:-2].decode()
    if kind == "*":
        return [await read_reply(reader) for _ in range(int(rest))]
    raise ConnectionError("the server does not speak RESP")
