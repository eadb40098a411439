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
    assert (prices["K8"], prices["K9"], prices["NEW"]) == (["8.50"], [None], [None])
    assert feed.redis().hget("K0", "dropped_on")
