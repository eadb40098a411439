"""Files as people save them, through `draft`, `create` and the overnight roll."""

import json

import pytest

from harness import kestrel
from test_importing import contents, load, saved

DAY_ONE = "symbol,venue,last\n" + "".join(f"K{n},NSE,{n}.50\n" for n in range(10))
DAY_TWO = DAY_ONE.replace("K0,NSE,0.50\n", "").replace("K9,NSE,9.50", "K9,NSE,0.00\nNEW,NSE,0")


@pytest.fixture
def feed_of(make_feed, tmp_path):
    """Drafts a schema with the options, and creates a feed without them."""

    def make(text, *options, **settings):
        file = saved(tmp_path, text)
        schema = json.loads(kestrel("draft", file, *options).stdout)
        return make_feed(schema=schema, records=file, **settings)

    return make


def test_a_drafted_feed_values_a_portfolio(feed_of, tmp_path):
    feed = feed_of(
        'Name,Symbol,Last Price,Close,Currency,Multiplier\nAlpha,AAA,"$1,010.50",9,USD,1\n'
        'Beta,="000001",N/A,20,USD,100\nFile Creation Time: 12:13,,,,,\n'
    )
    holdings = saved(tmp_path, "Symbol,Quantity\nAAA,10\n000001,5\n")
    assert "20,105.00" in kestrel("value", holdings, "--config", feed.folder / "terminal.toml").stdout


def test_a_roll_reads_the_file_as_create_did(make_feed, tmp_path):
    schema = json.loads(kestrel("draft", saved(tmp_path, DAY_ONE)).stdout)
    feed = make_feed("--no-value", "last=0.00", schema=schema, records=saved(tmp_path, DAY_ONE))
    kestrel("add-field", "bid", "--type", "int", "--config", feed.servers[0].config)
    load(feed, "-", "--replace", input=DAY_TWO)
    prices = contents(feed.redis(), ["last"])
    assert (prices["K8"], prices["K9"], prices["NEW"], "K0" in prices) == (["8.50"], [None], [None], False)
    load(feed, saved(tmp_path, DAY_TWO), "--only-these-options")
    assert feed.redis().hget("K9", "last") == "0.00"


def test_a_roll_deletes_only_what_its_own_files_listed(feed_of, tmp_path):
    feed = feed_of(DAY_ONE)
    client = feed.redis()
    client.hset("EURUSD", mapping={"venue": "NSE", "last": "1.10"})
    load(feed, saved(tmp_path, "symbol,venue,last\nB1,NSE,1\nB2,NSE,2\n"))
    plan = load(feed, saved(tmp_path, DAY_TWO), "--replace").stdout
    assert "1 to delete: 'K0'" in plan and "3 kept" in plan
    client.hset("K0", "last", "7")
    load(feed, saved(tmp_path, DAY_TWO.replace("NEW,NSE,0\n", "")), "--replace")
    load(feed, saved(tmp_path, "symbol,venue,last\nB2,NSE,2\n"), "--replace", "--max-delete-percent", 50)
    assert set(client.scan_iter()) == {f"K{n}" for n in range(10)} | {"EURUSD", "B2"}
    load(feed, saved(tmp_path, DAY_ONE), "--replace", "--delete-others")
    assert set(client.scan_iter()) == {f"K{n}" for n in range(10)}


def test_a_roll_keeps_the_keys_that_the_settings_give_to_another_publisher(feed_of, tmp_path):
    feed = feed_of(DAY_ONE + "FX:EURUSD,NSE,1.10\n", start=False)
    with open(feed.servers[0].config, "a") as settings:
        settings.write(f'\n[[publishers]]\nname = "files"\ncredential = "{"a" * 32}"\n')
        settings.write(f'[[publishers]]\nname = "fx"\ncredential = "{"b" * 32}"\nkey_prefixes = ["FX:"]\n')
    feed.start()
    plan = load(feed, saved(tmp_path, DAY_TWO), "--replace", "--publisher", "files").stdout
    assert "1 to delete: 'K0'" in plan and "1 kept" in plan
