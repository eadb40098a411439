"""An event loop for a thread that may outlive the main one."""

from __future__ import annotations

import asyncio
import socket
import threading
from concurrent.futures import Future
from typing import Any


class LastingLoop(asyncio.SelectorEventLoop):
    async def getaddrinfo(self, *address: Any, **options: Any) -> Any:
        """The usual loop does this in a pool of threads, which Python shuts when the main thread ends."""
        found: Future[Any] = Future()
        found.set_running_or_notify_cancel()

        def look_up() -> None:
            try:
                found.set_result(socket.getaddrinfo(*address, **options))
            except Exception as error:
                found.set_exception(error)

        threading.Thread(target=look_up, name="kestrel-lookup", daemon=True).start()
        return await asyncio.wrap_future(found)
