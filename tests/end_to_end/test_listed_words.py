"""A feed of prose that crowds its cache is coded with lists of words, which it must never lose."""

import json
import random

import kestrel as library

from harness import DEADLINE_S, SCHEMA, Feed, kestrel
from test_rebuild import command, rebuild
from test_seats import seats, write_list

CACHE_BYTES = 1_500_000
WORDS = ["Northern", "Mining", "Holdings", "Société", "Harbour", "Trust", "of", "and"]


def crowded_market():
    dice = random.Random(1)
    return "symbol,bid,name,token\n" + "".join(
        f"K{n:05},1.00,{' '.join(dice.choices(WORDS, k=6))},{dice.randbytes(300).hex()}\n"
        for n in range(4400)
    )


def crowded_feed(make_feed, *options, servers=1):
    schema = {**SCHEMA, "fields": [*SCHEMA["fields"], {"name": "token", "type": "text"}]}
    market = {"schema": schema, "records": crowded_market(), "rate": 8_000_000}
    return make_feed("--cache-bytes", CACHE_BYTES, *options, servers=servers, **market)


def has_words(feed, folder):
    """A stored list gives each word after its length."""
    command(feed, "backup", folder / "probe")
    return b"\x08Northern" in (folder / "probe").read_bytes()


def test_words_outlast_a_new_field_new_rules_a_takeover_a_restart_and_a_restore(make_feed, tmp_path):
    feed = crowded_feed(make_feed, servers=3)
    config, backup = feed.servers[0].config, tmp_path / "backup"

    def write_and_read(name):
        feed.redis().hset("K00007", "name", name)
        with library.Terminal(feed.terminal_config, state_folder=tmp_path / "state") as terminal:
            assert terminal.read(["K00007"], timeout=DEADLINE_S)["K00007"]["name"] == name

    write_and_read("Harbour Trust of Ærø, and  Mining")
    kestrel("add-field", "extra", "--type", "int", "--config", config)
    (tmp_path / "rules.json").write_text(json.dumps({"valuation": {"price": "ask"}}))
    kestrel("schema", "--config", config, "--apply", tmp_path / "rules.json")
    kestrel("handover", "--config", config)
    feed.wait_until_healthy()
    write_and_read("Northern Société")
    kestrel("backup", "--config", config, backup)
    feed.redis().hset("K00008", "name", "Mining and Holdings")
    feed.kill()
    assert feed.start().redis().hget("K00008", "name") == "Mining and Holdings"
    feed.restore(backup)
    feed.wait_until_healthy()
    write_and_read("Trust of Trust")
    assert has_words(feed, tmp_path)


def test_an_encrypted_feed_has_no_words_that_a_later_channel_could_leak(make_feed, tmp_path):
    assert not has_words(crowded_feed(make_feed, "--encrypted"), tmp_path)


def test_a_feed_with_words_and_seats_gains_a_channel_only_after_a_rebuild(make_feed, tmp_path):
    old = crowded_feed(make_feed)
    seats(old, "prepare", "--root", old.folder / "root.key")
    split = "add-channel", "research", "K04", "--no-wait"
    assert "First drop them" in command(old, *split, check=False).stderr
    assert rebuild(old, tmp_path, lambda *_: None).returncode == 0
    old.kill()
    new = Feed(tmp_path / "rebuilt")
    try:
        command(new.start(), *split)
        assert not has_words(new, tmp_path)
    finally:
        new.kill()


def test_a_feed_with_words_and_channels_gets_seats_only_without_those(make_feed, tmp_path):
    feed = crowded_feed(make_feed)
    command(feed, "add-channel", "research", "R:", "--no-wait")
    assert "First drop them" in seats(feed, "prepare", "--root", feed.folder / "root.key", check=False).stderr
    command(feed, "backup", tmp_path / "backup")
    feed.restore(tmp_path / "backup", "--clear-air", "--seats", write_list(tmp_path, {1: "*"}))
    assert not has_words(feed, tmp_path)
    with library.Terminal(feed.terminal_config, state_folder=tmp_path / "state") as terminal:
        name = terminal.read(["K00007"], timeout=DEADLINE_S)["K00007"]["name"]
    assert name == feed.redis().hget("K00007", "name")
