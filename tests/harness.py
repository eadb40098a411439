"""Runs real `kestrel` processes for the end-to-end tests."""

import json
import os
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import redis

ROOT = Path(__file__).resolve().parent.parent
BUILD = Path(os.environ.get("KESTREL_BUILD", ROOT / "build")).resolve()
KESTREL = BUILD / "kestrel"
KESTREL_LAB = BUILD / "kestrel-lab"
SHARED_DATA = ROOT.parent / "shared" / "data"
DEADLINE_S = 120

SCHEMA = {
    "key": "symbol",
    "fields": [
        {"name": "symbol", "type": "text", "width": 12},
        {"name": "bid", "type": "decimal", "scale": 2, "width": 8},
        {"name": "ask", "type": "decimal", "scale": 2, "width": 8},
        {"name": "last", "type": "decimal", "scale": 2, "width": 8},
        {"name": "currency", "type": "text", "width": 3},
        {"name": "volume", "type": "int", "width": 8},
        {"name": "name", "type": "text", "width": 24},
    ],
    "groups": [["bid", "ask", "last", "currency"]],
    "valuation": {"price": ["last", "bid"], "currency": "currency"},
}
RECORDS = "symbol,bid,ask,last,currency,volume,name\n" + "".join(
    f"K{n:04},{n}.00,{n}.50,{n}.25,USD,{n * 100},Company {n}\n" for n in range(1, 1001)
)


def kestrel(*arguments, check=True, timeout=DEADLINE_S, **options):
    """Runs one command to its end, and gives its CompletedProcess."""
    command = [str(part) for part in (KESTREL, *arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert not check or done.returncode == 0, f"{command} gave {done.returncode}: {done.stderr}"
    return done


def wait_until(probe, what="the condition", deadline_s=DEADLINE_S):
    """Polls until `probe` gives something true, and gives that."""
    give_up = time.monotonic() + deadline_s
    while not (result := probe()):
        assert time.monotonic() < give_up, f"waited {deadline_s} s for {what}"
        time.sleep(0.05)
    return result


class Server:
    """One `kestrel serve`, in a process group with its etcd member."""

    def __init__(self, bundle):
        self.bundle = bundle
        self.name = bundle.name
        self.config = bundle / "server.toml"
        self.data = bundle / "data"
        self.log = bundle.parent.parent / f"{self.name}.log"
        servers = tomllib.loads(self.config.read_text())["servers"]
        own = next(server for server in servers if server["name"] == self.name)
        self.host, self.port, self.status_port = own["host"], own["port"], own["port"] + 1
        self.process = None

    def start(self, *wrapper):
        with self.log.open("a") as log:
            command = [*wrapper, KESTREL, "serve", "--config", self.config]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, process_group=0)

    def running(self):
        return self.process is not None and self.process.poll() is None

    def signal(self, number):
        """Signals the server and its etcd member."""
        os.killpg(self.process.pid, number)

    def kill(self):
        if self.running():
            self.signal(signal.SIGKILL)
            self.process.wait()

    def stop(self):
        """Stops it in good order, and gives its exit status."""
        self.process.terminate()
        return self.process.wait(DEADLINE_S)

    def status(self):
        """Its status object, or an empty one if it does not answer."""
        url = f"http://{self.host}:{self.status_port}/status.json"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=2) as reply:
                return json.load(reply)
        except OSError:
            return {}

    def redis(self, **options):
        return redis.Redis(self.host, self.port, decode_responses=True, socket_timeout=DEADLINE_S, **options)


class Feed:
    """A feed's folder, as `kestrel create` filled it."""

    def __init__(self, folder):
        self.folder = folder
        self.terminal_config = folder / "terminal.toml"
        self.servers = [Server(file.parent) for file in sorted(folder.glob("*/server.toml"))]

    def start(self):
        for server in self.servers:
            if not server.running():
                server.start()
        self.wait_until_healthy()
        return self

    def wait_until_healthy(self):
        def healthy():
            for server in self.servers:
                assert server.running(), f"{server.name} has ended:\n{server.log.read_text()}"
            return kestrel("status", "--config", self.servers[0].config, check=False).returncode == 0

        wait_until(healthy, "a healthy feed")

    def broadcaster(self):
        def find():
            return next((s for s in self.servers if s.status().get("role") == "broadcaster"), None)

        return wait_until(find, "a broadcaster")

    def redis(self, **options):
        return self.broadcaster().redis(**options)

    def kill(self):
        for server in self.servers:
            server.kill()
