"""The manual names every setting, and a feed answers at the ends of their ranges."""

import json
import random
import re

import pytest

from harness import ROOT, kestrel, wait_until
from server_rig import edit_settings
from terminal_daemon import Daemon

EXTREMES = {
    "least": """design_loss = 0
        design_burst_ms = 0
        price_period_s = 1
        history_share = 0
        hot_records = 0
        hot_period_s = 1
        hot_share = 0.001
        repair_window_s = 1
        repair_share = 0.01
        first_repair_speed = 0.1
        other_repair_speed = 0.1
        terminal_cache_bytes = 256_000
        rate_bits_per_s = 64_000""",
    "most": """design_loss = 0.3
        design_burst_ms = 500
        price_period_s = 600
        history_share = 0.5
        hot_records = 1_000_000
        hot_period_s = 600
        hot_share = 0.25
        repair_window_s = 60
        repair_share = 0.5
        first_repair_speed = 20
        other_repair_speed = 20
        max_packet_bytes = 9000
        rate_bits_per_s = 2_000_000""",
}


@pytest.mark.parametrize("line", [r"^format = .*", r"^\[\[servers\]\]", r"^\[air\]", r"^\[\[publishers\]\]"])
def test_the_manual_names_every_setting(make_feed, line):
    (server,) = make_feed(start=False).servers
    server.config.write_text(server.config.read_text() + "[[publishers]]\n")
    edit_settings(server, line, r"\g<0>\nunheard_of = 1")
    refusal = kestrel("serve", server.config, check=False).stderr
    names = refusal.strip().partition("The settings here are: ")[2].split(", ")
    manual = (ROOT / "docs" / "install.md").read_text()
    assert len(names) > 4, refusal
    assert [name for name in names if not re.search(rf"`\[*{name}\b", manual)] == []


@pytest.mark.parametrize("extreme", EXTREMES)
def test_a_feed_answers_at_the_ends_of_the_ranges(make_feed, tmp_path, extreme):
    server = '[[servers]]\nname = "s1"\nhost = "127.0.0.1"\nport = 9400\n'
    (tmp_path / "feed.toml").write_text(f'{server}[air]\ngroup = "239.255.77.9:7651"\n{EXTREMES[extreme]}\n')
    feed = make_feed("--config", tmp_path / "feed.toml")
    feed.redis().hset("K0007", "name", "Renamed")
    answer = json.loads(kestrel("read", "K0007", "K0900", "--json", "--config", feed.terminal_config).stdout)
    assert [record["values"]["name"] for record in answer["records"]] == ["Renamed", "Company 900"]


def test_a_design_loss_that_would_fill_the_air_is_refused(make_feed):
    (server,) = make_feed(start=False).servers
    edit_settings(server, r"^design_loss = .*", "design_loss = 0.3")
    edit_settings(server, r"^rate_bits_per_s = .*", "rate_bits_per_s = 64_000")
    assert (
        "wanted at most 0.07 at 64000 bit/s, found 0.3" in kestrel("serve", server.config, check=False).stderr
    )


@pytest.mark.parametrize("cache_bytes, warned", [(63_000_000, True), (64_000_000, False)])
def test_a_terminal_warns_of_a_smaller_cache_than_the_feed_counts_on(feed, tmp_path, cache_bytes, warned):
    config = tmp_path / "terminal.toml"
    config.write_text(feed.terminal_config.read_text().replace("= 64000000", f"= {cache_bytes}"))
    with Daemon(feed, tmp_path / "state", config) as daemon:
        assert daemon.call("/v1/read?key=K0001")[0] == 200
        wait_until(lambda: daemon.call("/v1/status")[1]["readings"]["all_groups_live"], "whole records")
        assert ("counts on a cache of 64000000" in str(daemon.call("/v1/status")[1]["warnings"])) == warned


def test_a_cache_without_room_beside_the_models_refuses_reads_and_names_a_size(make_feed, tmp_path):
    chance = random.Random(1)
    names = [f"phrase{number}" for number in range(10)]
    phrases = [chance.randbytes(20).hex() for _ in range(300)]
    rows = [["symbol", *names]] + [[f"K{key:04}", *chance.choices(phrases, k=10)] for key in range(3000)]
    schema = {
        "key": "symbol",
        "fields": [{"name": name, "type": "text"} for name in rows[0]],
        "groups": [[name] for name in names],
    }
    feed = make_feed(schema=schema, records="".join(",".join(row) + "\n" for row in rows), rate=8_000_000)
    config = tmp_path / "terminal.toml"
    config.write_text(feed.terminal_config.read_text().replace("= 64000000", "= 256000"))
    with Daemon(feed, tmp_path / "state", config) as daemon:
        wait_until(lambda: "reads are refused" in str(daemon.call("/v1/status")[1]["warnings"]), "a warning")
        status, reply = daemon.call("/v1/read?key=K0001")
        assert status == 400 and "raise cache_bytes to at least" in reply["reason"]
