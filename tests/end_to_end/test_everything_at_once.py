"""Keeps every thread of the servers and of a terminal busy at once. `make races` relies on it."""

import collections
import json
import random
import signal
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
import redis

from harness import kestrel, wait_until
from server_rig import checkpoint_every_second, standbys, wait_for_successor
from terminal_daemon import Daemon
from ticking import TICKING, TICKING_KEYS, Ticker, tick_of, watching_ticks

RECORDS = 40_000
HOLDINGS = "symbol,quantity\n" + "".join(f"{key},1\n" for key in TICKING_KEYS)


def market():
    names = random.Random(1)
    rows = (
        f"K{n:04},{n}.00,{n}.50,{n}.25,USD,0,{names.randbytes(12).hex()}\n" for n in range(1, RECORDS + 1)
    )
    return "symbol,bid,ask,last,currency,volume,name\n" + "".join(rows)


def some_keys(count):
    return [f"K{number:04}" for number in random.sample(range(1, RECORDS + 1), count)]


class Clients:
    """Each method is one kind of client, and gives whether it was served."""

    def __init__(self, feed, daemon):
        self.feed, self.daemon = feed, daemon

    def answer(self, path, body):
        status, answer = self.daemon.call(path, body)
        assert status in (200, 409, 503), answer
        return answer if status == 200 else None

    def read_records(self):
        answer = self.answer("/v1/read?timeout_ms=20000", {"keys": list({*TICKING_KEYS, *some_keys(500)})})
        return answer and tick_of(answer) >= 0

    def read_pinned(self):
        newest = self.answer("/v1/read?timeout_ms=20000", TICKING)
        at = newest and int(newest["time_ns"]) + 1_000_000_000
        pinned = at and self.answer(f"/v1/read?timeout_ms=20000&at_ns={at}", TICKING)
        assert not pinned or tick_of(pinned) >= tick_of(newest)
        return pinned

    def scan(self):
        with self.daemon.open("/v1/read?all=1&prefix=K&field=bid&timeout_ms=20000") as lines:
            pieces = [json.loads(line) for line in lines]
        whole = pieces[-1]["state"] == "live"
        assert not whole or sum(len(piece["records"]) for piece in pieces) == RECORDS
        return whole

    def value(self):
        return self.answer("/v1/value?timeout_ms=20000", HOLDINGS)

    def abandon_a_watch(self):
        with self.daemon.open("/v1/watch?changes=1", {"keys": some_keys(50)}) as lines:
            return lines.readline() and lines.readline()

    def write_a_large_batch(self):
        try:
            batch = random.choice(self.feed.servers).redis().pipeline()
            for key in some_keys(3000):
                batch.hset(key, "bid", random.randrange(10_000))
            return batch.execute()
        except redis.RedisError:
            return False

    def read_from_a_server(self):
        try:
            client = random.choice(self.feed.servers).redis()
            return client.hgetall("K0001") and client.scan(0, count=500)
        except redis.RedisError:
            return False

    def monitor(self):
        with self.daemon.open("/metrics") as metrics:
            return metrics.read() and all([server.status() for server in self.feed.servers])


KINDS = [name for name in vars(Clients) if not name.startswith("_") and name != "answer"]


@pytest.mark.parametrize("cache_bytes", [64_000_000, 1_000_000], ids=["roomy", "cramped"])
def test_every_kind_of_client_is_served_through_every_kind_of_operation(make_feed, tmp_path, cache_bytes):
    feed = make_feed("--cache-bytes", cache_bytes, servers=3, records=market(), rate=8_000_000, start=False)
    checkpoint_every_second(feed)
    ticker, served, stopping = Ticker(feed.start().servers), collections.Counter(), Event()
    config = ["--config", feed.servers[0].config]
    with Daemon(feed, tmp_path / "state") as daemon, watching_ticks(daemon, []), ThreadPoolExecutor(
        16
    ) as pool:

        def repeat(kind):
            while not stopping.wait(0.1):
                served[kind] += bool(getattr(Clients(feed, daemon), kind)())

        def serve_all():
            before = served.copy()
            ticker.advance()
            for kind in KINDS:
                wait_until(lambda: any(c.done() for c in clients) or served[kind] > before[kind], kind)

        clients = [pool.submit(repeat, kind) for kind in KINDS]
        try:
            serve_all()
            for server in feed.servers:
                server.process.send_signal(signal.SIGHUP)
            kestrel("add-field", "lot", "--type", "int", *config)
            kestrel("backup", *config, tmp_path / "backup")
            serve_all()
            daemon.process.send_signal(signal.SIGSTOP)
            ticker.advance(30)
            daemon.process.send_signal(signal.SIGCONT)
            old = feed.broadcaster()
            assert old.stop() == 0
            wait_for_successor(feed, old)
            feed.start()
            serve_all()
        finally:
            daemon.process.send_signal(signal.SIGCONT)
            stopping.set()
        for client in clients:
            client.result()
    ticker.check(standbys(feed)[0])
    for server in feed.servers:
        assert server.stop() == 0
