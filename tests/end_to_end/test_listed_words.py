"""A feed of prose that crowds its cache is coded with lists of words, which it must never lose."""

import json
import random

import kestrel as library

from harness import DEADLINE_S, SCHEMA, kestrel

CACHE_BYTES = 1_500_000
WORDS = ["Northern", "Mining", "Holdings", "Société", "Harbour", "Trust", "of", "and"]


def crowded_market():
    dice = random.Random(1)
    return "symbol,bid,name,token\n" + "".join(
        f"K{n:05},1.00,{' '.join(dice.choices(WORDS, k=6))},{dice.randbytes(300).hex()}\n"
        for n in range(4400)
    )


def test_words_outlast_a_new_field_new_rules_a_takeover_a_restart_and_a_restore(make_feed, tmp_path):
    schema = {
        **SCHEMA,
        "fields": [*SCHEMA["fields"], {"name": "token", "type": "text"}],
    }
    feed = make_feed(
        "--cache-bytes",
        CACHE_BYTES,
        servers=3,
        schema=schema,
        records=crowded_market(),
        rate=8_000_000,
    )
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
    # A stored list gives each word after its length.
    assert b"\x08Northern" in backup.read_bytes()
