"""Time and sales: XADD and HINCRBY, and following a tape through every interface."""

import asyncio
import csv
import gzip
import json
import threading
import time
from decimal import Decimal

import kestrel as library
import kestrel.aio
import pytest
import redis
from selenium.webdriver.common.by import By

from harness import DEADLINE_S, KESTREL, ROOT, kestrel as command, wait_until
from rig.programs import run, running
from server_rig import answered
from terminal_daemon import Daemon, behind_a_relay, next_update, until_deadline
from test_shared_terminal import JAVA

TAPE = "tape:KOSPI"
SCHEMA = {
    "key": "symbol",
    "fields": [
        {"name": "symbol", "type": "text"},
        {"name": "last", "type": "decimal", "scale": 2},
        {"name": "volume", "type": "int"},
        {"name": "isin", "type": "text"},
        {"name": "book", "type": "text"},
        {"name": "corrects", "type": "text"},
    ],
    "channels": [{"name": "trades", "prefixes": ["tape:"]}],
    "valuation": {"price": "last", "default_multiplier": 1, "identifiers": ["isin"]},
}
MARKET = "symbol,last,isin\nA,10,KR1\nB,20,KR2\n"


def publisher_of(feed):
    return library.Publisher([f"127.0.0.1:{server.port}" for server in feed.servers])


def number_of(entry):
    return int(entry.split("-")[1])


def is_at(entry):
    """A position starts with the id of the last entry given."""
    return lambda update: update.position.split("-")[:2] == entry.split("-")


def take_until(tape, is_done):
    """The notices and the entries, in the order given."""
    taken = []
    for update in until_deadline(iter(lambda: tape.next(timeout=DEADLINE_S), None)):
        taken += [("lost", update.lost)] * bool(update.lost) + [("withdrawn", update.withdrawn)] * bool(
            update.withdrawn
        )
        taken += (update.answer or {}).items()
        if update.answer is not None and is_done(update):
            return taken
    pytest.fail(f"the tape fell silent after {taken[-3:]}")


def test_every_kospi_quote_comes_once_and_in_order_through_a_fade_and_a_takeover(
    make_feed, shared_data, tmp_path
):
    with gzip.open(shared_data / "kospi200-options-2011-02-16.txt.gz", "rt") as file:
        quotes = [dict(zip(("isin", "book"), line.strip().split(" ", 3)[2:])) for line in file]
    assert len(quotes) == 16_004
    feed = make_feed(servers=3, schema=SCHEMA, records=MARKET, rate=8_000_000)
    relay = behind_a_relay(feed, config := tmp_path / "terminal.toml")
    receipts = []

    def send(some):
        for quote in some:
            key = quote["isin"]
            receipts.append(
                publisher.send(
                    {key: {"book": quote["book"]}}, add={key: {"volume": 1}}, append={TAPE: [quote]}
                )
            )

    with library.Terminal(config) as terminal, publisher_of(feed) as publisher:
        tape = terminal.tape(TAPE, ["isin", "book"], after="0")
        with running(*relay):
            send(quotes[:4000])
            taken = take_until(tape, lambda update: number_of(update.position) > 2000)
        send(quotes[4000:8000])
        publisher.flush()
        wait_until(lambda: terminal.status().progress.state == "stale")
        with running(*relay):
            (sender := threading.Thread(target=send, args=[quotes[8000:]])).start()
            old = feed.broadcaster()
            wait_until(lambda: len(receipts) > 9000)
            old.kill()
            taken += take_until(tape, lambda update: number_of(update.position) == len(quotes))
            sender.join()
            volumes = terminal.read({quote["isin"] for quote in quotes}, ["volume"])
    assert taken == [(receipt.result().ids[0], quote) for receipt, quote in zip(receipts, quotes)]
    assert sum(record["volume"] for record in volumes.values()) == len(quotes)


