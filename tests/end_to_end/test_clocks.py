"""Wrong clocks and replaced lineages, as a terminal sees them."""

import json
import shutil
import subprocess
import time

import pytest
import redis

from harness import DEADLINE_S, KESTREL, kestrel, wait_until
from server_rig import Publisher
from terminal_daemon import Daemon
from test_server_machine_faults import with_wall_clock

READ = {"keys": ["K0001"], "timeout_ms": 60_000}


def age_of(answer):
    return time.time() - int(answer["time_ns"]) / 1e9


def test_feed_time_steps_forward_when_slow_servers_are_corrected(make_feed, tmp_path):
    feed, offset = make_feed(servers=3, start=False), tmp_path / "offset"
    offset.write_text("-60\n")
    for server in feed.servers:
        server.start(*with_wall_clock(offset))
    with Daemon(feed, tmp_path / "daemon") as daemon:
        wait_until(lambda: daemon.call("/v1/status")[1].get("cause") in ("clock_skew", "too_old"))
        offset.write_text("+0\n")
        status, answer = daemon.call("/v1/read", READ)
        assert status == 200, answer
        assert 0 < age_of(answer) < 30


def test_a_feed_that_ran_an_hour_ahead_comes_back_in_its_own_lineage(make_feed, tmp_path):
    feed, offset = make_feed(servers=3, start=False), tmp_path / "offset"
    offset.write_text("+1h\n")
    for server in feed.servers:
        server.start(*with_wall_clock(offset))
    with Daemon(feed, tmp_path / "daemon") as daemon:
        wait_until(lambda: daemon.call("/v1/status")[1].get("cause") == "clock_skew")
        ahead = daemon.call("/v1/status")[1]
        offset.write_text("+0\n")
        publisher = Publisher(feed.servers)
        publisher.advance()
        status, answer = daemon.call("/v1/read", {**READ, "keys": [publisher.key(1)]})
        publisher.check(feed.servers[0])
    assert status == 200 and answer["records"][0], answer
    assert answer["lineage"] == ahead["lineage"] and int(answer["time_ns"]) >= int(ahead["time_ns"])
    assert "s ahead of the servers' clocks" in kestrel("status", feed.servers[0].config, check=False).stdout
    kestrel("read", "K0001", "--config", feed.terminal_config, "--state", tmp_path / "daemon")


def test_publishing_is_refused_while_a_slow_majority_is_disputed(make_feed, tmp_path):
    feed, offset = make_feed(servers=3, start=False), tmp_path / "offset"
    *slow, right = feed.servers
    offset.write_text("-60\n")
    for server in slow:
        server.start(*with_wall_clock(offset))
    right.start()
    wait_until(lambda: f"the clock of {right.name} is 60 s ahead" in str(right.status().get("problems")))
    with pytest.raises(redis.ResponseError, match="REFUSED"):
        right.redis().hset("K0001", "volume", 1)
    offset.write_text("+0\n")
    feed.start()
    right.redis().hset("K0001", "volume", 2)
    answer = json.loads(kestrel("read", "K0001", "--json", "--config", feed.terminal_config).stdout)
    assert 0 < age_of(answer) < 30


def test_a_terminal_whose_slow_clock_is_corrected_answers(feed, tmp_path):
    offset = tmp_path / "offset"
    offset.write_text("-60\n")
    command = [KESTREL, "read", "K0001", "--json", "--timeout", "60", "--config", feed.terminal_config]
    with subprocess.Popen(
        [*with_wall_clock(offset), *command], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as reader:
        assert reader.stderr.readline(), "its first word of progress shows that it has read its clock"
        offset.write_text("+0\n")
        output, progress = reader.communicate(timeout=DEADLINE_S)
    assert reader.returncode == 0, progress
    assert 0 < age_of(json.loads(output)) < 30


def is_ignoring(status):
    return status.get("cause") == "old_lineage"


@pytest.fixture
def outranked(make_feed, tmp_path):
    """A restored feed, and a daemon that has heard a higher lineage whose disk has since been lost."""
    feed, state, backup = make_feed(), tmp_path / "terminal", tmp_path / "backup"
    (server,) = feed.servers
    kestrel("backup", "--config", server.config, backup)
    server.stop()
    kestrel("restore", "--config", server.config, backup, "--above-lineage", 2**52)
    feed.start()
    kestrel("read", "K0001", "--config", feed.terminal_config, "--state", state)
    server.stop()
    shutil.rmtree(server.data)
    kestrel("restore", "--config", server.config, backup)
    feed.start()
    with Daemon(feed, state) as daemon:
        wait_until(lambda: (now := daemon.call("/v1/status")[1])["state"] == "live" or is_ignoring(now))
        yield feed, daemon


def test_a_restore_that_terminals_ignore_gives_no_answer_until_it_is_repeated_above(outranked, tmp_path):
    feed, daemon = outranked
    feed.redis().hset("K0001", "volume", 1)
    read = {"keys": ["K0001"], "timeout_ms": 500}
    status, refusal = daemon.call("/v1/read", read)
    assert (status, refusal["cause"]) == (503, "old_lineage")
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "ignored")
    feed.restore(tmp_path / "ignored", "--above-lineage", daemon.call("/v1/status")[1]["lineage"])
    answer = wait_until(lambda: (reply := daemon.call("/v1/read", read))[0] == 200 and reply[1])
    assert int(answer["records"][0]["values"]["volume"]) == 1


def test_a_terminal_that_hears_only_a_replaced_lineage_says_so(make_feed, tmp_path):
    import kestrel as package

    feed, state = make_feed(), tmp_path / "terminal"
    (server,) = feed.servers
    read = ("read", "K0001", "--config", feed.terminal_config, "--state", state)
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    server.stop()
    server.data.rename(tmp_path / "old disk")
    kestrel("restore", "--config", server.config, tmp_path / "backup", "--above-lineage", 2**52)
    feed.start()
    kestrel(*read)
    server.stop()
    server.lose_power()
    shutil.rmtree(server.data)
    (tmp_path / "old disk").rename(server.data)
    feed.start()

    with Daemon(feed, state) as daemon:
        wait_until(lambda: daemon.call("/v1/status")[1].get("cause") == "old_lineage")
        assert daemon.call("/v1/status")[1]["state"] == "stale"
    with package.Terminal(feed.terminal_config, state_folder=state) as terminal:
        wait_until(lambda: terminal.status().progress.cause == "old_lineage")
    wait_until(lambda: "STALE: only an earlier lineage" in kestrel(*read, "--timeout", 3, check=False).stderr)
