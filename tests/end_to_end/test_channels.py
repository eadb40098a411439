"""The servers and the operator's commands, on a feed of several channels."""

import csv
import json
import re
import subprocess
import tomllib
import urllib.request

import pytest
import redis

from harness import KESTREL, RECORDS, SCHEMA, kestrel, wait_until
from rig.programs import running
from server_rig import Publisher

CHANNELS = ("--channel", "options=K02,K05", "--channel", "futures=K025")
KEYS = [f"K{number:04}" for number in range(1, 1001)]


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed(*CHANNELS, "--cap", "futures=300000", servers=3, rate=4_000_000)


def records_by_channel(feed):
    return {channel["name"]: channel["records"] for channel in feed.broadcaster_status()["channels"]}


def terminal_file(feed, path, *channels):
    path.write_text(f"channels = {json.dumps(channels)}\n" + feed.terminal_config.read_text())
    return path


def read_volumes(config, state, *keys):
    options = ["--config", config, "--state", state, "--fields", "volume", "--csv"]
    return [row["volume"] for row in csv.DictReader(kestrel("read", *keys, *options).stdout.splitlines())]


def test_a_batch_across_channels_commits_whole_or_not_at_all(feed, tmp_path):
    client = feed.redis()
    keys = ["K0001", "K0200", "K0250"]
    client.pipeline().hset(keys[0], "volume", 1).hset(keys[1], "volume", 2).hset(
        keys[2], "volume", 3
    ).execute()
    client.hset("K0251", "name", "x" * 10_000)
    failing = client.pipeline().hset(keys[0], "volume", 7).hset(keys[1], "volume", 8)
    with pytest.raises(redis.ResponseError):
        failing.hset("K0251", "currency", "y" * 10_000).execute()
    assert [client.hget(key, "volume") for key in keys] == ["1", "2", "3"]
    assert read_volumes(feed.terminal_config, tmp_path, *keys) == ["1", "2", "3"]


def test_a_scan_goes_through_every_channel_in_key_order_on_any_server(feed):
    for server in feed.servers:
        assert list(server.redis().scan_iter(count=37)) == KEYS
    cursor, _ = feed.servers[0].redis().scan(count=500)
    assert feed.servers[1].redis().scan(cursor, count=37)[1] == KEYS[:37]
    assert feed.redis().dbsize() == 1000


def test_the_status_and_the_metrics_show_each_channel(feed):
    assert records_by_channel(feed) == {"rest": 800, "options": 190, "futures": 10}
    text = kestrel("status", feed.servers[0].config).stdout
    assert re.search(r"futures +239\.255\.79\.1:\d+ +10 .* on air", text)
    port = tomllib.loads(feed.servers[0].config.read_text())["servers"][0]["port"] + 1
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()
    assert 'kestrel_server_channel_records{channel="options"} 190' in metrics


def test_each_channel_has_a_group_of_its_own_and_keeps_to_its_cap(feed, tmp_path):
    options = ["--seconds", 3, "--json", "--record", tmp_path / "air"]
    heard = json.loads(kestrel("inspect", "--config", feed.terminal_config, *options).stdout)["channels"]
    assert list(heard) == ["rest", "options", "futures"]
    assert heard["futures"]["peak_mbit_s"] <= 0.3
    assert list(json.loads(kestrel("inspect", "--from", tmp_path / "air", "--json").stdout)["channels"]) == [
        "0",
        "1",
        "2",
    ]


def test_a_relay_passes_the_channels_that_it_is_asked_for(feed, tmp_path):
    group = tomllib.loads(feed.terminal_config.read_text())["lines"][0]["address"]
    for chosen, expected in [([], ["rest", "options", "futures"]), (["--channels", "futures"], ["futures"])]:
        local = f"239.254.1.1:{9000 + 2 * len(chosen)}"
        (tmp_path / "terminal.toml").write_text(feed.terminal_config.read_text().replace(group, local))
        options = ["--listen", group, "--listen-interface", "lo", "--to", local, "--interface", "lo"]
        with running(KESTREL, "relay", *options, "--config", feed.terminal_config, *chosen):
            survey = kestrel(
                "inspect", "--config", tmp_path / "terminal.toml", "--seconds", 4, "--json", check=False
            )
        assert [name for name, heard in json.loads(survey.stdout)["channels"].items() if heard] == expected


def test_a_channel_that_is_not_heard_refuses_only_the_batches_that_touch_it(make_feed):
    feed = make_feed(*CHANNELS, "--send-to", "127.0.0.1:9100", start=False)
    group = tomllib.loads(feed.terminal_config.read_text())["lines"][0]["address"]
    relay = [KESTREL, "relay", "--listen", "127.0.0.1:9100", "--to", group, "--interface", "lo"]
    with running(*relay):
        client = feed.start().redis()
    with running(*relay, "--channels", "0,2"):
        wait_until(
            lambda: [it["on_air"] for it in feed.servers[0].status()["channels"]] == [True, False, True]
        )
        wait_until(lambda: feed.servers[0].status()["unheard_s"] > 1.3)
        assert any("Channel options is not heard" in it for it in feed.servers[0].status()["problems"])
        with pytest.raises(redis.ResponseError, match="no monitor hears the air, on channel options"):
            client.hset("K0200", "volume", 1)
        client.pipeline().hset("K0001", "volume", 1).hset("K0250", "volume", 1).execute()
    with running(*relay):
        feed.wait_until_healthy()
        client.hset("K0200", "volume", 1)


def test_a_live_feed_is_split_through_a_takeover_and_restored_with_its_channels(make_feed, tmp_path):
    feed = make_feed(servers=3, rate=1_000_000)
    publisher = Publisher(feed.servers, "K03")
    publisher.advance()
    command = [KESTREL, "add-channel", "moved", "K0", "--config", feed.servers[0].config]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as adding:
        assert "239.255.78.1" in adding.stdout.readline()
        feed.broadcaster().kill()
        assert adding.communicate(timeout=90)[0].endswith("now carries its keys.\n")
    publisher.advance()
    publisher.check(feed.start().servers[0])
    expected = {"rest": 1, "moved": 999 + len(publisher.replies)}
    assert records_by_channel(feed) == expected
    assert "now carries" in kestrel(*command[1:]).stdout
    assert "other prefixes" in kestrel("add-channel", "moved", "K1", *command[4:], check=False).stderr

    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    feed.restore(tmp_path / "backup")
    feed.wait_until_healthy()
    assert records_by_channel(feed) == expected
    wait_until(lambda: feed.broadcaster_status()["channels"][0]["spare_copies"] == 0, "the old copies to go")
    assert read_volumes(feed.terminal_config, tmp_path, "K0007", "K1000", "K03:1") == ["700", "100000", "1"]


def test_a_plan_sizes_each_channel_and_each_kind_of_terminal(tmp_path):
    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA))
    (tmp_path / "records.csv").write_text(RECORDS)
    command = [
        "plan",
        tmp_path / "records.csv",
        "--schema",
        tmp_path / "schema.json",
        "--updates-per-second",
        100,
    ]
    command += ["--rate", 2_000_000, *CHANNELS, "--terminal"]
    plan = json.loads(kestrel(*command, "options,futures=4000000", "--json").stdout)
    assert [channel["records"] for channel in plan["channels"]] == [800, 190, 10]
    assert 0 < plan["terminals"][0]["headroom_bytes"] < 4_000_000 < plan["headroom_bytes"]
    assert "the feed's are rest, options, futures" in kestrel(*command, "bonds=4000000", check=False).stderr