def test_entries_that_expire_in_a_fade_give_one_exact_notice(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    relay = behind_a_relay(feed, config := tmp_path / "terminal.toml")

    def append(count):
        return publisher.publish(append={TAPE: [{"volume": 1}] * count}, keep=50).ids

    with library.Terminal(config) as terminal, publisher_of(feed) as publisher:
        tape = terminal.tape(TAPE, [])
        with running(*relay):
            assert take_until(tape, lambda update: True) == []
            first = append(30)
            assert [entry for entry, _ in take_until(tape, lambda update: update.answer)] == list(first)
        wait_until(lambda: terminal.status().progress.state == "stale")
        later = append(300)
        with running(*relay):
            taken = take_until(tape, is_at(later[-1]))
    assert taken == [("lost", 250), *((entry, {}) for entry in later[-50:])]


def test_a_restore_withdraws_entries_and_gives_no_id_twice(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)

    def append(count):
        return [answered(lambda: feed.servers[0].redis().xadd(TAPE, {"volume": 1})) for _ in range(count)]

    with library.Terminal(feed.terminal_config) as terminal:
        tape = terminal.tape(TAPE, [], after="0")
        saved = append(2)
        command("backup", backup := tmp_path / "backup", "--config", feed.servers[0].config)
        gone = append(3)
        assert [
            entry for entry, _ in take_until(tape, lambda update: update.position == gone[-1])
        ] == saved + gone
        feed.restore(backup)
        assert take_until(tape, is_at(saved[-1])) == [("withdrawn", 3)], "it is told before the next append"
        (new,) = append(1)
        assert number_of(new) == 3 and new != gone[0]
        assert take_until(tape, lambda update: update.answer) == [(new, {})]
        feed.kill()
        kept = answered(lambda: feed.start().redis().xadd(TAPE, {"volume": 1}))
        assert take_until(tape, lambda update: update.answer) == [(kept, {})], "a restart takes nothing back"
        *_, last = (feed.redis().xadd(TAPE, {"volume": 1}, maxlen=1) for _ in range(5))
        wait_until(lambda: len(terminal.scan(TAPE)) == 4, "one entry, and where three lineages began")
        for after, notices in [(gone[-1], [("lost", 6), ("withdrawn", 3)]), (saved[0], [("lost", 7)])]:
            away = terminal.tape(TAPE, [], after=after)
            assert take_until(away, lambda update: update.answer) == [*notices, (last, {})]


def test_a_saved_position_is_told_exactly_what_a_restore_took_after_a_loss_and_a_restart(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    positions = ["0"]

    def append(count):
        return [answered(lambda: feed.redis().xadd(TAPE, {"volume": 1}, maxlen=2)) for _ in range(count)]

    def resume_up_to(entry):
        with library.Terminal(feed.terminal_config) as terminal:
            wait_until(lambda: any(key.endswith(f"{number_of(entry)}") for key in terminal.scan(TAPE)))
            taken = take_until(
                terminal.tape(TAPE, [], after=positions[-1]),
                lambda update: positions.append(update.position) or is_at(entry)(update),
            )
        return [each if each[0] in ("lost", "withdrawn") else number_of(each[0]) for each in taken]

    assert resume_up_to(append(2)[-1]) == [1, 2]
    saved = append(2)
    command("backup", backup := tmp_path / "backup", "--config", feed.servers[0].config)
    feed.kill()
    feed.start()
    assert resume_up_to(append(4)[-1]) == [("lost", 4), 7, 8]
    feed.restore(backup)
    assert resume_up_to(saved[-1]) == [("withdrawn", 2)]


def test_a_history_that_lacks_the_followers_lineage_is_given_afresh(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)

    def append(count):
        return [answered(lambda: feed.servers[0].redis().xadd(TAPE, {"volume": 1})) for _ in range(count)]

    kept = []
    for name in ("early", "late"):
        kept += append(2)
        command("backup", tmp_path / name, "--config", feed.servers[0].config)
    feed.restore(tmp_path / "early")
    seen = append(3)[-1]
    feed.restore(tmp_path / "late")
    kept += append(1)
    with library.Terminal(feed.terminal_config) as terminal:
        taken = take_until(terminal.tape(TAPE, [], after=seen), lambda update: update.answer)
    assert taken == [("withdrawn", 5), *((entry, {}) for entry in kept)]


def test_a_tape_needs_a_channel_and_goes_on_while_it_moves_to_another(make_feed):
    feed = make_feed(
        schema={name: part for name, part in SCHEMA.items() if name != "channels"}, records=MARKET
    )
    settings = ["--config", feed.servers[0].config]
    with library.Terminal(feed.terminal_config) as terminal, publisher_of(feed) as publisher:
        with pytest.raises(library.Refused, match="add-channel"):
            publisher.publish(append={TAPE: [{"volume": 0}]})
        command("add-channel", "trades", "tape:", *settings)
        tape, ids = terminal.tape(TAPE, [], after="0"), []
        (
            mover := threading.Thread(target=command, args=["add-channel", "own", f"{TAPE}#", *settings])
        ).start()
        while mover.is_alive() or len(ids) < 600:
            ids += publisher.publish(append={TAPE: [{"volume": 1}] * 20}).ids
        ids += publisher.publish(append={TAPE: [{"volume": 1}]}).ids
        assert [entry for entry, _ in take_until(tape, lambda update: update.position == ids[-1])] == ids
        assert [number_of(entry) for entry in ids] == list(range(1, len(ids) + 1))
        assert feed.servers[0].status()["channels"][2]["records"] == len(ids) + 1
        command("add-channel", "half", f"{TAPE}#z", *settings)
        with pytest.raises(library.Refused, match="divides"):
            publisher.publish(append={TAPE: [{"volume": 0}]})


def test_no_roll_or_purge_touches_a_tape_and_no_search_finds_one_in_a_mixed_channel(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    settings = ["--config", feed.servers[0].config]
    command("add-channel", "mixed", "B", TAPE, *settings)
    first = answered(lambda: feed.redis().xadd(TAPE, {"isin": "KR1"}))
    before = {key: feed.redis().hgetall(key) for key in feed.redis().scan_iter("tape:*")}
    (market := tmp_path / "market.csv").write_text(MARKET)
    (source := tmp_path / "main.toml").write_text(command("source", "show", "main", *settings).stdout)
    assert "unlisted" not in command("source", "list", *settings).stdout
    command("source", "apply", source, "--adopt", "unlisted", *settings)
    command("load", market, "--replace", "--max-delete-percent", 100, *settings)
    command("source", "purge", "main", *settings)
    assert {key: feed.redis().hgetall(key) for key in feed.redis().scan_iter("tape:*")} == before
    assert number_of(feed.redis().xadd(TAPE, {"isin": "KR1"})) == number_of(first) + 1
    with library.Terminal(feed.terminal_config) as terminal:
        wait_until(lambda: len(terminal.scan(TAPE, where={"isin": "KR1"})) == 2)
        assert list(terminal.scan(where={"isin": "KR1"})) == ["A"]


def test_an_append_stays_within_its_publishers_rights(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    answered(lambda: feed.redis().xadd(TAPE, {"volume": 1}))
    rights = ["--fields", "last", "--may-list", "false"]
    command("publisher", "add", "quotes", *rights, "--config", feed.servers[0].config)
    credential = (feed.folder / "quotes.credential").read_text().strip()
    quotes = redis.Redis(port=feed.servers[0].port, username="quotes", password=credential)
    for tape, reason in [("tape:NEW", "may not list"), (TAPE, "may not change")]:
        with pytest.raises(redis.ResponseError, match=reason):
            quotes.xadd(tape, {"last": 1}, maxlen=1)
    assert quotes.xadd(TAPE, {"last": 1}, maxlen=2).endswith(b"-2")


def test_a_field_that_rounds_takes_no_increment_that_it_would_lose(make_feed):
    turnover = {"name": "turnover", "type": "decimal", "scale": 2, "round": True}
    client = make_feed(schema={**SCHEMA, "fields": [*SCHEMA["fields"], turnover]}, records=MARKET).redis()
    assert answered(lambda: client.hincrbyfloat("A", "turnover", 0.1 + 0.2)) == 0.3
    for increment in ("0.004", "-0.005", "1.001", "1e-30"):
        with pytest.raises(redis.ResponseError, match="more than 2 digits"):
            client.hincrbyfloat("A", "turnover", increment)
    assert client.hincrbyfloat("A", "turnover", "-1.000") == -0.7


@pytest.fixture(scope="module")
def traded(make_module_feed):
    """A feed whose tape keeps 4 of 6 entries, the last of which corrects the fourth. And their ids."""
    feed = make_module_feed(schema=SCHEMA, records=MARKET)
    client = feed.servers[0].redis()
    ids = [answered(lambda: client.xadd(TAPE, {"last": n, "isin": "KR1"}, maxlen=4)) for n in range(1, 6)]
    return feed, [*ids, client.xadd(TAPE, {"last": 4.5, "corrects": ids[3]}, maxlen=4, approximate=False)]


def test_a_stock_client_appends_and_adds_once_within_a_run(traded):
    client = traded[0].servers[0].redis()
    name = client.execute_command("KESTREL.OPEN")

    def trade(fields):
        batch = client.pipeline()
        batch.execute_command("KESTREL.BATCH", name, 1)
        batch.hset("B", "last", 21).hincrby("B", "volume", 300).xadd("tape:B", fields)
        return batch.execute()

    first = trade({"last": 21, "volume": 300})
    assert first[2] == 300 and number_of(first[3]) == 1
    assert trade({"volume": 300, "last": 21}) == first
    plain = client.pipeline(transaction=False)
    plain.hincrby("B", "volume", -1).hincrby("B", "volume", 2**63 - 1).hincrbyfloat("B", "last", "0.25")
    plain.xadd("tape:B", {"last": 1}).xadd("tape:B", {"corrects": "1-9"}).xadd("tape:B", {"last": 2})
    less, overflow, last, second, unknown, third = plain.execute(raise_on_error=False)
    assert (less, last, number_of(second), number_of(third)) == (299, 21.25, 2, 3)
    assert "overflow" in str(overflow) and "no entry 1-9" in str(unknown)
    entry = next(client.scan_iter("tape:B#*"))
    for words, reason in {
        ("XADD", "B", "*", "last", 1): "no tape's name",
        ("XADD", TAPE, "5-1", "last", 1): "the feed gives the ids",
        ("XADD", TAPE, "MAXLEN", 0, "*", "last", 1): "1 or more",
        ("XADD", TAPE, "MAXLEN", "~", 5): "the feed gives the ids",
        ("XADD", TAPE, "MAXLEN", "~", 5, "LIMIT", 1, "*", "last", 1): "no option LIMIT",
        ("XADD", TAPE, "*", "last", 1, "volume"): "wrong number",
        ("HINCRBY", "B", "last", 1): "HINCRBYFLOAT",
        ("HINCRBY", "B", "volume", ""): "empty",
        ("HSET", entry, "last", 1): "only XADD",
        ("DEL", entry): "only XADD",
    }.items():
        with pytest.raises(redis.ResponseError, match=reason):
            client.execute_command(*words)


def test_the_libraries_the_command_and_http_follow_a_tape(traded, tmp_path):
    feed, ids = traded
    prices = dict(zip(ids[2:], ["3.00", "4.00", "5.00", "4.50"]))
    position = f"{ids[5]}-h1.2.0"
    with Daemon(feed, state := tmp_path / "daemon") as daemon:
        options = ["tape", TAPE, "--config", feed.terminal_config, "--state", state]
        assert command(*options, "--last", 1).stdout == f"{ids[5]}  last=4.50  corrects={ids[3]}\n"
        late = command(*options, "--after", ids[0], "--csv", "--fields", "last", check=False)
        assert late.returncode == 4 and "LOST 1 entries" in late.stderr
        assert list(csv.reader(late.stdout.splitlines())) == [["id", "last"], *map(list, prices.items())]
        assert json.loads(command(*options, "--json").stdout.splitlines()[-1])["position"] == position

        with daemon.following(f"/v1/tape?tape={TAPE}&after=0&field=last", None) as lines:
            update = next_update(lines, lambda update: update["state"] == "live")
        assert (update["lost"], update["position"]) == (2, position)
        assert {record["key"]: record["values"]["last"] for record in update["records"]} == prices
        assert daemon.call(f"/v1/tape?tape={TAPE}&after=x")[0] == 400

        (config := tmp_path / "terminal.toml").write_text(
            f'state_folder = "{state}"\n' + feed.terminal_config.read_text()
        )
        printed = run(*JAVA, ROOT / "tests/end_to_end/FollowTape.java", config, TAPE, ids[0])
        assert printed.stdout.splitlines() == [
            "lost 1 withdrawn 0",
            *map(" ".join, prices.items()),
            f"{ids[5]}-h2.2.0",
        ]

        async def last_two():
            async with library.aio.Terminal(config, sharing="attached") as terminal:
                async for update in await terminal.tape(TAPE, ["last"], last=2):
                    if update.answer:
                        return dict(update.answer)

        assert asyncio.run(last_two()) == {entry: {"last": Decimal(prices[entry])} for entry in ids[4:]}


def test_a_stream_waits_no_interval_while_more_entries_are_ready(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    with Daemon(feed, tmp_path / "daemon") as daemon, publisher_of(feed) as publisher:
        last = publisher.publish(append={TAPE: [{"volume": 1}] * 2500}).ids[-1]
        wait_until(lambda: daemon.call(f"/v1/read?prefix={TAPE}&limit=1")[1].get("records"))
        with daemon.following(f"/v1/tape?tape={TAPE}&after=0&interval_ms=3600000", None) as lines:
            next_update(lines, lambda update: update.get("position") == last)
        assert daemon.call(f"/v1/tape?tape={TAPE}", {"after": last})[0] == 400


def test_the_commands_csv_keeps_its_columns_when_a_restore_changes_the_fields(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    settings = ["--config", feed.servers[0].config]

    (printed := tmp_path / "printed.log").touch()

    def trade_in_a_new_field(name):
        command("add-field", name, "--type", "int", *settings)
        return answered(lambda: feed.redis().xadd(TAPE, {name: 7, "volume": 1}))

    def row_of(entry):
        wait_until(lambda: entry in printed.read_text().rpartition("\n")[0])
        table = [line for line in printed.read_text().splitlines() if line.startswith(('"id"', f'"{entry}"'))]
        return next(csv.DictReader(table))

    command("backup", backup := tmp_path / "backup", *settings)
    first = trade_in_a_new_field("bid")
    terminal = ["--config", feed.terminal_config, "--state", tmp_path / "state"]
    with running(KESTREL, "tape", TAPE, "--follow", "--csv", *terminal, log=printed):
        assert row_of(first)["bid"] == "7"
        feed.restore(backup)
        row = row_of(trade_in_a_new_field("ask"))
    assert (row["bid"], row["volume"]) == ("", "1")


def test_a_trade_is_no_instrument_whether_or_not_its_channel_is_heard(traded, tmp_path):
    feed, _ = traded
    (deaf := tmp_path / "terminal.toml").write_text(
        'channels = ["rest"]\n' + feed.terminal_config.read_text()
    )
    for config in (feed.terminal_config, deaf):
        with library.Terminal(config, state_folder=tmp_path / config.parent.name) as terminal:
            found = terminal.scan(where={"isin": "KR1"})
            assert list(found) == ["A"] and not found.left_out
            assert not terminal.portfolio("symbol,quantity\nKR1,2\n").value().partial
            if config is not deaf:
                assert len(terminal.scan(TAPE, where={"isin": "KR1"})) == 3
                continue
            with pytest.raises(library.Refused, match="not_heard"):
                take_until(terminal.tape(TAPE), lambda update: True)


def test_the_page_shows_trades_a_correction_and_a_loss(browser, make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    relay = behind_a_relay(feed, config := tmp_path / "terminal.toml")

    def shown(selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.innerText)"
        return browser.execute_script(script, selector)

    def append(*entries):
        return publisher.publish(append={TAPE: entries}, keep=5).ids

    with Daemon(feed, tmp_path / "state", config) as daemon, publisher_of(feed) as publisher:
        with running(*relay):
            (first,) = append({"last": 7})
            browser.get(daemon.url)
            browser.find_element(By.ID, "search").send_keys("tape:")
            wait_until(lambda: shown("#found-rows .link") == [TAPE])
            browser.find_element(By.ID, "search").send_keys("?")
            wait_until(lambda: "no tape of this name" in shown("#found-remarks")[0])
            browser.find_element(By.ID, "search").send_keys("\ue003")  # Backspace
            wait_until(lambda: shown("#found-rows .link") == [TAPE])
            browser.find_element(By.CSS_SELECTOR, "#found-rows .link").click()
            wait_until(lambda: shown("#found-rows td") == [first, "7.00"])
            (second,) = append({"last": 8, "corrects": first})
            wait_until(lambda: shown("#found-rows td") == [second, "8.00", first, first, "7.00", ""])
            assert shown(".corrected td")[0] == first
            time.sleep(1.5)
            assert "STALE" not in shown("#found-remarks")[0], "a quiet tape is live"
        wait_until(lambda: "STALE" in shown("#found-remarks")[0])
        later = append(*[{"last": 9}] * 12)
        with running(*relay):
            wait_until(lambda: shown("#found-rows td:first-child") == [*later[:-6:-1], second, first])
            assert "7 entries expired unseen" in shown("#found-remarks")[0]
