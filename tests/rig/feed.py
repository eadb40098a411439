"""Creates a feed on this machine, and starts, stops and watches its servers."""

import contextlib
import json
import os
import re
import select
import signal
import subprocess
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import redis  # type: ignore[import]

from rig import programs
from rig.programs import DEADLINE_S, Failure, kestrel, vouching, wait_until


def serial_of(signing_key: Path) -> int:
    return int(tomllib.loads(signing_key.read_text())["serial"])


def await_end_of_group(group: int) -> None:
    """A killed process holds its ports until its last thread has ended."""
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(pid := int(folder.name)) == group:
                with open(os.pidfd_open(pid), "rb") as process:
                    if not select.select([process], [], [], DEADLINE_S)[0]:
                        raise Failure(f"process {pid} has outlived its server")


class Server:
    """One `kestrel serve`, in a process group with its etcd member."""

    def __init__(self, bundle: Path) -> None:
        self.bundle = bundle
        self.name = bundle.name
        self.config = bundle / "server.toml"
        self.data = bundle / "data"
        self.log = bundle.parent.parent / f"{self.name}.log"
        settings = tomllib.loads(self.config.read_text())
        self.memory = Path(f"/dev/shm/kestrel-{os.geteuid()}/{settings['feed_id']}-{self.name}")
        own = next(server for server in settings["servers"] if server["name"] == self.name)
        self.host, self.port, self.status_port = own["host"], own["port"], own["port"] + 1
        self.process: subprocess.Popen[bytes] | None = None

    def start(self, *wrapper: str | Path) -> None:
        with self.log.open("a") as log:
            command: list[str | Path] = [*wrapper, programs.KESTREL, "serve", "--config", self.config]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, process_group=0)

    def running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def signal(self, number: int) -> None:
        """Signals the server and its etcd member."""
        assert self.process
        os.killpg(self.process.pid, number)

    def kill(self) -> None:
        if self.process and self.running():
            self.signal(signal.SIGKILL)
            self.process.wait()

    def lose_power(self) -> None:
        """Ends it and its etcd member, and takes away what it keeps in its machine's memory."""
        if self.process and self.running():
            self.kill()
            await_end_of_group(self.process.pid)
        self.memory.unlink(missing_ok=True)

    def stop(self) -> int:
        """Stops it in good order, and gives its exit status."""
        assert self.process
        self.process.terminate()
        return self.process.wait(DEADLINE_S)

    def status(self) -> dict[str, Any]:
        """Its status object, or an empty one if it does not answer."""
        url = f"http://{self.host}:{self.status_port}/status.json"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=2) as reply:
                return dict(json.load(reply))
        except OSError:
            return {}

    def redis(self, **options: Any) -> Any:
        return redis.Redis(self.host, self.port, decode_responses=True, socket_timeout=DEADLINE_S, **options)


class Feed:
    """A feed's folder, as `kestrel create` filled it."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.terminal_config = folder / "terminal.toml"
        self.servers = [Server(file.parent) for file in sorted(folder.glob("*/server.toml"))]

    @classmethod
    def create(cls, folder: Path, *options: object) -> "Feed":
        vouching("create", folder, *options, timeout=None)
        return cls(folder)

    def start(self) -> "Feed":
        """Starts each server that is not running, as a process that can be killed or paused by itself."""
        for server in self.servers:
            if not server.running():
                server.start()
        self.wait_until_healthy()
        return self

    @contextlib.contextmanager
    def running_locally(self, log: Path | None = None) -> Iterator["subprocess.Popen[bytes]"]:
        """Runs all the servers under `kestrel local` for the length of the block."""
        with programs.running(programs.KESTREL, "local", self.folder, log=log) as local:
            wait_until(lambda: local.poll() is not None or self.healthy(), "a healthy feed")
            if local.poll() is not None:
                raise Failure(f"the servers did not start\n{log.read_text() if log else ''}")
            yield local

    def healthy(self) -> bool:
        return kestrel("status", "--config", self.servers[0].config, check=False).returncode == 0

    def wait_until_healthy(self) -> None:
        def probe() -> bool:
            for server in self.servers:
                if not server.running():
                    raise Failure(f"{server.name} has ended:\n{server.log.read_text()}")
            return self.healthy()

        # Each probe starts a program, which takes the starting servers' cores.
        wait_until(probe, "a healthy feed", pause_s=0.25)

    def broadcaster(self) -> Server:
        def find() -> Server | None:
            return next((s for s in self.servers if s.status().get("role") == "broadcaster"), None)

        return wait_until(find, "a broadcaster")

    def broadcaster_status(self) -> dict[str, Any]:
        """The status of a server at a moment when it was broadcasting."""

        def find() -> dict[str, Any] | None:
            statuses = (server.status() for server in self.servers)
            return next(
                (
                    it
                    for it in statuses
                    if it.get("role") == "broadcaster" and it["broadcaster"] == it["name"]
                ),
                None,
            )

        return wait_until(find, "a broadcaster")

    def redis(self, **options: Any) -> Any:
        return self.broadcaster().redis(**options)

    def hand_to(self, server: Server) -> None:
        """Asks until it broadcasts, since a busy machine may move the broadcast on by itself."""

        def ask() -> bool:
            kestrel("handover", server.config, "--to", server.name, check=False)
            return self.broadcaster() is server

        wait_until(ask, f"a handover to {server.name}")

    def start_around(self, server: Server) -> None:
        """Starts the others, and waits until each has a quorum or has read its disk."""
        others = [other for other in self.servers if other is not server]
        for other in others:
            if not other.running():
                other.start()

        def settled(other: Server) -> bool:
            state = other.status().get("log", {}).get("member", "starting")
            return not re.search("^starting|^joining|reading the disk", state)

        wait_until(lambda: all(map(settled, others)), "the other servers")

    def restore(self, backup: Path, *options: object, on: Server | None = None) -> str:
        """Restores with the settings of a server that may be stopped, and gives what the command says."""
        server = on or self.servers[0]
        self.start_around(server)
        return str(vouching("restore", "--config", server.config, backup, *options).stdout)

    def kill(self) -> None:
        """As a power cut does."""
        groups = [server.process.pid for server in self.servers if server.process and server.running()]
        for server in self.servers:
            server.kill()
        for group in groups:
            await_end_of_group(group)
        for server in self.servers:
            server.lose_power()
