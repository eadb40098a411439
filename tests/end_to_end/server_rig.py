"""What the tests of the servers share: a link that can be cut, and a publisher that checks itself."""

import json
import re
import select
import socket
import struct
import threading
import time
import tomllib
from pathlib import Path

import pytest
import redis

from harness import kestrel, wait_until

SO_TIMESTAMPNS = 35
UPLINK_HOST = "127.0.0.9"
PROBE_CHANNEL = b"\xfe"


def edit_settings(server, pattern, replacement):
    text, count = re.subn(pattern, replacement, server.config.read_text(), count=1, flags=re.MULTILINE)
    assert count == 1, pattern
    server.config.write_text(text)


def checkpoint_every_second(feed):
    for server in feed.servers:
        edit_settings(server, r"^name =", "checkpoint_interval_s = 1\nname =")


def etcd_of(server):
    """The process id of the server's etcd member."""
    tasks = Path(f"/proc/{server.process.pid}/task").glob("*/children")
    children = "".join(task.read_text() for task in tasks).split()
    # A sanitizer may have started its symbolizer too.
    (member,) = (child for child in children if "symboliz" not in Path(f"/proc/{child}/comm").read_text())
    return int(member)


def kill_and_await_removal(lagging, other):
    lagging.kill()
    wait_until(lambda: [each["seat"] for each in members(other)["members"]].count("voter") == 2, "two voters")


def asks_to_vouch_for(disk, server):
    """Whether `server` waits for an operator, since that other server's disk could be an old copy."""
    return f"if the disk of {disk.name} is an old copy" in json.dumps(members(server))


def members(server):
    """What `kestrel members` says with this server's settings."""
    return json.loads(kestrel("members", server.config, "--json", check=False).stdout)


def etcd_leader(feed):
    def find():
        return next((each["name"] for each in members(feed.servers[0])["members"] if each["leads"]), None)

    name = wait_until(find, "etcd's leader")
    return next(server for server in feed.servers if server.name == name)


def standbys(feed):
    broadcaster = feed.broadcaster()
    return [server for server in feed.servers if server is not broadcaster]


def wait_for_successor(feed, old):
    """Gives the server that is heard broadcasting in place of `old`."""

    def find():
        statuses = ((server, server.status()) for server in feed.servers if server is not old)
        return next((s for s, status in statuses if status.get("on_air") and status["air"]["sending"]), None)

    return wait_until(find, "another broadcaster")


class Uplink(threading.Thread):
    """Takes each server's air on a port of its own, notes it, and repeats it on the feed's group."""

    def __init__(self, feed):
        super().__init__(daemon=True)
        self.cut = set()
        self.packets = []  # (the kernel's time of arrival, the server unless it probes, bytes with headers)
        self._stopping = threading.Event()
        self._inputs = {}
        group = tomllib.loads(feed.servers[0].config.read_text())["air"]["group"]
        self._group = (group.split(":")[0], int(group.split(":")[1]))
        self._output = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._output.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("127.0.0.1"))
        for server in feed.servers:
            port = self._listen_for(server.name)
            monitor = f'monitor = {{ address = "{group}", interface = "lo" }}'
            edit_settings(server, r"^group = .*", f'destinations = ["{UPLINK_HOST}:{port}"]\n{monitor}')
        self.start()

    def _listen_for(self, name):
        source = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        source.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        source.bind((UPLINK_HOST, 0))
        self._inputs[source] = name
        return source.getsockname()[1]

    def run(self):
        while not self._stopping.is_set():
            for source in select.select(list(self._inputs), [], [], 0.1)[0]:
                packet, notes, _, _ = source.recvmsg(10_000, 64)
                whole, nanoseconds = struct.unpack("qq", notes[0][2])
                sender = None if packet[5:6] == PROBE_CHANNEL else self._inputs[source]
                self.packets.append((whole + nanoseconds / 1e9, sender, len(packet) + 28))
                if self._inputs[source] not in self.cut:
                    self._output.sendto(packet, self._group)

    def close(self):
        self._stopping.set()
        self.join()
        for each in (*self._inputs, self._output):
            each.close()

    def packets_by_arrival(self):
        return sorted(self.packets, key=lambda packet: packet[0])

    def busiest_second_bits(self):
        packets, first, held, most = self.packets_by_arrival(), 0, 0, 0
        for arrival, _, size in packets:
            held += size
            while packets[first][0] <= arrival - 1:
                held -= packets[first][2]
                first += 1
            most = max(most, held)
        return 8 * most


def answered(send):
    """The reply to a numbered batch or an opening, which is sent again for as long as the manual says."""

    def attempt():
        try:
            return send()
        except redis.ResponseError as error:
            if not str(error).startswith("TRYAGAIN"):
                raise
        except redis.ConnectionError:
            pass
        return None

    return wait_until(attempt, "an answer")


def open_run(client):
    return answered(lambda: client.execute_command("KESTREL.OPEN"))


def send_batch(client, run, sequence, key, volume):
    """Gives the whole EXEC reply: [[version, position], fields added]."""
    batch = client.pipeline()
    batch.execute_command("KESTREL.BATCH", run, sequence)
    batch.hset(key, "volume", volume)
    return batch.execute()


def assert_conflicts(*batch):
    """The number has committed with other commands."""
    with pytest.raises(redis.ResponseError, match="^CONFLICT "):
        send_batch(*batch)


class Publisher(threading.Thread):
    """Lists one new key in each numbered batch, and resends through any of `servers` until it is answered."""

    def __init__(self, servers, name="desk", run_id=None):
        """An earlier release has no runs, and needs a name of the test's choice as `run_id`."""
        super().__init__(daemon=True, name=name)
        self.run_id = run_id
        self._self_chosen = run_id is not None
        self.clients = [server.redis() for server in servers]
        self.replies = []
        self.errors = []
        self._stopping = threading.Event()
        self.start()

    def key(self, sequence):
        return f"{self.name}:{sequence}"

    def send(self, client, sequence):
        return send_batch(client, self.run_id, sequence, self.key(sequence), sequence)

    def run(self):
        while not self._stopping.is_set():
            sequence = len(self.replies) + 1
            try:
                client = self.clients[len(self.errors) % len(self.clients)]
                self.run_id = self.run_id or client.execute_command("KESTREL.OPEN")
                self.replies.append(self.send(client, sequence))
            except redis.RedisError as error:
                self.errors.append(error)
                time.sleep(0.05)

    def advance(self, batches=10):
        wanted = len(self.replies) + batches
        wait_until(lambda: len(self.replies) >= wanted, "acknowledgements")

    def stop(self):
        self._stopping.set()
        self.join()

    def check(self, server):
        """Every batch applied once and in order, and `server` holds it and remembers its reply."""
        self.stop()
        sequences = range(1, len(self.replies) + 1)
        places = [reply[0] for reply in self.replies]
        assert all(earlier < later for earlier, later in zip(places, places[1:]))
        assert all(reply[1] == 1 for reply in self.replies), "a batch found its key already listed"
        client = server.redis()
        for sequence in (sequences[-1],) if self._self_chosen else (1, sequences[-1]):
            assert_conflicts(client, self.run_id, sequence, self.key(1), -1)
            assert self.send(client, sequence) == self.replies[sequence - 1]
        reads = client.pipeline(transaction=False)
        for sequence in sequences:
            reads.hget(self.key(sequence), "volume")
        assert reads.execute() == [str(sequence) for sequence in sequences]
