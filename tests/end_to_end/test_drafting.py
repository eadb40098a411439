"""Files as people save them, through `draft`, `create` and the overnight roll."""

import json

import pytest

from harness import SCHEMA, SHARE_PRICES, kestrel
from test_importing import contents, load, saved

DAY_ONE = "symbol,venue,last\n" + "".join(f"K{n},NSE,{n}.50\n" for n in range(10))
DAY_TWO = DAY_ONE.replace("K0,NSE,0.50\n", "").replace("K9,NSE,9.50", "K9,NSE,0.00\nNEW,NSE,0")


@pytest.fixture
def feed_of(make_feed, tmp_path):
    """Drafts a schema with the options, and creates a feed without them."""

    def make(text, *options, terms=SHARE_PRICES, **settings):
        file = saved(tmp_path, text)
        schema = json.loads(kestrel("draft", file, *terms, *options).stdout)
        return make_feed(schema=schema, records=file, **settings)

    return make


def test_a_drafted_feed_values_a_portfolio(feed_of, tmp_path):
    feed = feed_of(
        'Name,Symbol,Last Price,Close,Currency,Multiplier\nAlpha,AAA,"$1,010.50",9,USD,1\n'
        'Beta,="000001",N/A,20,USD,100\nFile Creation Time: 12:13,,,,,\n',
        terms=("--multiplier", "Multiplier", "--currency", "Currency", "--no-price", "none"),
    )
    holdings = saved(tmp_path, "Symbol,Quantity\nAAA,10\n000001,5\n")
    assert "20,105.00" in kestrel("value", holdings, "--config", feed.folder / "terminal.toml").stdout


def test_create_demands_what_the_prices_mean(tmp_path):
    file, schema = saved(tmp_path, DAY_ONE), tmp_path / "schema.json"
    schema.write_text(kestrel("draft", file, "--currency", "GBX").stdout)
    refused = kestrel("create", tmp_path / "feed", "--schema", schema, "--records", file, check=False)
    assert refused.returncode == 1 and not (tmp_path / "feed").exists()
    assert (
        "--multiplier" in refused.stderr
        and "--no-price" in refused.stderr
        and "--currency" not in refused.stderr
    )


def test_totals_are_unconfirmed_until_the_feed_has_a_multiplier(make_feed, tmp_path):
    def total():
        holdings = saved(tmp_path, "Symbol,Quantity\nK0100,1000\n")
        return kestrel("value", holdings, "--config", feed.terminal_config, check=False).stdout.splitlines()[
            0
        ]

    feed = make_feed(schema=SCHEMA | {"valuation": {"price": "last", "currency": "currency"}})
    assert total() == "UNCONFIRMED total 100,250.00 USD"
    kestrel("schema", "--multiplier", "0.01", "--config", feed.servers[0].config)
    assert total() == "Total 1,002.50 USD"


def test_a_roll_reads_the_file_as_create_did(make_feed, tmp_path):
    schema = json.loads(kestrel("draft", saved(tmp_path, DAY_ONE), *SHARE_PRICES).stdout)
    feed = make_feed("--no-value", "last=0.00", schema=schema, records=saved(tmp_path, DAY_ONE))
    kestrel("add-field", "bid", "--type", "int", "--config", feed.servers[0].config)
    load(feed, "-", "--replace", input=DAY_TWO)
    prices = contents(feed.redis(), ["last"])
    assert (prices["K8"], prices["K9"], prices["NEW"]) == (["8.50"], [None], [None])
    assert feed.redis().hget("K0", "dropped_on")


def test_the_commands_that_a_refusal_names_accept_the_file(feed_of, tmp_path):
    feed = feed_of(DAY_ONE, "--no-value", "last=0")
    config = ("--config", feed.servers[0].config)
    file = saved(tmp_path, "Close of 3 March 2025\n" + DAY_TWO + "Records: 10\n")
    refused = load(feed, file, "--replace", check=False)
    assert refused.returncode == 1 and "kestrel source draft" in refused.stderr
    assert feed.redis().hget("K9", "last") == "9.50"
    source = tmp_path / "main.toml"
    source.write_text(kestrel("source", "draft", file, "--name", "main", *config).stdout)
    kestrel("source", "apply", source, *config)
    load(feed, file, "--replace")
    assert feed.redis().hget("K9", "last") is None and feed.redis().hget("K0", "dropped_on")


def test_create_declares_a_source_that_was_edited(make_feed, tmp_path):
    schema = json.loads(kestrel("draft", saved(tmp_path, DAY_ONE), *SHARE_PRICES).stdout)
    (tmp_path / "schema.json").write_text(json.dumps(schema))
    file = saved(tmp_path, DAY_ONE.replace("last", "Px (INR)") + "End of file\n")
    draft = kestrel("source", "draft", file, "--name", "nse", "--schema", tmp_path / "schema.json").stdout
    source = tmp_path / "nse.toml"
    source.write_text(draft.replace('"Px (INR)"', '"Px (INR)", field = "last"'))
    feed = make_feed("--source", source, schema=schema, records=file)
    assert feed.redis().hget("K9", "last") == "9.50"
    file = saved(tmp_path, DAY_TWO.replace("last", "Px (INR)") + "End of file\n")
    load(feed, file, "--replace", "--source", "nse")
    assert feed.redis().hget("K0", "dropped_on")


def test_columns_of_a_file_with_no_header_cannot_change_places(feed_of, tmp_path):
    feed = feed_of("".join(f"K{n},{n}.25,5,100\n" for n in range(20)))
    swapped = saved(tmp_path, "".join(f"K{n},{n}.75,100,5\n" for n in range(20)))
    assert load(feed, swapped, "--replace", check=False).returncode == 1
    assert feed.redis().hmget("K1", "column_2", "column_3") == ["1.25", "5"]


@pytest.mark.parametrize("option", [["--keep-line", "3"], ["--all-rows"], ["--unit", "pence"]])
def test_an_option_that_steered_a_guess_names_its_successor(tmp_path, option):
    done = kestrel("draft", saved(tmp_path, DAY_ONE), *option, check=False)
    assert done.returncode == 2 and "kestrel source draft" in done.stderr
