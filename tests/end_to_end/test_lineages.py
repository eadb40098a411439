"""Histories that fork: a second site, a rehearsal, a lone server's old disk, and a restart of all."""

import random
import re
import shutil
import time

import pytest
import redis

from harness import SCHEMA, Feed, kestrel, wait_until
from one_price import bid_of, read_bid, watching
from server_rig import Publisher, edit_settings, send_batch
from terminal_daemon import Daemon
from test_old_disks import recover_where_told


@pytest.fixture
def second_site(tmp_path):
    """Makes one from a feed's offline bundles, on other ports and the same air."""
    sites = []

    def make(feed):
        folder = shutil.copytree(
            feed.folder, tmp_path / "site" / "feed", ignore=shutil.ignore_patterns("data")
        )
        for file in folder.glob("*/server.toml"):
            file.write_text(
                re.sub(r"(?m)^port = (\d+)", lambda port: f"port = {int(port[1]) + 15_000}", file.read_text())
            )
        sites.append(Feed(folder))
        return sites[-1]

    yield make
    for site in sites:
        site.kill()
        shutil.rmtree(site.folder)


def check_that_it_refuses(site):
    def refuses(server):
        status = server.status()
        return status.get("role") == "standby" and "has been heard on the air" in status["refusing"]

    wait_until(lambda: all(map(refuses, site.servers)), "the old site to give way")
    for server in site.servers:
        assert not server.status()["air"]["sending"]
        with pytest.raises(redis.ResponseError, match="has been heard on the air"):
            server.redis().hset("K0001", "bid", "9.00")
        with pytest.raises(redis.ResponseError):
            server.redis().hget("K0001", "bid")
    status = kestrel("status", "--config", site.servers[0].config, check=False)
    assert status.returncode == 1 and "has been heard on the air" in status.stdout


def restore_on_empty_disks(site, backup, *options):
    first, *others = site.servers
    off = [word for other in others for word in ("--confirm-off", other.name)]
    kestrel("restore", "--config", first.config, backup, *off, *options)


def power_on(site):
    for server in site.servers:
        server.start()


@pytest.mark.parametrize("servers", [1, 3])
def test_an_old_site_gives_way_until_the_feed_is_moved_back(make_feed, second_site, tmp_path, servers):
    old = make_feed(servers=servers)
    new = second_site(old)
    kestrel("backup", "--config", old.servers[0].config, tmp_path / "out")
    old.kill()
    restore_on_empty_disks(new, tmp_path / "out")
    new.start()
    with watching(old, tmp_path) as answers:
        power_on(old)
        check_that_it_refuses(old)
        assert all(server.status()["takeovers"] == 0 for server in old.servers)
        new.redis().hset("K0001", "bid", "2.00")
        wait_until(lambda: answers() and bid_of(answers()[-1]) == "2.00", "the new site's update")

        kestrel("backup", "--config", new.servers[0].config, tmp_path / "back")
        new.kill()
        old.kill()
        power_on(old)
        check_that_it_refuses(old)

        old.restore(tmp_path / "back")
        old.start()
        assert old.redis().hget("K0001", "bid") == "2.00"
        old.redis().hset("K0001", "bid", "3.00")
        wait_until(lambda: bid_of(answers()[-1]) == "3.00", "the old site's update")
    power_on(new)
    check_that_it_refuses(new)


@pytest.mark.parametrize("servers", [1, 3])
def test_a_running_site_gives_way_to_a_mistaken_restore_and_recovers_its_own_data(
    make_feed, second_site, tmp_path, servers
):
    feed = make_feed(servers=servers)
    mistake, first = second_site(feed), feed.servers[0]
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    feed.redis().hset("K0001", "bid", "2.00")
    far_ahead = 2**52
    restore_on_empty_disks(mistake, tmp_path / "backup", "--above-lineage", far_ahead)
    mistake.start()
    check_that_it_refuses(feed)
    for server in feed.servers:  # The broadcaster stops at once, and not only when it goes unheard.
        assert "handing over" not in server.log.read_text().split("neither sending nor answering")[1]
    assert bid_of(read_bid(feed, tmp_path / "terminal")) == "1.00"

    mistake.kill()
    feed.kill()
    recover_where_told(feed, first)
    feed.start()
    assert first.status()["lineage"] > far_ahead
    assert bid_of(read_bid(feed, tmp_path / "terminal")) == "2.00"


def test_an_abandoned_lone_server_does_not_take_the_feed_back_from_a_silent_site(
    make_feed, second_site, tmp_path
):
    old = make_feed()
    new = second_site(old)
    kestrel("backup", "--config", old.servers[0].config, tmp_path / "out")
    old.kill()
    kestrel("restore", "--config", new.servers[0].config, tmp_path / "out")
    new.start().redis().hset("K0001", "bid", "2.00")
    successors = new.servers[0].status()["lineage"]
    new.kill()
    if int(old.start().servers[0].status()["lineage"]) > int(successors):
        pytest.fail(f"terminals follow the old site, whose bid is {old.redis().hget('K0001', 'bid')}")


