"""`kestrel read` and `kestrel value`."""

import csv
import io
import json
import re
import signal
import subprocess
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import pytest

from harness import DEADLINE_S, KESTREL, SCHEMA, kestrel, wait_until
from terminal_daemon import Daemon, next_update


def test_read_shows_absence_and_keeps_control_characters_off_the_screen(feed):
    feed.redis().hset("odd", "name", "\x1b[2Jgone")
    done = kestrel(
        "read", "--config", feed.terminal_config, "--fields", "last,name", "K0007", "odd", "nothing"
    )
    rows = [line.split() for line in done.stdout.splitlines()[1:]]
    assert rows == [
        ["key", "last", "name"],
        ["K0007", "7.25", "Company", "7"],
        ["odd", "\\x1b[2Jgone"],
        ["nothing", "(absent)"],
    ]


@pytest.fixture(scope="module")
def daemon(feed, tmp_path_factory):
    state = tmp_path_factory.mktemp("state")
    with Daemon(feed, state) as running:
        running.found_by = ["--config", feed.terminal_config, "--state", state]
        yield running


def rows_of(done):
    return list(csv.reader(io.StringIO(done.stdout)))


def test_any_key_survives_the_command_line_and_csv(daemon, feed):
    keys = [
        "[K0001]",
        "[A,B]",
        "[]",
        "{}",
        "%%",
        "GC=F",
        "status",
        'a "b",\nc',
        " é ",
        "-5",
        "--json",
        "++",
        "--",
    ]
    done = kestrel("read", *daemon.found_by, "--csv", "--fields", "last", "K0001", "--", *keys)
    wanted = [["key", "last", "present"], ["K0001", "1.25", "1"]] + [[key, "", "0"] for key in keys]
    assert rows_of(done) == wanted and "version" in done.stderr


def test_two_plus_signs_are_a_key_like_any_other(daemon):
    for keys in ["A", "++"], ["++", "A"]:
        assert [row[0] for row in rows_of(kestrel("read", *daemon.found_by, "--csv", *keys))[1:]] == keys


@pytest.mark.parametrize("time", ["2030-02-29T16:00:00Z", "2030-04-31T16:00:00+01", "2030-01-31T16:00:61Z"])
def test_a_time_that_does_not_exist_is_refused(daemon, time):
    done = kestrel("read", "A", *daemon.found_by, "--at", time, check=False, timeout=10)
    assert done.returncode == 1 and "does not exist" in done.stderr


def test_a_prefix_says_that_there_is_more_and_goes_on(daemon):
    scan = ["read", *daemon.found_by, "--prefix", "K", "--limit", 999, "--fields", "last"]
    first = kestrel(*scan).stdout.splitlines()
    rest = kestrel(*scan, "--after", first[-1].split()[0]).stdout
    assert "MORE KEYS" in first[0] and "MORE KEYS" not in rest
    assert rest.splitlines()[2:] == ["K1000  1000.25"]
    assert "MORE KEYS" in kestrel("read", *daemon.found_by, "--prefix", "", "--limit", 1, "--csv").stderr


def test_a_valuation_as_csv_has_every_line(daemon, tmp_path):
    (tmp_path / "holdings.csv").write_text("symbol,quantity\nK1000,1000.001\nnothing,5\n")
    done = kestrel("value", tmp_path / "holdings.csv", *daemon.found_by, "--csv", check=False)
    rows = [(row["key"], row["value"], row["problem"]) for row in csv.DictReader(io.StringIO(done.stdout))]
    assert rows == [("K1000", "1000251.00025", ""), ("nothing", "", "not in the feed")]
    assert done.returncode == 4 and "PARTIAL total" in done.stderr


def test_a_valuation_says_why_it_could_not_convert(daemon, tmp_path):
    (tmp_path / "holdings.csv").write_text("K1000,1\n")
    done = kestrel("value", tmp_path / "holdings.csv", *daemon.found_by, "--currency", "EUR", check=False)
    assert done.returncode == 4 and done.stdout.startswith("PARTIAL total")
    assert "totalled apart, since the feed's schema has no rate_key" in done.stdout


@pytest.mark.parametrize("command", ["read", "value"])
def test_a_daemon_gives_what_a_terminal_of_its_own_would(daemon, feed, tmp_path, command):
    def shown(*options):
        done = kestrel(command, *arguments, *options, check=False)
        return done.returncode, re.sub(r"version \d+, \d+ ms", "", done.stdout)

    holdings = "Stück;Was\r\n1,5;two\r\n3;K0003\r\n5;nothing\r\n"
    (tmp_path / "holdings.csv").write_text(holdings, encoding="latin-1")
    (tmp_path / "aliases.csv").write_text("two,K0002\n")
    arguments = ["K0002", "nothing"]
    if command == "value":
        arguments = [tmp_path / "holdings.csv", "--aliases", tmp_path / "aliases.csv", "--price", "bid,ask"]
        arguments += ["--encoding", "latin1", "--key-column", 2, "--quantity-column", "Stück"]
        arguments += ["--decimal-mark", ",", "--currency", "EUR"]
    alone = shown("--config", feed.terminal_config)
    assert "2.00" in alone[1] and shown(*daemon.found_by) == alone


