"""A wrong guess in a schema is mended while terminals run: live, or by rebuilding the feed."""

import contextlib
import json
import shutil
import signal
import threading
import time
import tomllib

import kestrel as library
import pytest

from harness import DEADLINE_S, RECORDS, SCHEMA, Feed, kestrel, wait_until
from terminal_daemon import Daemon, next_update

HOLDINGS = "K0001,10\n"


def apply(feed, folder, change, check=True):
    (folder / "change.json").write_text(json.dumps(change))
    return kestrel(
        "schema", "--config", feed.servers[0].config, "--apply", folder / "change.json", check=check
    )


def live_schema(feed):
    return json.loads(kestrel("schema", "--config", feed.servers[-1].config).stdout)


def total(update):
    return update["totals"][0]["value"] if update["state"] == "live" else None


def test_open_valuations_follow_new_rules_which_outlast_a_restart(make_feed, tmp_path):
    feed = make_feed(servers=3)
    with Daemon(feed, tmp_path / "state") as daemon, daemon.open("/v1/value/watch", HOLDINGS) as updates:
        assert total(next_update(updates, total)) == "12.50"
        rules = {"price": "ask", "currency": "currency", "multiplier": "volume"}
        apply(feed, tmp_path, {"valuation": rules})
        assert total(next_update(updates, lambda update: total(update) not in (None, "12.50"))) == "1500.00"
        assert daemon.call("/v1/feed")[1]["valuation"] == rules
    feed.kill()
    schema = live_schema(feed.start())
    assert (schema["version"], schema["valuation"]) == (2, rules)
    assert "version 2" in apply(feed, tmp_path, schema).stdout


def test_a_misspelt_member_is_refused_beside_a_good_one(make_feed, tmp_path):
    feed = make_feed()
    refused = apply(feed, tmp_path, {"valuation": {"price": "ask"}, "improt": {"trim": True}}, check=False)
    assert refused.returncode == 1 and "'improt'" in refused.stderr
    assert live_schema(feed)["version"] == 1


NEW_RULES = {"valuation": {"price": "ask", "currency": "currency", "multiplier": "volume"}}


@contextlib.contextmanager
def pinned_valuation(daemon, at):
    """Starts one, and gives a function that waits for its total, which is None if it aborts."""
    with daemon.open(f"/v1/value?at_ns={at}&progress=1&timeout_ms=100000", HOLDINGS) as lines:
        first = next_update(lines, lambda update: True)

        def outcome():
            last = [first, *(json.loads(line) for line in lines if line.strip())][-1]
            assert last.get("state") == "live" or "time_missed" in str(last), last
            return total(last) if "totals" in last else None

        yield outcome


def wait_past(at):
    wait_until(lambda: time.time_ns() > at + 5 * 10**8, "the pinned time")


def test_a_slow_desk_does_not_value_a_pinned_version_by_later_rules(make_feed, tmp_path):
    feed = make_feed()
    with Daemon(feed, tmp_path / "state") as daemon:
        assert daemon.call("/v1/value", HOLDINGS)[0] == 200
        at = time.time_ns() + 10**9
        with pinned_valuation(daemon, at) as outcome:
            daemon.process.send_signal(signal.SIGSTOP)
            try:
                wait_past(at)
                apply(feed, tmp_path, NEW_RULES)
            finally:
                daemon.process.send_signal(signal.SIGCONT)
            assert outcome() in ("12.50", None)


def test_a_pinned_valuation_takes_up_rules_that_come_before_its_time(make_feed, tmp_path):
    feed = make_feed()
    with Daemon(feed, tmp_path / "state") as daemon:
        assert daemon.call("/v1/value", HOLDINGS)[0] == 200
        # A busy machine needs longer notice, for the change to come in time.
        for seconds in (4, 16, 64):
            apply(feed, tmp_path, {"valuation": SCHEMA["valuation"]})
            at = time.time_ns() + seconds * 10**9
            with pinned_valuation(daemon, at) as outcome:
                apply(feed, tmp_path, NEW_RULES)
                wait_until(lambda: daemon.call("/v1/feed")[1]["valuation"]["price"] == "ask", "the new rules")
                if time.time_ns() < at - seconds * 10**9 // 2:
                    assert outcome() == "1500.00"
                    return
    pytest.fail("the rules never came in time")


def test_a_valuation_that_is_asked_for_after_its_time_has_the_rules_of_that_time(make_feed, tmp_path):
    feed = make_feed()
    with Daemon(feed, tmp_path / "state") as daemon:
        daemon.call("/v1/value", HOLDINGS)
        at = time.time_ns() + 10**8
        wait_past(at)
        apply(feed, tmp_path, NEW_RULES)
        wait_until(lambda: daemon.call("/v1/feed")[1]["valuation"]["price"] == "ask", "the new rules")
        with pinned_valuation(daemon, at) as outcome:
            assert outcome() in ("12.50", None)


@pytest.mark.parametrize(
    "change, reason",
    [
        ({"valuation": {"price": "name"}}, "not one of the feed's numbers"),
        ({"valuation": {"price": "bid", "no_value": ["0"] * 2000}}, "more than 4096 bytes"),
        (SCHEMA | {"groups": [["volume"]]}, "kestrel create --root"),
    ],
)
def test_a_change_that_cannot_work_is_refused(feed, tmp_path, change, reason):
    assert reason in apply(feed, tmp_path, change, check=False).stderr
    assert live_schema(feed)["version"] == 1


