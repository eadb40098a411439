"""The source of a feed's first file drops no key that is somebody else's."""

import pytest
import redis

from harness import kestrel
from publisher_rig import client, publisher
from test_known_faults import known_fault

SCHEMA = {"key": "symbol", "fields": [{"name": "symbol", "type": "text"}, {"name": "note", "type": "text"}]}
PRINTED = SCHEMA | {
    "version": 1,
    "fields": [*SCHEMA["fields"], {"name": "dropped_on", "type": "int"}],
    "groups": [["note", "dropped_on"]],
}


def roll(feed, tmp_path, *options, terms=()):
    (tmp_path / "day.csv").write_text("symbol,note\nEQ:A,x\nEnd of file\n")
    reach = ["--config", feed.servers[0].config, *options]
    draft = kestrel("source", "draft", tmp_path / "day.csv", "--name", "main", *terms, *reach)
    (tmp_path / "main.toml").write_text(draft.stdout)
    kestrel("source", "apply", tmp_path / "main.toml", *reach)
    kestrel("load", tmp_path / "day.csv", "--replace", "--max-delete-percent", 100, *reach)


@pytest.mark.parametrize("terms", [(), ("--foreign-prefixes", "FX:")], ids=["undeclared", "declared"])
def test_keys_under_another_publishers_prefix_are_marked_unless_they_are_foreign(make_feed, tmp_path, terms):
    feed = make_feed("--publisher", "shares", schema=SCHEMA, records="symbol,note\nEQ:A,x\nEQ:B,x\nFX:A,x\n")
    publisher(feed, "add", "rates", "--key-prefixes", "FX:")
    roll(feed, tmp_path, "--publisher", "shares", terms=terms)
    shares = client(feed, feed.servers[0], "shares")
    assert list(shares.scan_iter()) == ["EQ:A", "EQ:B", "FX:A"]
    assert shares.hget("EQ:B", "dropped_on")
    assert bool(shares.hget("FX:A", "dropped_on")) == (not terms)


def test_the_keys_of_an_export_stay_and_a_deleted_one_needs_room_for_its_mark(make_feed, tmp_path):
    feed = make_feed(
        "--keep-marks", schema=PRINTED, records="symbol,note,dropped_on\nEQ:A,x,\nEQ:B,x,20250225\nFX:A,x,\n"
    )
    roll(feed, tmp_path)
    assert feed.redis().hget("EQ:B", "dropped_on") == "20250225"
    kestrel("source", "purge", "main", "--keys", "-", "--config", feed.servers[0].config, input="EQ:B\n")
    with pytest.raises(redis.ResponseError, match="no room for its mark"):
        feed.redis().hset("EQ:B", "note", "n" * 16_380)
    assert list(feed.redis().scan_iter()) == ["EQ:A", "FX:A"]


@pytest.mark.parametrize(
    "export",
    [
        "symbol,note,dropped_on\nEQ:A,x,\nEQ:B,x,\n",
        "key,note,present\nEQ:A,x,1\nEQ:B,x,1\n",
        "symbol,note\nEQ:A,x\nEQ:B,x\n",
    ],
    ids=["all fields", "some", "cut down"],
)
def test_a_key_that_is_delisted_just_after_an_export_is_marked(make_feed, tmp_path, export):
    feed = make_feed(schema=PRINTED, records=export)
    roll(feed, tmp_path)
    assert feed.redis().hget("EQ:B", "dropped_on")


def test_a_source_that_is_no_toml_stops_no_other(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records="symbol,note\nEQ:A,x\nEQ:B,x\n")
    feed.redis().execute_command("KESTREL.LOAD", "SOURCE", "odd", "[")
    roll(feed, tmp_path)
    listed = kestrel("source", "list", "--config", feed.servers[0].config).stdout
    assert [line.split()[:3] for line in listed.splitlines()[1:]] == [
        ["main", "lists", "1"],
        ["odd", "invalid", "0"],
    ]


@known_fault("only the broadcaster checks that a mark fits, when that part comes")
def test_a_roll_in_parts_that_has_no_room_for_a_mark_changes_nothing(make_feed, tmp_path):
    def day(bid):
        return "symbol,bid\n" + "".join(f"K{n:05},{bid + n % 700}\n" for n in range(20_000))

    def fits(length):
        try:
            return writer.hset("LAST", "note", "n" * length) is not None
        except redis.ResponseError:
            return False

    schema = SCHEMA | {"fields": [*SCHEMA["fields"], {"name": "bid", "type": "int"}]}
    feed = make_feed(schema=schema, records=day(1000) + "LAST,1000\n", rate=40_000_000)
    writer = feed.redis()
    assert any(fits(length) for length in range(16_384, 16_340, -1))
    (tmp_path / "day.csv").write_text(day(1001))
    options = "--config", feed.servers[0].config, "--replace", "--air-percent", 0.8
    assert "no room for its mark" in kestrel("load", tmp_path / "day.csv", *options, check=False).stderr
    if writer.hget("K00000", "bid") != "1000":
        pytest.fail("the first parts are published")
