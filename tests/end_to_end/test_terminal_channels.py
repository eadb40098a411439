"""A terminal answers from one version across its channels, and says nothing of those it does not hear."""

import collections
import contextlib
import json
import re
import threading
import time
import tomllib

import kestrel as library
import pytest

from harness import SCHEMA, kestrel, wait_until
from lines import carrying_air
from terminal_daemon import Daemon, next_update

CHANNELS = [{"name": "bonds", "prefixes": ["K02"]}, {"name": "options", "prefixes": ["K05", "K07"]}]
SHARE, BOND, OPTION = "K0001", "K0201", "K0501"
LATE_PORT = 7699


@pytest.fixture(scope="module")
def feed(make_module_feed):
    """Each batch gives one key of each channel the same volume."""
    made, stop = make_module_feed(schema={**SCHEMA, "channels": CHANNELS}), threading.Event()
    client = made.redis()

    def tick():
        batch, volume = client.pipeline(), time.monotonic_ns()
        for key in (SHARE, BOND, OPTION):
            batch.hset(key, "volume", volume)
        batch.execute()

    def keep_ticking():
        while not stop.is_set():
            tick()

    tick()
    ticker = threading.Thread(target=keep_ticking)
    ticker.start()
    yield made
    stop.set()
    ticker.join()


def file_with(feed, folder, top="", end=""):
    file = folder / "terminal.toml"
    file.write_text(f"{top}\n{feed.terminal_config.read_text()}\n{end}\n")
    return file


@contextlib.contextmanager
def options_on_a_late_carrier(feed, folder):
    """Gives the terminal's file, and an event that makes that carrier dark."""
    dark, queue = threading.Event(), collections.deque()

    def carry(packet, out):
        if packet and not dark.is_set():
            queue.append((time.monotonic() + 0.1, packet))
        while queue and queue[0][0] < time.monotonic():
            out.sendto(queue.popleft()[1], ("127.0.0.1", LATE_PORT))

    lines = (
        f'channels = ["rest", "bonds"]\n[[lines]]\naddress = "127.0.0.1:{LATE_PORT}"\nchannels = ["options"]'
    )
    with carrying_air(feed, carry, channel=2):
        yield file_with(feed, folder, end=lines), dark


def one_volume(*answers):
    (volume,) = {
        answer[key]["volume"] for answer in answers for key in (SHARE, BOND, OPTION) if key in answer
    }
    return volume


def test_every_kind_of_read_has_one_version_across_carriers(feed, tmp_path):
    def step_by_step(reads):
        return one_volume(reads.read([OPTION]), reads.read([SHARE]), reads.scan("K02"))

    with (
        options_on_a_late_carrier(feed, tmp_path) as (file, _),
        library.Terminal(file, state_folder=tmp_path / "state") as terminal,
        terminal.watch([SHARE, BOND, OPTION]) as watch,
    ):
        volumes = []

        def read_in_every_way():
            volumes.append(one_volume(terminal.read([OPTION, SHARE, BOND])))
            volumes.append(one_volume(watch.read()))
            volumes.append(terminal.transact(step_by_step)[0])
            volumes.append(terminal.with_snapshot(step_by_step))
            pieces = list(terminal.scan_all())
            assert [key for piece in pieces for key in piece] == [f"K{n:04}" for n in range(1, 1001)]
            volumes.append(one_volume(*pieces))
            return len(set(volumes)) > 30

        wait_until(read_in_every_way, "answers at thirty versions")
        volumes.append(step_by_step(terminal.pin(time.time_ns() + 300_000_000)))
        assert volumes == sorted(volumes)


def test_a_silent_channel_stales_only_the_reads_that_touch_it(feed, tmp_path):
    with (
        options_on_a_late_carrier(feed, tmp_path) as (file, dark),
        Daemon(feed, tmp_path / "state", file) as daemon,
        daemon.open("/v1/watch", {"keys": [SHARE, OPTION]}) as both,
    ):
        next_update(both, lambda update: update["state"] == "live")
        dark.set()
        stale = next_update(both, lambda update: "channel options" in update.get("reason", ""))
        assert stale["state"] == "stale"
        code, answer = daemon.call("/v1/read", {"keys": [SHARE, BOND]})
        assert code == 200

        def states():
            return {each["name"]: each["state"] for each in daemon.call("/v1/status")[1]["channels"]}

        wait_until(lambda: states() == {"rest": "live", "bonds": "live", "options": "stale"}, "the status")
        with daemon.open("/metrics") as metrics:
            assert re.search(r'channel_live\{channel="options"\} 0', metrics.read().decode())
        dark.clear()
        resumed = next_update(both, lambda update: update["state"] == "live")
        assert int(resumed["version"]) >= int(answer["version"])


def test_no_interface_calls_a_key_absent_that_it_does_not_hear(feed, tmp_path):
    file = file_with(feed, tmp_path, top='channels = ["rest", "bonds"]')
    options = ["--config", file, "--state", tmp_path / "state"]
    holdings = tmp_path / "holdings.csv"
    holdings.write_text(f"Symbol,Quantity\n{SHARE},4\n{BOND},4\n{OPTION},4\n")

    def check_commands():
        table = kestrel("read", *options, OPTION, "K02none").stdout
        assert re.search(rf"{OPTION} .*\(not heard\)\nK02none .*\(absent\)", table)
        assert "LEAVES OUT the keys of channel options" in kestrel("read", *options, "--prefix", "K0").stdout
        assert "LEAVES OUT" in kestrel("read", *options, "--all", "--csv").stderr
        total = kestrel("value", *options, holdings, check=False)
        assert total.returncode == 4 and total.stdout.startswith("PARTIAL total 810.00 USD")
        assert "does not hear" in total.stdout and "not in the feed" not in total.stdout

    check_commands()
    with Daemon(feed, tmp_path / "state", file) as daemon:
        check_commands()
        assert "not_heard" in json.dumps(daemon.call(f"/v1/read?key={OPTION}")[1]["records"])
        assert daemon.call("/v1/status")[1]["channels"][2]["state"] == "not_heard"


@pytest.mark.parametrize(
    "top, end, complaint",
    [
        ('channels = ["futures"]', "", r"feed_channels \(rest, bonds, options\), found .futures"),
        ("channels = []", "", "at least one"),
        ('channels = ["bonds"]', 'channels = ["options"]', "found 0 that carry the channel bonds"),
        ("", '[[lines]]\naddress = "127.0.0.1:7697"\n[[lines]]\naddress = "127.0.0.1:7698"', "found 3"),
    ],
)
def test_a_file_whose_channels_cannot_be_heard_is_refused(feed, tmp_path, top, end, complaint):
    assert tomllib.loads(feed.terminal_config.read_text())["feed_channels"] == ["rest", "bonds", "options"]
    refusal = kestrel("read", "--config", file_with(feed, tmp_path, top, end), SHARE, check=False)
    assert refusal.returncode == 1 and re.search(complaint, refusal.stderr)


def test_a_terminal_says_that_its_file_has_the_channels_in_another_order(feed, tmp_path):
    file = file_with(feed, tmp_path, 'channels = ["options"]')
    file.write_text(file.read_text().replace('"bonds", "options"', '"options", "bonds"'))
    with Daemon(feed, tmp_path / "state", file) as daemon:
        wait_until(lambda: daemon.call("/v1/status")[1].get("cause") == "other_feed")
        status, reply = daemon.call(f"/v1/read?key={BOND}&key={OPTION}&timeout_ms=4000")
        assert status == 503 and "feed_channels has options where the feed has bonds" in reply["reason"]