def test_a_daemon_can_be_named_but_must_be_of_the_same_feed(daemon, feed, make_feed):
    def read(config, *options):
        return kestrel(
            "read", "--config", config, "--daemon", f"127.0.0.1:{daemon.port}", *options, check=False
        )

    at = (datetime.now(timezone.utc) + timedelta(seconds=10)).isoformat(timespec="seconds")
    pinned = json.loads(read(feed.terminal_config, "K0003", "--json", "--at", at).stdout)
    assert int(pinned["time_ns"]) >= datetime.fromisoformat(at).timestamp() * 1e9
    for done, words in (
        (read(feed.terminal_config, "K0003", "--fields", "colour"), "no field 'colour'"),
        (read(make_feed(start=False).terminal_config, "K0003"), "listens to the feed"),
    ):
        assert (done.returncode, done.stdout) == (1, "") and words in done.stderr


def test_a_daemon_that_answers_is_found_however_slow_its_disk(feed, tmp_path):
    starting = Daemon(feed, tmp_path)
    slowly = ["strace", "--daemonize", "--output=/dev/null", "--trace=flock", "--inject=flock:delay_enter=2s"]
    with subprocess.Popen([*slowly, KESTREL, "terminal", *starting.options]) as starting.process:
        try:
            wait_until(starting.answers, "the terminal's HTTP")
            assert (
                "K0001"
                in kestrel("read", "--config", feed.terminal_config, "--state", tmp_path, "K0001").stdout
            )
        finally:
            starting.process.kill()  # The sanitizers' last check cannot run under a tracer.


def test_commands_report_a_daemon_that_is_stale_or_ends_and_then_do_without_it(make_feed, tmp_path):
    feed = make_feed(start=False)
    read = ["read", "--config", feed.terminal_config, "--state", tmp_path, "K0003", "--json"]
    with Daemon(feed, tmp_path):
        done = kestrel(*read, "--timeout", 0.3, check=False)
        assert done.returncode == 3 and json.loads(done.stdout)["records_wanted"] == 1
        feed.start()
        watches = [subprocess.Popen([KESTREL, *read, "--watch"], stdout=subprocess.PIPE) for _ in range(2)]
        for watch in watches:
            next_update(watch.stdout, lambda update: update["state"] == "live")
        watches[0].send_signal(signal.SIGINT)
        watches[0].communicate(timeout=DEADLINE_S)
    try:
        next_update(watches[1].stdout, lambda update: update.get("cause") == "no_terminal")
        with Daemon(feed, tmp_path):
            next_update(watches[1].stdout, lambda update: update["state"] == "live")
    finally:
        watches[1].send_signal(signal.SIGINT)
    watches[1].communicate(timeout=DEADLINE_S)
    assert [watch.returncode for watch in watches] == [0, 0]
    assert "3.25" in kestrel(*read).stdout


def test_no_answer_has_a_status_of_its_own(make_feed):
    done = kestrel(
        "read", "--config", make_feed(start=False).terminal_config, "--timeout", 0, "--json", "A", check=False
    )
    assert done.returncode == 3 and json.loads(done.stdout)["state"] in ("waiting", "stale")


def test_a_partial_total_is_labelled_and_lists_its_lines(feed, tmp_path):
    (tmp_path / "holdings.csv").write_text("symbol,quantity\nK1000,1000\nnothing,5\n")
    done = kestrel("value", tmp_path / "holdings.csv", "--config", feed.terminal_config, check=False)
    assert done.returncode == 4 and done.stdout.startswith("PARTIAL total 1,000,250.00 USD")
    assert "line 3  nothing  not in the feed" in done.stdout


def test_desks_that_pin_one_time_get_one_version(feed, tmp_path):
    (tmp_path / "holdings.csv").write_text("K0001,1\n")
    at = (datetime.now(timezone(timedelta(hours=2))) + timedelta(seconds=10)).isoformat(timespec="seconds")
    command = [
        KESTREL,
        "value",
        tmp_path / "holdings.csv",
        "--config",
        feed.terminal_config,
        "--json",
        "--at",
        at,
    ]
    desks = [
        subprocess.Popen([*command, "--state", tmp_path / desk], stdout=subprocess.PIPE) for desk in "ab"
    ]
    first, second = (json.loads(desk.communicate(timeout=DEADLINE_S)[0]) for desk in desks)
    assert first["version"] == second["version"]
    assert int(first["time_ns"]) >= datetime.fromisoformat(at).timestamp() * 1e9