def test_load_follows_changed_import_options(make_feed, tmp_path):
    feed, file = make_feed(), tmp_path / "prices.csv"
    file.write_text("symbol,bid,ask\nK0001,n/a,7.00\n")
    load = ("load", file, "--config", feed.servers[0].config)
    assert "n/a" in kestrel(*load, check=False).stderr
    apply(feed, tmp_path, {"import": {"no_value": ["n/a"]}})
    kestrel(*load)
    assert feed.redis().hmget("K0001", "bid", "ask") == [None, "7.00"]
    assert live_schema(feed)["valuation"] == SCHEMA["valuation"]


@contextlib.contextmanager
def rebuilt(old, folder, *options):
    """The feed with a finer scale, another grouping, and `last` renamed."""
    schema = json.loads(json.dumps(SCHEMA).replace('"scale": 2', '"scale": 4').replace('"last"', '"trade"'))
    schema["fields"].reverse()
    schema["groups"] = [["trade", "currency"], ["ask", "name"]]
    (folder / "schema.json").write_text(json.dumps(schema))
    (folder / "records.csv").write_text(RECORDS.replace("last", "trade").replace(".25,", ".2575,"))
    (folder / "feed.toml").write_text(old.servers[0].config.read_text().split("same on every server.")[1])
    inputs = [f"--{name}={folder / name}.{kind}" for name, kind in (("schema", "json"), ("records", "csv"))]
    inputs += ["--config", folder / "feed.toml", "--root", old.folder / "root.key"]
    new = Feed.create(folder / "rebuilt", *inputs, *options)
    try:
        yield new
    finally:
        new.kill()
        shutil.rmtree(new.folder)


def test_a_transaction_that_spans_a_rebuild_is_not_refused_a_field_that_it_has_seen(make_feed, tmp_path):
    old = make_feed()
    with rebuilt(old, tmp_path) as new, library.Terminal(
        old.terminal_config, state_folder=tmp_path
    ) as terminal:

        def rebuild():
            old.kill()
            new.start()
            wait_until(lambda: "trade" in str(terminal.fields(timeout=DEADLINE_S)), "the new schema")

        rebuilder = threading.Thread(target=rebuild)

        def name_of_the_last_price(reads):
            name = "last" if "last" in reads.read(["K0001"]).records["K0001"] else "trade"
            if rebuilder.ident is None:
                rebuilder.start()
                rebuilder.join()
            reads.read(["K0002"], [name])
            return name

        assert terminal.transact(name_of_the_last_price, timeout=3 * DEADLINE_S)[0] == "trade"


@pytest.mark.parametrize("servers", [1, 3])
def test_terminals_carry_on_when_a_feed_is_rebuilt_with_another_schema(make_feed, tmp_path, servers):
    def bid(update):
        return update["records"][0]["values"]["bid"] if update["state"] == "live" else None

    old = make_feed(servers=servers)
    (tmp_path / "holdings.csv").write_text(HOLDINGS)
    value = ("value", tmp_path / "holdings.csv", "--json", "--config", old.terminal_config)
    value += ("--state", tmp_path / "sleeping")
    assert total(json.loads(kestrel(*value).stdout)) == "12.50"
    with (
        rebuilt(old, tmp_path) as new,
        Daemon(old, tmp_path / "running") as daemon,
        daemon.open("/v1/value/watch?interval_ms=100", HOLDINGS) as valuations,
        daemon.open("/v1/watch?key=K0002&field=bid&interval_ms=100") as bids,
        daemon.open("/v1/watch?key=K0002&field=last&interval_ms=100") as lasts,
    ):
        assert new.terminal_config.read_text() == old.terminal_config.read_text()
        before = next_update(valuations, total)
        assert (total(before), bid(next_update(bids, bid))) == ("12.50", "2.00")
        old.kill()
        new.start()

        after = next_update(
            valuations, lambda update: total(update) and update["lineage"] > before["lineage"]
        )
        assert total(after) == "12.575"
        assert bid(next_update(bids, lambda update: update.get("lineage") == after["lineage"])) == "2.0000"
        assert "last" in next_update(lasts, lambda update: update["state"] == "refused")["reason"]
        assert total(json.loads(kestrel(*value).stdout)) == "12.575"


def test_a_rebuild_keeps_the_authority_and_retires_the_old_servers(make_feed, tmp_path):
    old = make_feed("--tls", start=False)
    with rebuilt(old, tmp_path, "--clear-air") as new:
        recorded = tomllib.loads((old.folder / "root.key").read_text())["last_serial"]
        assert recorded == tomllib.loads((new.servers[0].bundle / "signing.key").read_text())["serial"] > 1
        config = old.servers[0].config
        config.write_text(config.read_text().replace(f"port = {old.servers[0].port}\n", "port = 9000\n"))
        (stray,) = old.servers = Feed(old.folder).servers
        old.start()
        stray.stop()
        old.start()  # A lone server's restart begins a lineage above the rebuilt one.
        new.servers[0].start()
        wait_until(lambda: new.servers[0].status().get("healthy"), "the rebuilt feed to take the air")
        wait_until(lambda: stray.status()["refusing"], "the old server to give way")
        client = new.redis(ssl=True, ssl_ca_certs=old.folder / "authority.pem")
        assert client.hset("K0001", "trade", "2") == 0
        answer = json.loads(kestrel("read", "K0001", "--json", "--config", old.terminal_config).stdout)
        assert answer["records"][0]["values"]["trade"] == "2.0000"
