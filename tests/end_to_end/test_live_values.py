"""A file that lists instruments undoes no price that a stream has written."""

from concurrent.futures import ThreadPoolExecutor

from harness import kestrel, wait_until
from publisher_rig import client, publisher

MORNING = "symbol,last,name\nEQ:A,10.00,Alpha\nFX:B,20.00,Beta\n"
NOON = "symbol,last,name\nEQ:A,10.00,Alpha plc\nEQ:C,30.00,Gamma\nFX:B,21.00,Beta\n"


def test_a_file_leaves_a_streams_prices_while_its_terms_say_that_it_is_one(make_feed, tmp_path):
    def load(*options, check=True):
        reach = "--config", feed.servers[0].config, "--publisher", "reference"
        return kestrel("load", tmp_path / "noon.csv", *reach, *options, check=check)

    def prices():
        return [quotes.hget(key, "last") for key in ("EQ:A", "EQ:C", "FX:B")]

    feed = make_feed("--publisher", "reference", records=MORNING)
    publisher(feed, "add", "quotes", "--key-prefixes", "EQ:")
    quotes = client(feed, feed.servers[0], "quotes")
    quotes.hset("EQ:A", "last", "11.00")
    (tmp_path / "noon.csv").write_text(NOON)
    plan = load().stdout
    assert prices() == ["11.00", "30.00", "21.00"] and quotes.hget("EQ:A", "name") == "Alpha plc"
    assert "1 in 'last'" in plan and "1 in 'name'" in plan
    assert "1 values of 'last' differ and stay, as 'quotes' streams that field" in plan

    publisher(feed, "set", "quotes", "--occasional")
    assert "1 values of 'last' differ and stay" in load().stdout
    (tmp_path / "noon.csv").write_text(NOON.replace("10.00", "10.50"))
    assert "only_when_listing" in load(check=False).stderr
    assert "--overrule" in load("--trust-file", check=False).stderr
    assert prices()[0] == "11.00"
    load("--overrule", "streams")
    assert prices()[0] == "10.50"


def test_a_file_leaves_the_prices_that_an_heir_has_yet_to_write(make_feed, tmp_path):
    feed = make_feed("--publisher", "reference", records=MORNING)
    for name in "quotes", "shares", "later":
        publisher(feed, "add", name)
    client(feed, feed.servers[0], "quotes").hset("EQ:A", "last", "11.00")
    (tmp_path / "noon.csv").write_text(NOON.replace("10.00,Alpha plc", "10.50,Alpha"))
    for old, heir in ("quotes", "shares"), ("shares", "later"):
        publisher(feed, "set", old, "--key-prefixes", "FX:", "--heirs", heir)
        kestrel("load", tmp_path / "noon.csv", "--config", feed.servers[0].config, "--publisher", "reference")
        reader = client(feed, feed.servers[0], heir)
        assert [reader.hget(key, "last") for key in ("EQ:A", "EQ:C", "FX:B")] == ["11.00", "30.00", "21.00"]


def test_no_first_tick_is_undone_by_a_load_in_several_batches(make_feed, tmp_path):
    def day(price):
        return "symbol,last,name\n" + "".join(
            f"{key},{price + n % 97}.00,A{n}\n" for n, key in enumerate(keys)
        )

    keys = [f"EQ:{number:05}" for number in range(20_000)]
    feed = make_feed("--publisher", "reference", servers=3, records=day(100))
    publisher(feed, "add", "quotes")
    quotes = client(feed, feed.servers[1], "quotes")
    (tmp_path / "next.csv").write_text(day(101))
    reach = "--config", feed.servers[0].config, "--publisher", "reference", "--air-percent", "2"
    with ThreadPoolExecutor() as pool:
        load = pool.submit(kestrel, "load", tmp_path / "next.csv", *reach)
        wait_until(lambda: load.done() or quotes.hget(keys[0], "last") == "101.00", "the first batch")
        ticked = keys[-50:]
        assert quotes.hget(ticked[0], "last") == f"{100 + 19_950 % 97}.00", "the load was too quick"
        batch = quotes.pipeline()
        for key in ticked:
            batch.hset(key, "last", "7.00")
        batch.execute()
        load.result()
    assert {quotes.hget(key, "last") for key in ticked} == {"7.00"}
    assert quotes.hget(keys[-51], "last") == f"{101 + 19_949 % 97}.00"


def test_a_file_undoes_no_price_of_a_publisher_that_is_forgotten(make_feed, tmp_path):
    def load(text, *options):
        (tmp_path / "noon.csv").write_text(text)
        reach = "--config", feed.servers[0].config, "--publisher", "reference"
        return kestrel("load", tmp_path / "noon.csv", *reach, *options, check=False)

    feed = make_feed("--publisher", "reference", records=MORNING)
    publisher(feed, "add", "quotes")
    publisher(feed, "add", "heir", "--key-prefixes", "EQ:")
    for key in "EQ:A", "FX:B":
        client(feed, feed.servers[0], "quotes").hset(key, "last", "11.00")
    publisher(feed, "set", "quotes", "--key-prefixes", "FX:", "--heirs", "heir")
    publisher(feed, "remove", "quotes")
    publisher(feed, "forget", "quotes")
    reader = client(feed, feed.servers[0], "reference")
    assert load(MORNING).returncode == 0
    refused = load(NOON)
    assert refused.returncode == 1 and "'last' of 'FX:B'" in refused.stderr
    assert [reader.hget(key, "last") for key in ("EQ:A", "FX:B")] == ["11.00", "11.00"]
    assert load(NOON.replace("10.00,Alpha plc", "10.50,Alpha"), "--overrule", "stale").returncode == 0
    assert [reader.hget(key, "last") for key in ("EQ:A", "FX:B")] == ["11.00", "21.00"]


def test_a_feed_that_is_rebuilt_from_a_file_asks_once_before_it_replaces_a_price(make_feed, tmp_path):
    def load(text, *options):
        (tmp_path / "noon.csv").write_text(text)
        return kestrel("load", tmp_path / "noon.csv", "--config", server.config, *options, check=False)

    root = make_feed(records=MORNING, start=False).folder / "root.key"
    (server,) = make_feed("--root", root, "--clear-air", records=MORNING.replace("10.00", "11.00")).servers
    assert "before the upgrade or the rebuild" in load(MORNING).stderr
    assert server.redis().hget("EQ:A", "last") == "11.00"
    assert load(MORNING, "--overrule", "stale").returncode == 0
    assert load(NOON).returncode == 0
    assert server.redis().hget("FX:B", "last") == "21.00"