def test_a_watch_converts_at_the_rate_of_its_own_version(make_feed, tmp_path):
    schema = SCHEMA | {"valuation": SCHEMA["valuation"] | {"rate_key": "{from}{to}"}}
    feed = make_feed(schema=schema, records="symbol,last,currency\nA,8.00,EUR\nEURUSD,1.25,USD\n")
    (tmp_path / "holdings.csv").write_text("A,3\n")
    command = [
        KESTREL,
        "value",
        tmp_path / "holdings.csv",
        "--config",
        feed.terminal_config,
        "--currency",
        "USD",
    ]

    def price_in(valuation):
        assert valuation["totals"] == [{"currency": "USD", "value": "30.00", "positions": 1}]
        return valuation["positions"][0]["price"]

    with subprocess.Popen(
        [*command, "--watch", "--json", "--interval", "0"], stdout=subprocess.PIPE
    ) as watch:
        try:
            for price, rate in (("8.00", "1.25"), ("5.00", "2"), ("2.50", "4"), ("20.00", "0.5")):
                feed.redis().pipeline().hset("A", "last", price).hset("EURUSD", "last", rate).execute()
                next_update(
                    watch.stdout, lambda update: update["state"] == "live" and price_in(update) == price
                )
            feed.kill()
            assert "totals" not in next_update(watch.stdout, lambda update: update["state"] == "stale")
        finally:
            watch.send_signal(signal.SIGINT)
            watch.communicate(timeout=DEADLINE_S)
    assert watch.returncode == 0


@pytest.mark.parametrize(
    "file, columns, marks, cash",
    [
        ("ishares-IVV-2023-04-06.csv", (0, 3, 7, 8), {",": ""}, {"USD": "324195371"}),
        (
            "ishares-de-SXR8-2022-03-01.csv",
            (0, 3, 7, 8),
            {".": "", ",": "."},
            {"USD": "65723790", "GBP": "76692", "MXN": "843153", "EUR": "3375"},
        ),
    ],
)
def test_real_holdings_files(shared_data, make_feed, tmp_path, file, columns, marks, cash):
    table = [row for row in csv.reader(io.StringIO((shared_data / file).read_text())) if len(row) > 9]
    rows = [[row[column] for column in columns] for row in table]
    names = {row[0]: row[1].title() for row in table} | {"BRK.B": "Name of BRK.B", "USD": "Name of USD"}
    shares = [
        (ticker, *(Decimal(number.translate(str.maketrans(marks))) for number in numbers))
        for ticker, kind, *numbers in rows
        if kind in ("Equity", "Aktien")
    ]
    # The feed spells one ticker its own way, and has a fund whose ticker is that of the cash line.
    listed = [(ticker.replace("BRKB", "BRK.B"), price) for ticker, _, price in shares] + [("USD", 99)]
    records = "symbol,last,currency,name\n" + "".join(
        f"{key},{price},USD,{names[key]}\n" for key, price in listed
    )
    feed = make_feed(schema=SCHEMA | {"valuation": SCHEMA["valuation"] | {"name": "name"}}, records=records)
    (tmp_path / "aliases.csv").write_text("BRKB,BRK.B\n")

    done = kestrel(
        "value",
        shared_data / file,
        "--config",
        feed.terminal_config,
        "--aliases",
        tmp_path / "aliases.csv",
        "--json",
        check=False,
    )

    valuation = json.loads(done.stdout)
    wanted = {currency: Decimal(amount) for currency, amount in cash.items()}
    wanted["USD"] += sum(quantity * price for _, quantity, price in shares)
    assert {total["currency"]: Decimal(total["value"]) for total in valuation["totals"]} == wanted
    assert valuation["reading"] == "layout", valuation["assumed"]
    positions = {position["symbol"]: position for position in valuation["positions"]}
    assert len(positions) == len(rows) - 1 and positions["BRKB"]["matched_name"] == "Name of BRK.B"
    assert valuation["unvalued"] == 2, "a money market fund and a future are not in this feed"


def test_either_of_two_lines_is_enough(feed, tmp_path):
    settings, line = feed.terminal_config.read_text().rsplit("[[lines]]", 1)
    lines = [line, line.replace("239.255.77.1", "239.255.77.2")]
    for name, order in (("first", lines), ("second", lines[::-1])):
        config = tmp_path / f"{name}.toml"
        config.write_text("[[lines]]".join([settings, *order]))
        assert "3.25" in kestrel("read", "--config", config, "--state", tmp_path / name, "K0003").stdout
