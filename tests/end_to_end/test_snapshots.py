"""Snapshots on real processes: whole scans, pins by time, and reads that follow moving links."""

import contextlib
import csv
import io
import json
import random
import re
import threading
import time
from datetime import datetime, timedelta, timezone

import kestrel as library
import pytest

from harness import DEADLINE_S, kestrel, wait_until
from lines import carrying_air
from terminal_daemon import Daemon

KEYS = [f"K{number:05}" for number in range(30_000)]
MOVERS = KEYS[::1000]


@contextlib.contextmanager
def repeating(action):
    """Calls it with 1, 2, 3 and so on, on another thread."""
    stop = threading.Event()

    def repeat():
        count = 0
        while not stop.wait(0.02):
            action(count := count + 1)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def set_together(publisher, field, values):
    batch = publisher.pipeline()
    for key, value in values.items():
        batch.hset(key, field, value)
    batch.execute()


@pytest.fixture(scope="module")
def feed(make_module_feed):
    """Each version gives all the movers one new price, so a mix of versions shows."""
    feed = make_module_feed(records="symbol,last\n" + "".join(f"{key},0\n" for key in KEYS))
    publisher = feed.redis()
    with repeating(lambda count: set_together(publisher, "last", dict.fromkeys(MOVERS, count))):
        yield feed


@pytest.fixture(scope="module")
def daemon(feed, tmp_path_factory):
    state = tmp_path_factory.mktemp("state")
    with Daemon(feed, state) as running:
        running.found_by = ["--config", feed.terminal_config, "--state", state]
        yield running


def test_python_scans_in_pieces_at_one_version_however_slowly_they_are_taken(feed):
    with library.Terminal(feed.terminal_config) as terminal:
        pieces = []
        for piece in terminal.scan_all(fields=["last"]):
            pieces.append(piece)
            wait_until(lambda: terminal.read(MOVERS[:1], ["last"])[MOVERS[0]] != pieces[0][MOVERS[0]])
        some = [key for piece in terminal.pin().scan_all("K1", [], start="K15", end="K2") for key in piece]
        assert list(terminal.pin().scan("K", [], start="K00007", end="K00009")) == ["K00007", "K00008"]
    prices = {key: record["last"] for piece in pieces for key, record in piece.items()}
    assert [key for piece in pieces for key in piece] == KEYS and some == KEYS[15_000:20_000]
    assert len(pieces) > 2 and len({piece.stamp.version for piece in pieces}) == 1
    assert len({prices[key] for key in MOVERS}) == 1 and pieces[-1].route == "held"


@pytest.mark.parametrize("through", ["a daemon", "its own terminal"])
def test_the_command_prints_a_whole_scan_as_one_table(feed, daemon, through):
    options = daemon.found_by if through == "a daemon" else ["--config", feed.terminal_config]
    done = kestrel("read", *options, "--all", "--csv", "--fields", "last")
    rows = list(csv.DictReader(io.StringIO(done.stdout)))
    assert [row["key"] for row in rows] == KEYS and len({row["last"] for row in rows[::1000]}) == 1
    assert done.stderr.count("committed at") == 1
    shown = kestrel("read", *options, "--all", "--start", "K1", "--end", "K2", "--fields", "last").stdout
    assert [line.split()[0] for line in shown.splitlines()[2:]] == KEYS[10_000:20_000]


def test_http_streams_a_whole_scan_and_says_why_a_pin_aborts(daemon):
    with daemon.open("/v1/read?all=1&field=last") as reply:
        pieces = [json.loads(line) for line in reply]
    assert [record["key"] for piece in pieces for record in piece["records"]] == KEYS
    assert [piece["more"] for piece in pieces] == [True] * (len(pieces) - 1) + [False]
    assert {(piece["version"], piece["route"]) for piece in pieces} == {(pieces[0]["version"], "held")}
    status, failure = daemon.call("/v1/read?key=K00001&at_ns=1000000000000000000")
    assert (status, failure["abort_cause"]) == (409, "time_missed")
    assert daemon.call("/v1/read?key=K00001&at_ns=1799573400")[0] == 400
    assert daemon.call("/v1/read?all=1&key=K00001")[0] == daemon.call("/v1/watch?all=1&prefix=")[0] == 400


def test_at_prints_the_time_of_its_version(daemon):
    at = datetime.now(timezone.utc).replace(microsecond=0) + timedelta(seconds=6)
    shown = kestrel("read", *daemon.found_by, "K00001", "--at", at.isoformat()).stdout
    committed = datetime.fromisoformat(re.search(r"committed at (\S+\.\d{9}Z)", shown)[1])
    assert at <= committed < at + timedelta(seconds=5)


@contextlib.contextmanager
def fading_line(feed, config, faded):
    """Writes a terminal file for a line that is silent whenever `faded` gives true."""
    settings = feed.terminal_config.read_text()
    config.write_text(settings.split("[[lines]]")[0] + '[[lines]]\naddress = "127.0.0.1:7803"\n')

    def forward(packet, out):
        if packet and not faded():
            out.sendto(packet, ("127.0.0.1", 7803))

    with carrying_air(feed, forward):
        yield config


def test_a_pin_made_in_advance_survives_a_fade_across_its_time(feed, tmp_path):
    close = time.time_ns() + 15 * 10**9
    with (
        fading_line(feed, tmp_path / "faded.toml", lambda: abs(time.time_ns() - close) < 5e9) as config,
        library.Terminal(feed.terminal_config, state_folder=tmp_path / "clear") as clear,
        library.Terminal(config, state_folder=tmp_path / "faded") as faded,
    ):
        pins = [terminal.pin(close) for terminal in (clear, faded)]
        first, second = (pin.read(MOVERS, ["last"], timeout=DEADLINE_S) for pin in pins)
        assert faded.status().readings["gaps"] > 0
        with pytest.raises(library.Aborted) as abort:
            clear.pin(close - 10**9).read(MOVERS)
    assert (first.stamp.version, first.records) == (second.stamp.version, second.records)
    assert first.stamp.time_ns >= close and abort.value.cause == "time_missed"


def test_a_read_that_follows_moving_links_always_ends(make_feed):
    chance = random.Random(1)
    keys, followed = KEYS[:4000], KEYS[:4000:20]
    schema = {
        "key": "symbol",
        "fields": [{"name": name, "type": "text"} for name in ("symbol", "link", "terms")],
        "groups": [["link"]],
    }
    rows = "".join(f"{key},{chance.choice(keys)},{chance.randbytes(300).hex()}\n" for key in keys)
    feed = make_feed("--cache-bytes", 800_000, schema=schema, records="symbol,link,terms\n" + rows)
    publisher = feed.redis()

    def move_links(_):
        set_together(publisher, "link", {key: chance.choice(keys) for key in chance.sample(followed, 40)})

    def follow(reader):
        links = reader.read(followed, ["link"])
        targets = reader.read([record["link"] for record in links.values()], ["link", "terms"])
        assert links.stamp.version == targets.stamp.version and all(targets.values())
        return targets.stamp.version

    with (
        library.Terminal(feed.terminal_config) as terminal,
        repeating(move_links),
    ):
        version, stamp = terminal.transact(follow, timeout=DEADLINE_S)
        assert version == stamp.version < terminal.status().stamp.version
        with repeating(lambda _: terminal.read(followed[:1], ["link"])):
            with pytest.raises(library.Waiting, match="contended.*with_snapshot"):
                terminal.transact(follow, timeout=DEADLINE_S)
            assert terminal.with_snapshot(follow, timeout=DEADLINE_S) > version
