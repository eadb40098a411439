"""Publishers that ask too much, against a server whose memory is capped."""

import contextlib
import re
import resource
import socket
from pathlib import Path

import pytest

from harness import DEADLINE_S, wait_until

MEBIBYTE = 1 << 20
LARGE_WRITE = b"*4\r\n$4\r\nHSET\r\n$5\r\nlarge\r\n$4\r\nname\r\n$16000\r\n" + b"n" * 16_000 + b"\r\n"
# Each asks the server to hold at least 1.5 GiB in all.
FLOODS = {
    "open transactions": (20, b"MULTI\r\n" + LARGE_WRITE * 5000),
    "unfinished requests": (400, b"*2\r\n$4\r\nECHO\r\n$4000000\r\n" + b"x" * 3_999_000),
    "unread replies": (100, b"HGETALL large\r\n" * 4000),
}


@pytest.mark.parametrize("flood", FLOODS)
def test_a_flood_leaves_room_for_others(make_feed, flood):
    feed = make_feed()
    server, client = feed.servers[0], feed.redis()
    client.hset("large", "name", "n" * 16_000)
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    cap = int(re.search(r"VmData:\s*(\d+)", status)[1]) * 1024 + 1024 * MEBIBYTE
    resource.prlimit(server.process.pid, resource.RLIMIT_DATA, (cap, cap))

    count, request = FLOODS[flood]
    with contextlib.ExitStack() as connections:
        for _ in range(count):
            connection = socket.create_connection((server.host, server.port), DEADLINE_S)
            with contextlib.suppress(ConnectionError):
                connections.enter_context(connection).sendall(request)
        wait_until(lambda: client.info()["buffered_bytes"] > 150 * MEBIBYTE, "the flood to be taken in")
        assert client.pipeline().hset("small", "bid", 1).hget("small", "bid").execute() == [1, "1.00"]
        assert client.info()["buffered_bytes"] < 450 * MEBIBYTE
    wait_until(lambda: client.info()["buffered_bytes"] < MEBIBYTE, "the memory to be given back")
    assert server.running()


def test_one_batch_changes_a_hundred_thousand_records(make_feed):
    records = "symbol,bid\n" + "".join(f"K{n},1\n" for n in range(100_000))
    client = make_feed(records=records, rate=40_000_000).redis()
    batch = client.pipeline()
    for n in range(100_000):
        batch.hset(f"K{n}", mapping={"bid": n, "ask": n + 1, "volume": 5})
    assert batch.execute() == [2] * 100_000
    assert client.hmget("K99999", "bid", "ask") == ["99999.00", "100000.00"]
