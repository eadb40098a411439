"""A feed at several sites with its disks in memory, and a writer at each server that records its replies."""

import contextlib
import itertools
import select
import shutil
import socket
import tempfile
import threading
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path

import runs  # noqa: F401

from rig.feed import Feed, Server
from rig.network import become_root, enter_mount_namespace
from rig.programs import run, wait_until
from rig.sites import Sites, joined_sites


class WrittenFeed:
    """Each write lists a key of its own, so no later one can hide its loss."""

    def __init__(self, feed: Feed, writes_per_s: float) -> None:
        self.feed, self.servers = feed, feed.servers
        self.acknowledged: list[tuple[float, int]] = []
        self.ended = threading.Event()
        self._pause = 1 / writes_per_s
        self._numbers = itertools.count()

    def write_at(self, server: Server) -> None:
        def keep_writing() -> None:
            while server in self.servers and not self.ended.wait(0.1):
                with contextlib.suppress(OSError), socket.create_connection(
                    (server.host, server.port), 1
                ) as link:
                    self._write(link)

        threading.Thread(target=keep_writing, daemon=True).start()

    def _write(self, link: socket.socket) -> None:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        waiting: deque[int] = deque()
        rest, due = b"", time.monotonic()
        while not self.ended.is_set():
            if time.monotonic() >= due:
                due = time.monotonic() + self._pause
                waiting.append(next(self._numbers))
                link.sendall(b"HSET probe:%d volume 1\r\n" % waiting[-1])
            if not select.select([link], [], [], max(due - time.monotonic(), 0))[0]:
                continue
            if not (more := link.recv(65536)):
                return
            *replies, rest = (rest + more).split(b"\r\n")
            for reply in replies[: len(waiting)]:
                number = waiting.popleft()
                if reply.startswith(b":"):
                    self.acknowledged.append((time.monotonic(), number))

    def acknowledges_since(self, began: float) -> bool:
        return bool(self.acknowledged) and self.acknowledged[-1][0] > began

    def longest_gap(self, began: float) -> float:
        times = [began, *sorted(at for at, _ in self.acknowledged[:] if at > began), time.monotonic()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def lost_at(self, server: Server, first: int = 0) -> int:
        """How many acknowledged writes the server lacks, from that one on."""
        keys = [f"probe:{number}" for _, number in self.acknowledged[first:]]
        client = server.redis()
        return len(keys) - sum(int(client.exists(*keys[at : at + 500])) for at in range(0, len(keys), 500))


class SiteFeed(WrittenFeed):
    def __init__(self, sites: Sites, feed: Feed, writes_per_s: float) -> None:
        super().__init__(feed, writes_per_s)
        self.sites = sites
        self.newcomers: list[Server] = []
        self._ports = itertools.count(8000, 10)

    def site_of(self, server: Server) -> list[Server]:
        site = self.sites.site_of
        return [other for other in self.servers if site[other.host] == site[server.host]]

    def placing(self, action: str, old: Server) -> tuple[list[str], Path]:
        """The command that gives the server a new port on its host, and the bundle that it writes."""
        port = next(self._ports)
        bundle = self.feed.folder.with_name(str(port)) / old.name
        where = [f"--host={old.host}", f"--port={port}", f"--site={self.sites.site_of[old.host]}"]
        return [
            "server",
            action,
            old.name,
            *where,
            f"--config={next(server for server in self.servers if server is not old).config}",
            f"--out={bundle}",
        ], bundle

    def has_moved(self, new: Server) -> bool:
        """Keeps it running while its bundle holds a move. Until that is made, the old machine is needed."""
        if not (new.bundle / "move").exists():
            return True
        if not new.running():
            self.sites.start(new)
            self.newcomers.append(new)
        return False

    def succeed(self, old: Server, new: Server) -> None:
        wait_until(lambda: self.has_moved(new) and not old.running(), "the old process to end")
        for disk in (old.data, old.bundle / "copy"):
            shutil.rmtree(disk, ignore_errors=True)
        self.servers.remove(old)
        self.servers.append(new)
        self.write_at(self.servers[-1])

    def mend(self) -> None:
        """Heals every cut, starts what has stopped, and waits until the feed is healthy."""
        self.sites.order("pass", self.sites.site_of, self.sites.site_of)
        self.sites.start(*(server for server in self.servers if not server.running()))
        self.feed.wait_until_healthy()


@contextlib.contextmanager
def memory_folder() -> Iterator[Path]:
    """Call it before starting a thread."""
    become_root()
    enter_mount_namespace()
    with tempfile.TemporaryDirectory() as folder:
        run("mount", "-t", "tmpfs", "tmpfs", folder)
        try:
            yield Path(folder)
        finally:
            run("umount", "--lazy", folder)


@contextlib.contextmanager
def site_feed(
    folder: Path, counts: str, round_trips: str, writes_per_s: float, *options: str
) -> Iterator[SiteFeed]:
    with joined_sites(counts, round_trips) as sites:
        feed = SiteFeed(sites, Feed.create(folder / "feed", *sites.create_options(), *options), writes_per_s)
        try:
            feed.mend()
            for server in feed.servers:
                feed.write_at(server)
            yield feed
        finally:
            feed.ended.set()
            feed.feed.kill()
            for server in feed.newcomers:
                server.kill()