def test_a_rehearsal_under_another_feed_id_disturbs_nobody_on_the_same_air(make_feed, tmp_path):
    feed, rehearsal = make_feed(), make_feed(records=None, start=False)
    live, stand_in, backup = feed.servers[0], rehearsal.servers[0], tmp_path / "backup"
    live.stop()
    (live.bundle / "signing.key").unlink()
    kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", live.bundle / "signing.key")
    feed.start().redis().hset("K0001", "bid", "2.00")
    kestrel("backup", "--config", live.config, backup)
    lineage = live.status()["lineage"]
    group = re.compile(r"239\.255\.77\.1:\d+")
    for file in (stand_in.config, rehearsal.terminal_config):
        file.write_text(group.sub(group.search(live.config.read_text())[0], file.read_text()))

    assert (
        "own feed id"
        in kestrel("restore", "--config", live.config, backup, "--rehearsal", check=False).stderr
    )
    kestrel("restore", "--config", stand_in.config, backup, "--rehearsal")
    rehearsal.start()
    assert bid_of(read_bid(rehearsal, tmp_path / "terminal")) == "2.00"
    live.redis().hset("K0001", "bid", "3.00")
    answer = read_bid(feed, tmp_path / "terminal")
    assert (bid_of(answer), int(answer["lineage"])) == ("3.00", lineage)


@pytest.mark.parametrize("copied", ["before its first start", "later"])
def test_terminals_never_mix_the_histories_of_a_lone_server_and_its_old_disk(make_feed, tmp_path, copied):
    feed = make_feed(start=copied == "later")
    server, copy = feed.servers[0], tmp_path / "copy"
    if server.running():
        server.stop()
    shutil.copytree(server.data, copy, ignore=shutil.ignore_patterns("*:0"))  # etcd's sockets
    feed.start().redis().hset("K0001", "bid", "2.00")

    def bids(daemon):
        request = {"keys": ["K0001", "K0900"], "fields": ["bid"], "timeout_ms": 100_000}
        status, answer = daemon.call("/v1/read", request)
        assert status == 200, answer
        return [record["values"]["bid"] for record in answer["records"]], answer["lineage"]

    with Daemon(feed, tmp_path / "sleeping") as sleeping:
        assert bids(sleeping)[0] == ["2.00", "900.00"]
    with Daemon(feed, tmp_path / "listening") as listening:
        before, lineage = bids(listening)
        assert before == ["2.00", "900.00"]
        last = server.status()["version"]
        server.lose_power()
        shutil.rmtree(server.data)
        copy.rename(server.data)
        feed.start()
        wait_until(lambda: server.status()["version"] > last + 10, "the new branch to pass the old one")
        server.redis().hset("K0900", "bid", "3.00")
        after, later_lineage = wait_until(lambda: (seen := bids(listening))[0][1] == "3.00" and seen)
        assert after == ["1.00", "3.00"] and int(later_lineage) > int(lineage)
    with Daemon(feed, tmp_path / "sleeping") as sleeping:
        assert bids(sleeping)[0] == ["1.00", "3.00"]


def test_a_lone_server_keeps_its_receipts_and_few_checkpoints_through_restarts(make_feed):
    feed = make_feed()
    server = feed.servers[0]
    writer = Publisher(feed.servers)
    writer.advance()
    writer.stop()
    for _ in range(3):
        server.kill()
        feed.start()
    writer.check(server)
    assert send_batch(server.redis(), writer.run_id, len(writer.replies) + 1, "NEXT", 1)[1] == 1
    assert len(list((server.data / "checkpoints").iterdir())) <= 2


def test_a_warm_terminal_reads_an_update_within_ten_seconds_of_a_restart_of_all_servers(make_feed, tmp_path):
    dice, keys = random.Random(1), [f"K{number}" for number in range(4000)]
    schema = SCHEMA | {"fields": [*SCHEMA["fields"], {"name": "note", "type": "text", "width": 256}]}
    records = "symbol,bid,note\n" + "".join(f"{key},1.00,x{dice.randbytes(120).hex()}\n" for key in keys)
    feed = make_feed(servers=3, schema=schema, records=records, rate=4_000_000)
    with Daemon(feed, tmp_path / "state") as daemon:
        assert daemon.call("/v1/read", {"keys": keys, "timeout_ms": 100_000})[0] == 200
        feed.kill()
        for server in feed.servers:  # The notes now take over 40 s to air.
            edit_settings(server, r"^rate_bits_per_s = .*", "rate_bits_per_s = 100_000")
        feed.start().redis().hset("K0", "bid", "2.00")
        end = time.monotonic() + 10
        while (left := end - time.monotonic()) > 0:
            status, answer = daemon.call("/v1/read", {"keys": keys, "timeout_ms": int(left * 1000) + 1})
            if status == 200 and answer["records"][0]["values"]["bid"] == "2.00":
                return
        pytest.fail(f"no answer with the update in 10 s: {str(answer)[:200]}")
