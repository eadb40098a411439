"""A terminal on A and B lines, neither of which carries enough by itself."""

import collections
import contextlib
import json
import random
import socket
import threading
import time
import tomllib

from harness import kestrel

LINES = [("127.0.0.1", 7801), ("127.0.0.1", 7802)]
SATELLITE_DELAY_S = 0.27
# Noise makes pages so large that parity cannot make up for half of their packets.
NAMES = {f"K{n:04}": random.Random(n).randbytes(200).hex() for n in range(1000)}


def split_air(air, stop):
    """Gives each packet to one of the lines. Line B is late, as a satellite is beside a cable."""
    late = collections.deque()
    chance = random.Random(1)
    with socket.socket(type=socket.SOCK_DGRAM) as out:
        while not stop.is_set():
            with contextlib.suppress(TimeoutError):
                packet = air.recv(65_536)
                if chance.random() < 0.5:
                    out.sendto(packet, LINES[0])
                else:
                    late.append((time.monotonic() + SATELLITE_DELAY_S, packet))
            while late and late[0][0] <= time.monotonic():
                out.sendto(late.popleft()[1], LINES[1])


@contextlib.contextmanager
def two_half_lines(feed):
    group, port = tomllib.loads(feed.terminal_config.read_text())["lines"][0]["address"].split(":")
    with socket.socket(type=socket.SOCK_DGRAM) as air:
        air.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        air.bind((group, int(port)))
        membership = socket.inet_aton(group) + socket.inet_aton("127.0.0.1")
        air.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
        air.settimeout(0.005)
        stop = threading.Event()
        splitter = threading.Thread(target=split_air, args=(air, stop))
        splitter.start()
        try:
            yield
        finally:
            stop.set()
            splitter.join()


def read_on(lines, feed, folder, timeout_s):
    folder.mkdir()
    settings = feed.terminal_config.read_text().split("[[lines]]")[0]
    config = folder / "terminal.toml"
    config.write_text(settings + "".join(f'[[lines]]\naddress = "{host}:{port}"\n' for host, port in lines))
    options = ["--config", config, "--state", folder / "state", "--timeout", timeout_s, "--json"]
    return kestrel("read", *options, *NAMES, check=False)


def test_two_lines_that_each_lose_half_make_one_whole(make_feed, tmp_path):
    feed = make_feed(records="symbol,name\n" + "".join(f"{key},{name}\n" for key, name in NAMES.items()))
    with two_half_lines(feed):
        assert read_on(LINES[:1], feed, tmp_path / "alone", 8).returncode == 3
        feed.redis().hset("K0500", "name", "changed")
        both = read_on(LINES, feed, tmp_path / "both", 100)
    assert both.returncode == 0, both.stderr
    names = {record["key"]: record["values"]["name"] for record in json.loads(both.stdout)["records"]}
    assert names == NAMES | {"K0500": "changed"}
