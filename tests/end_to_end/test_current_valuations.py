"""What `value` shows is of one version, no older than it says, and the same through a daemon."""

import contextlib
import json
import os
import pathlib
import random
import re
import signal
import subprocess
import threading
import time

import pytest

from harness import DEADLINE_S, SCHEMA, kestrel, wait_until
from lines import carrying_air, terminal_on
from rig import programs
from terminal_daemon import Daemon, next_update
from test_known_faults import known_fault

NAMED = SCHEMA | {"valuation": SCHEMA["valuation"] | {"name": "name"}}


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed(schema=NAMED)


@pytest.fixture(scope="module")
def served(feed, tmp_path_factory):
    """The options with which a command finds a running daemon."""
    state = tmp_path_factory.mktemp("state")
    with Daemon(feed, state):
        yield ["--config", feed.terminal_config, "--state", state]


@contextlib.contextmanager
def watching(folder, holdings, *options):
    (folder / "held.csv").write_text(holdings)
    command = [programs.KESTREL, "value", folder / "held.csv", "--watch", "--json", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watch:
        try:
            yield watch
        finally:
            watch.kill()


def is_live(update):
    return update["state"] == "live"


def test_a_name_is_of_the_same_version_as_its_price(feed, served, tmp_path):
    def shows(update, number):
        if not is_live(update) or not (name := update["positions"][0]["matched_name"]):
            return False
        assert name == f"Company {int(float(update['positions'][0]['price']))}"
        return name == f"Company {number}"

    with watching(tmp_path, "K0005,1\n", *served) as watch:
        for number in (5, 6, 7):
            feed.redis().hset("K0005", mapping={"last": number, "name": f"Company {number}"})
            next_update(watch.stdout, lambda update, number=number: shows(update, number))


def with_slow_names(make_feed, *options, rate=1_000_000):
    dice = random.Random(1)
    names = {f"K{n:05}": dice.randbytes(60).hex() for n in range(15_000)}  # These take seconds to air.
    records = "symbol,last,currency,name\n" + "".join(f"{key},1,USD,{name}\n" for key, name in names.items())
    fields = [field | {"width": 120} if field["name"] == "name" else field for field in NAMED["fields"]]
    return make_feed(*options, schema=NAMED | {"fields": fields}, records=records, rate=rate), names


@known_fault("names are checked only if the cache has room for all of them at once")
@pytest.mark.real_time
def test_names_that_outgrow_the_cache_are_checked(make_feed, tmp_path):
    feed, names = with_slow_names(make_feed, "--cache-bytes", 1_000_000, rate=8_000_000)
    held = "Symbol,Name,Qty\n" + "".join(f"{key},N{names[key]},1\n" for key in list(names)[::7])
    with Daemon(feed, tmp_path / "state") as daemon:
        status, valuation = daemon.call("/v1/value?timeout_ms=110000", held)
    if status == 400 and "want more records than this terminal's cache can hold" in valuation["reason"]:
        pytest.fail("the valuation is refused for want of room")
    assert status == 200, valuation
    if valuation["review"]["waiting"]:
        pytest.fail("the file waits for names that are no longer asked for")


def with_names(names, keys):
    return "Symbol,Name,Qty\n" + "".join(f"{key},N{names[key]},1\n" for key in keys)


def test_a_pinned_valuation_waits_for_the_names_that_check_its_file(make_feed, tmp_path):
    feed, names = with_slow_names(make_feed)
    held = list(names)[::500]
    with Daemon(feed, tmp_path / "state") as daemon:
        assert daemon.call("/v1/read?key=K00000&field=last")[0] == 200
        soon = time.time_ns() + 10**9
        _, valuation = daemon.call(f"/v1/value?at_ns={soon}", with_names(names, held))
    assert [position["matched_name"] for position in valuation["positions"]] == [names[key] for key in held]


@pytest.mark.parametrize("pinned", [False, True])
def test_a_total_does_not_wait_for_names_that_are_only_shown(make_feed, tmp_path, pinned):
    feed, names = with_slow_names(make_feed, "--cache-bytes", 600_000, rate=500_000)
    held = list(names)[::500]
    with Daemon(feed, tmp_path / "state") as daemon:
        assert daemon.call("/v1/read?field=last" + "".join(f"&key={key}" for key in held))[0] == 200
        at = f"&at_ns={time.time_ns() + 10**9}" if pinned else ""
        _, valuation = daemon.call(f"/v1/value?timeout_ms=110000{at}", "".join(f"{key},1\n" for key in held))
    assert valuation["totals"][0]["value"] == "30.00", valuation
    assert not all(position["matched_name"] for position in valuation["positions"])


def test_a_pinned_valuation_is_not_given_once_its_terminal_is_stale(make_feed, tmp_path):
    feed, names = with_slow_names(make_feed)
    held = list(names)[::500]
    with Daemon(feed, tmp_path / "state") as daemon:
        assert (
            daemon.call("/v1/read?field=last&field=currency" + "".join(f"&key={k}" for k in held))[0] == 200
        )
        outage = threading.Timer(1.5, feed.kill)
        outage.start()
        path = f"/v1/value?at_ns={time.time_ns() + 5 * 10**8}&timeout_ms=8000"
        status, valuation = daemon.call(path, with_names(names, held))
        outage.join()
    # Only one that had all its names before the outage may be given.
    assert status in (200, 409, 503), valuation
    assert status != 200 or all(position["matched_name"] for position in valuation["positions"])


def test_a_pinned_valuation_goes_without_names_that_do_not_air_in_time(make_feed, tmp_path):
    # The answer is due in the last eighth of the snapshot's life, which is over 5 s at this rate.
    feed, names = with_slow_names(make_feed, "--cache-bytes", 600_000, rate=500_000)
    held = "".join(f"{key},1\n" for key in list(names)[::500])
    named = with_names(names, list(names)[::500])
    thinned, chance = threading.Event(), random.Random(1)

    def forward(packet, out):
        if packet and not (thinned.is_set() and packet[6] > 4 and chance.random() < 0.7):
            out.sendto(packet, ("127.0.0.1", 7811))

    config = terminal_on([("127.0.0.1", 7811)], feed, tmp_path / "thin")
    with carrying_air(feed, forward), Daemon(feed, tmp_path / "state", config) as daemon:
        with daemon.open("/v1/value/watch?names=0&interval_ms=3600000", held) as prices:
            next_update(prices, is_live)
            thinned.set()
            soon = time.time_ns() + 5 * 10**9
            status, valuation = daemon.call(f"/v1/value?at_ns={soon}&timeout_ms=110000", named)
    assert status == 200 and valuation["totals"][0]["value"] == "30.00", valuation


def test_a_valuation_has_the_rules_of_its_own_version(make_feed, tmp_path):
    """A large batch keeps the new price's report waiting, while beacons announce the new rule."""
    feed, _ = with_slow_names(make_feed)
    (tmp_path / "rule.json").write_text(json.dumps({"valuation": SCHEMA["valuation"] | {"price": ["bid"]}}))
    feed.redis().hset("K00000", mapping={"last": 20, "bid": 1})
    with Daemon(feed, tmp_path / "state") as daemon:
        seen = set()

        def values_by(field):
            _, valuation = daemon.call("/v1/value?names=0", "K00000,100\n")
            seen.add(valuation["totals"][0]["value"])
            return valuation["positions"][0]["price_field"] == field

        wait_until(lambda: values_by("last") and "2000.00" in seen, "the first price")
        seen.clear()
        batch, dice = feed.redis().pipeline().hset("K00000", "bid", 20), random.Random(2)
        for number in range(1, 2000):
            batch.hset(f"K{number:05}", "name", dice.randbytes(60).hex())

        def publish():
            sender = threading.Thread(target=batch.execute)
            sender.start()
            wait_until(lambda: feed.redis().hget("K00000", "bid") in ("20.00", b"20.00"), "the commit")
            kestrel("schema", "--config", feed.servers[0].config, "--apply", tmp_path / "rule.json")
            sender.join()

        publisher = threading.Thread(target=publish)
        publisher.start()
        wait_until(lambda: values_by("bid"), "the new rule")
        publisher.join()
    assert seen == {"2000.00"}


@pytest.mark.real_time  # The command gives up on a daemon that is silent for 5 s.
def test_a_watch_outlasts_a_reader_that_pauses_on_a_long_line(served, tmp_path):
    def sockets():
        return [file for file in pathlib.Path(f"/proc/{watch.pid}/fd").iterdir() if file.is_socket()]

    def is_cut_off():
        inodes = {str(file.stat().st_ino) for file in sockets()}
        table = [line.split() for line in pathlib.Path(f"/proc/{watch.pid}/net/tcp").read_text().splitlines()]
        ends = {(row[1], row[2]) for row in table if row[3] == "01"}
        return not any(row[9] in inodes and (row[2], row[1]) in ends for row in table)

    holdings = "".join(f"K{n % 1000 + 1:04},{n + 1}\n" for n in range(5000))
    with watching(tmp_path, holdings, *served, "--no-names") as watch:
        next_update(watch.stdout, is_live)
        wait_until(is_cut_off, "the daemon to hang up")
        resumed = time.time_ns()
        next_update(watch.stdout, lambda update: is_live(update) and int(update["time_ns"]) > resumed)
        watch.stdout.peek(1)
        watch.terminate()
        watch.wait(DEADLINE_S)


CONVERTING = NAMED | {"valuation": NAMED["valuation"] | {"rate_key": "{from}{to}"}}


def test_a_pinned_valuation_that_needs_a_rate_leaves_its_time_to_later_calls(make_feed, tmp_path):
    feed = make_feed(schema=CONVERTING, records="symbol,last,currency,name\nEURUSD,2,USD,x\nA,3,EUR,Alpha\n")
    with Daemon(feed, tmp_path) as daemon:
        first = daemon.call("/v1/read?key=A&key=EURUSD")[1]
        # Its version is the last that the terminal has returned, and no longer the newest.
        wait_until(lambda: daemon.call("/v1/status")[1]["version"] > first["version"])
        for _ in range(2):
            status, valuation = daemon.call(f"/v1/value?currency=USD&at_ns={first['time_ns']}", "A,1\n")
            assert status == 200, valuation
            assert (valuation["version"], valuation["totals"][0]["value"]) == (first["version"], "6.00")


def test_a_watch_that_nearly_fills_the_cache_outlasts_new_rates_and_fields(make_feed, tmp_path):
    keys = [f"S{n:06}" for n in range(100_000)]
    records = "".join(f"{key},1,EUR,Company {key} Holdings Incorporated\n" for key in keys)
    records = "symbol,last,currency,name\nEURUSD,2,USD,\n" + records
    feed = make_feed(schema=CONVERTING, records=records, rate=8_000_000)

    def await_total(lines):
        now = time.time_ns()
        total = next_update(lines, lambda line: is_live(line) and int(line["time_ns"]) > now)["totals"][0]
        assert (total["value"], total["currency"]) == ("200000.00", "USD")

    with Daemon(feed, tmp_path / "state") as daemon:
        assert daemon.call("/v1/read?key=S099999")[0] == 200
        held = "".join(f"{key},1\n" for key in keys)
        with daemon.open("/v1/value/watch?currency=USD&interval_ms=1000", held) as lines:
            await_total(lines)
            kestrel("add-field", "extra", "--type", "int", "--config", feed.servers[0].config)
            for _ in range(3):
                await_total(lines)


def test_a_watch_beyond_the_cache_keeps_its_records_when_it_needs_a_new_rate(make_feed, tmp_path):
    dice = random.Random(1)
    keys = [f"K{n:06}" for n in range(300_000)]
    currencies = ["EUR", "CHF", "JPY", "SEK", "NOK", "DKK", "CAD", "AUD"]
    records = "symbol,last,currency,name\n" + "".join(f"{code}USD,2,USD,x\n" for code in currencies)
    records += "".join(f"{key},{dice.randrange(10**12)},USD,{dice.randbytes(15).hex()}\n" for key in keys)
    feed = make_feed("--cache-bytes", 6_000_000, schema=CONVERTING, records=records, rate=8_000_000)
    held = keys[::40]
    path = "/v1/value/watch?currency=USD&interval_ms=200"

    def converts(code, line):
        if not is_live(line):
            assert line.get("records_wanted", 0) - line.get("records_held", 0) <= 1
        return is_live(line) and code in json.dumps(line)

    with Daemon(feed, tmp_path / "state") as daemon:
        with daemon.open("/v1/watch", {"keys": [f"{code}USD" for code in currencies], "interval_ms": 60_000}):
            with daemon.open(path, "".join(f"{key},1\n" for key in held)) as lines:
                next_update(lines, is_live)
                for key, code in zip(held, currencies):
                    feed.redis().hset(key, "currency", code)
                    next_update(lines, lambda line, code=code: converts(code, line))


def test_a_valuation_asks_for_its_rates_before_it_waits_for_names(make_feed, tmp_path):
    # Neither fits the cache, and the names take many times as long to air as the prices.
    dice = random.Random(1)
    keys = [f"K{n:05}" for n in range(60_000)]
    drawn = {key: (dice.randrange(10**12), dice.randbytes(100).hex()) for key in keys}
    records = "".join(f"{key},{price},EUR,{name}\n" for key, (price, name) in drawn.items())
    fields = [field | {"width": 200} if field["name"] == "name" else field for field in NAMED["fields"]]
    schema = CONVERTING | {"fields": fields, "groups": [["last", "currency"]]}
    schema["valuation"] = schema["valuation"] | {"price": ["last"], "rate_key": "K3{from}{to}"}
    records = "symbol,last,currency,name\nK3EURUSD,2,USD,x\n" + records
    feed = make_feed("--cache-bytes", 300_000, schema=schema, records=records, rate=2_000_000)
    held = with_names({key: name for key, (_, name) in drawn.items()}, keys[::1000])

    def has_rate_and_awaits_names(line):
        assert not is_live(line)
        return line["records_wanted"] == 61 and line["records_held"] < 60

    with Daemon(feed, tmp_path / "state") as daemon:
        with daemon.open("/v1/value?currency=USD&progress=1&timeout_ms=110000", held) as lines:
            next_update(lines, has_rate_and_awaits_names)


def test_totals_can_be_had_in_pence(make_feed, tmp_path):
    schema = SCHEMA | {"valuation": SCHEMA["valuation"] | {"rate_key": "{from}{to}"}}
    feed = make_feed(schema=schema, records="symbol,last,currency\nA,2,USD\nB,50,GBp\nUSDGBp,80,GBp\n")
    (tmp_path / "held.csv").write_text("A,1\nB,1\n")
    options = ["--config", feed.terminal_config, "--state", tmp_path, "--currency", "GBp"]
    assert kestrel("value", tmp_path / "held.csv", *options).stdout.startswith("Total 210.00 GBp\n")


def test_a_stopped_command_does_not_print_what_queued_up_as_fresh(served, tmp_path):
    with watching(tmp_path, "K0011,1\n", *served) as watch:
        next_update(watch.stdout, is_live)
        watch.send_signal(signal.SIGSTOP)
        stopped = time.time()
        time.sleep(4)
        resumed = time.time()
        watch.send_signal(signal.SIGCONT)

        def has_caught_up(update):
            if not is_live(update):
                return False
            committed = int(update["time_ns"]) / 1e9
            # One from before the stop may have been in hand. Any other was printed after it.
            assert committed < stopped + 0.5 or committed + update["age_ms"] / 1000 > resumed - 0.5
            return committed > resumed

        next_update(watch.stdout, has_caught_up)


@pytest.mark.parametrize("through", ["a daemon", "its own terminal"])
def test_a_slow_reader_of_a_pipe_gets_no_line_that_waited_there(feed, served, tmp_path, through):
    options = served if through == "a daemon" else ["--config", feed.terminal_config, "--state", tmp_path]
    with watching(tmp_path, "K0012,1\n", *options, "--no-names") as watch:
        next_update(watch.stdout, is_live)

        def written():
            """The main thread's bytes, so that the test waits for the command and not for the clock."""
            counts = pathlib.Path(f"/proc/{watch.pid}/task/{watch.pid}/io").read_text()
            return int(re.search(r"wchar: (\d+)", counts)[1])

        size = max(len(json.dumps(next_update(watch.stdout, is_live))), 1000)
        paused, before = time.time_ns(), written()
        wait_until(lambda: written() > before + 12 * size, "a dozen more lines")
        updates = [json.loads(line) for line in os.read(watch.stdout.fileno(), 1 << 16).splitlines()]
        live = [update for update in updates if is_live(update)]
        assert len(live) <= 1
        assert all(int(update["time_ns"]) + update["age_ms"] * 1e6 > paused + 1e9 for update in live)

        watch.stdout.close()
        assert watch.wait(DEADLINE_S) != 0


@pytest.mark.parametrize("through", ["a daemon", "its own terminal"])
def test_a_long_interval_does_not_hold_back_staleness(make_feed, tmp_path, through):
    feed, state = make_feed(), tmp_path / "state"
    options = ["--config", feed.terminal_config, "--state", state, "--no-names"]
    with Daemon(feed, state) if through == "a daemon" else contextlib.nullcontext():
        (tmp_path / "held.csv").write_text("K0011,1\n")
        kestrel("value", tmp_path / "held.csv", *options)
        with watching(tmp_path, "K0011,1\n", *options, "--interval", "3600") as watch:
            # A watch that holds its news back says nothing, so the reading needs an end of its own.
            limit = threading.Timer(DEADLINE_S, watch.kill)
            limit.start()
            try:
                next_update(watch.stdout, is_live)
                feed.kill()
                assert any(json.loads(line)["state"] == "stale" for line in watch.stdout)
            finally:
                limit.cancel()


def test_a_daemon_takes_large_files_and_gives_long_totals(served, tmp_path):
    file = tmp_path / "held.csv"
    file.write_text(
        "Symbol,Quantity,Note\n" + "".join(f"K{n:04},1,{'x' * 18_000}\n" for n in range(11, 1001))
    )
    assert file.stat().st_size > 16 << 20
    assert "990 positions" in kestrel("value", file, *served, "--no-names", check=False).stdout
    file.write_text(f"Symbol,Quantity\nK0011,1.{'3' * 58}\n")
    assert kestrel("value", file, *served, "--currency", " usd ").stdout.startswith("Total 15.00 USD")


def test_a_table_from_a_daemon_has_its_times_in_utc(make_feed, tmp_path):
    schema = {"key": "k", "fields": [{"name": "k", "type": "text"}, {"name": "at", "type": "timestamp"}]}
    feed = make_feed(schema=schema, records="k,at\nA,2030-01-31T16:00:00Z\n")
    with Daemon(feed, tmp_path):
        assert (
            "2030-01-31" in kestrel("read", "A", "--config", feed.terminal_config, "--state", tmp_path).stdout
        )
