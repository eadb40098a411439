"""`kestrel read` and `kestrel value`."""

import csv
import io
import json
import signal
import subprocess
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import pytest

from harness import DEADLINE_S, KESTREL, SCHEMA, kestrel
from terminal_daemon import next_update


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
    with subprocess.Popen(
        [*command, "--watch", "--json", "--interval", "0"], stdout=subprocess.PIPE
    ) as watch:
        try:
            for price, rate in (("8.00", "1.25"), ("5.00", "2"), ("2.50", "4"), ("20.00", "0.5")):
                feed.redis().pipeline().hset("A", "last", price).hset("EURUSD", "last", rate).execute()
                seen = None
                while seen != price:
                    valuation = next_update(watch.stdout, lambda update: update["state"] == "live")
                    assert valuation["totals"] == [{"currency": "USD", "value": "30.00", "positions": 1}]
                    seen = valuation["positions"][0]["price"]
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
    rows = [
        [row[column] for column in columns]
        for row in csv.reader(io.StringIO((shared_data / file).read_text()))
        if len(row) > 9
    ]
    shares = [
        (ticker, *(Decimal(number.translate(str.maketrans(marks))) for number in numbers))
        for ticker, kind, *numbers in rows
        if kind in ("Equity", "Aktien")
    ]
    # The feed spells one ticker its own way, and has a fund whose ticker is that of the cash line.
    listed = [(ticker.replace("BRKB", "BRK.B"), price) for ticker, _, price in shares] + [("USD", 99)]
    records = "symbol,last,currency,name\n" + "".join(
        f"{key},{price},USD,Name of {key}\n" for key, price in listed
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
