"""A broker's export, valued by the command."""

import contextlib
import json
import os
import signal
import subprocess
import time

import pytest
from harness import DEADLINE_S, SCHEMA, kestrel
from kestrel import Terminal
from rig import programs
from terminal_daemon import Daemon, next_update
from test_current_valuations import with_slow_names

EXPORT = """\
"Positions for account Joint ...123 as of 04:15 PM ET"

Symbol,Description,Side,Qty (Quantity),Price,Mkt Val (Market Value),Type
K0010,Ten,Long,"1,000",$10.00,"$10,000.00",Cash
K0020,Twenty,Short,5,$20.00,($100.00),Margin
Cash & Cash Investments,--,--,--,--,$500.00,--
{more}Account Total,--,--,--,--,"${total}",--

Trade Date,Transaction Type,Symbol,Quantity,Net Amount
01/02/2024,Buy,K0010,4,-40.00

"Prices are delayed, and may be wrong."
"""


SHORT = "Side:Short=minus"


def form(**parts):
    body = "".join(
        f'--b\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{text}\r\n'
        for name, text in parts.items()
    )
    return (body + "--b--\r\n").encode(), {"Content-Type": "multipart/form-data; boundary=b"}


def valuer(feed, folder):
    def value(text, *options):
        file = folder / "positions.csv"
        file.write_text(text)
        return kestrel(
            "value", file, "--config", feed.terminal_config, "--state", folder, *options, check=False
        )

    return value


@pytest.mark.parametrize("through_daemon", [False, True])
def test_a_file_is_confirmed_once_and_then_asks_only_about_what_is_new(make_feed, tmp_path, through_daemon):
    feed = make_feed()
    unnamed, today = valuer(feed, tmp_path), EXPORT.format(more="", total="10,400.00")

    def value(text, *options):
        return unnamed(text, "--portfolio", "Joint", *options)

    with Daemon(feed, tmp_path) if through_daemon else contextlib.nullcontext():
        first = value(today)
        assert first.returncode == 4 and first.stdout.startswith("UNCONFIRMED total 10,648.75 USD")
        assert "--set 'Side:Short=CHOICE'" in first.stdout
        answer = json.loads(value(today, "--json").stdout)
        assert answer["partial"] and f"--confirm {answer['confirm']}" in first.stdout
        confirm = ["--confirm", answer["confirm"], "--set", "column 3 of table 2=free", "--set", "Type=free"]
        confirm += ["--set", "line 1=skip"]

        assert "'Side:Short' is still open" in value(today, *confirm).stdout
        assert "another reading" in value(today, *confirm[2:], "--set", SHORT, "--confirm", "0").stdout
        misspelt = value(today, *confirm, "--set", SHORT, "--set", "Sid:Long=skip")
        assert misspelt.returncode == 1 and "no question 'Sid:Long'" in misspelt.stderr
        assert value(today).returncode == 4
        done = value(today, *confirm, "--set", SHORT)
        assert done.returncode == 0 and done.stdout.startswith("Total 10,648.75 USD"), done.stdout
        assert value(today).returncode == 0
        for options in [], ["--portfolio", "Pension"]:
            other = unnamed(today, *options)
            assert other.returncode == 4 and "--set 'line 6=CHOICE'" in other.stdout
            assert "Side:Short" not in other.stdout and ("has no name" in other.stdout) == (not options)

    tomorrow = value(
        today.replace("04:15", "09:30").replace("$500.00", "$600.00").replace("10,400", "10,500")
    )
    assert tomorrow.returncode == 0 and tomorrow.stdout.startswith("Total 10,748.75 USD")
    pending = value(EXPORT.format(more="Pending Activity,,,,,$12.00,\n", total="10,412.00"), *confirm[:2])
    assert pending.returncode == 4 and "'Pending Activity, $12.00' is new" in pending.stdout
    cut_short = value(EXPORT.format(more="", total="15,400.00"))
    assert cut_short.stdout.startswith("PARTIAL") and "do not add up to this total" in cut_short.stdout


def test_a_firm_confirms_once_for_all_its_desks(make_feed, tmp_path):
    feed = make_feed()
    value = valuer(feed, tmp_path)
    text = "Day,Symbol,Free,Pledged\nMon,K0010,1,1\nTue,K0010,4,6\n"
    printed = value(text, "--quantity-column", "Free+Pledged", "--only", "Day=Tue", "--print-layout")
    layout = tmp_path / "ours.toml"
    layout.write_text(printed.stdout)
    assert value(text).returncode == 4
    assert value(text, "--layout", layout).stdout.startswith("Total 102.50 USD")
    firms = feed.terminal_config.parent / "layouts"
    firms.mkdir()
    layout.rename(firms / layout.name)
    assert "--set Day:Mon=CHOICE" in value(text).stdout.replace("'", "")
    (firms / layout.name).write_text(printed.stdout.partition("[asks]")[0])
    assert value(text).stdout.startswith("Total 102.50 USD")
    with Daemon(feed, tmp_path) as daemon:
        assert daemon.call("/v1/value", text)[1]["layout"] == "ours"
    (firms / "ours.toml").write_text("format = 1\nrepeat = true\n")
    broken = value(text)
    assert broken.returncode == 1 and "ours.toml: line 2: 'repeat'" in broken.stderr


def test_what_is_confirmed_over_http_serves_streams_and_the_command(make_feed, tmp_path):
    feed = make_feed()
    text = "Symbol,Buy Qty,Sell Qty\nk0010,5,1\nK0020,0,0\n"
    with Daemon(feed, tmp_path) as daemon:
        first = daemon.call("/v1/value", text)[1]
        questions = {question["id"]: question for question in first["review"]["questions"]}
        assert questions["Sell Qty"]["choice"] is None and questions["alias k0010"]["choices"] == ["K0010"]
        choices = {"Buy Qty": "quantity", "Sell Qty": "subtract", "alias k0010": "K0010"}
        chosen = form(holdings=text, choices=json.dumps(choices))
        preview = daemon.call("/v1/value?portfolio=A", *chosen)[1]
        assert preview["reading"] == "unconfirmed" and preview["totals"][0]["value"] == "41.00"
        confirmed = daemon.call(f"/v1/value?portfolio=A&confirm={preview['confirm']}", *chosen)[1]
        assert confirmed["saved"] and not confirmed["partial"]
        with daemon.open("/v1/value/watch?portfolio=A", text.replace("5", "9")) as lines:
            update = next_update(lines, lambda update: update["state"] == "live")
        assert update["reading"] == "layout" and update["totals"][0]["value"] == "82.00"
        assert daemon.call("/v1/value?portfolio=B", text)[1]["partial"]
    assert valuer(feed, tmp_path)(text, "--portfolio", "A").stdout.startswith("Total 41.00 USD")


def test_the_python_package_values_under_a_portfolios_name(make_feed, tmp_path):
    feed = make_feed()
    value, options = valuer(feed, tmp_path), ["--portfolio", "Hedge", "--set", "line 2=minus"]
    code = json.loads(value("Symbol,Qty\nK0010,2\n", *options, "--json").stdout)["confirm"]
    assert value("Symbol,Qty\nK0010,2\n", *options, "--confirm", code).returncode == 0
    with Terminal(feed.terminal_config, state_folder=tmp_path / "own") as terminal:
        same = terminal.portfolio("Symbol,Qty\nK0010,2\n", portfolio="Hedge").value()
        assert not same.partial and same.totals == {"USD": -20.5}
        later = "Symbol,Qty\nK0010,2\nK0002,2\n"
        named = terminal.portfolio(later, portfolio="Hedge").value()
        assert named.partial and named.totals == {"USD": -16}
        assert terminal.portfolio(later).value().partial
        assert terminal.portfolio("Symbol,Qty\nK0010,4\n", portfolio="Hedge").value().partial


def test_a_files_names_are_held_against_the_feeds_even_if_those_are_not_shown(make_feed, tmp_path):
    schema = SCHEMA | {"valuation": SCHEMA["valuation"] | {"name": "name"}}
    records = "symbol,last,currency,name\nACME,60,USD,Acme Corp\nTSCO,70,USD,Tractor Supply\n"
    value = valuer(make_feed(schema=schema, records=records), tmp_path)
    for options in [], ["--no-names"]:
        done = value("Symbol,Name,Quantity\nACME,Acme,10\nTSCO,Tesco PLC,10\n", *options)
        assert done.returncode == 4 and "the feed calls it 'Tractor Supply'" in done.stdout
        assert ("Acme Corp" in done.stdout) == (not options)


def test_a_cold_terminal_collects_the_name_of_a_symbol_that_an_alias_replaces(make_feed, tmp_path):
    feed, _ = with_slow_names(make_feed)
    text = "Symbol,Name,Quantity\nK07000,Mine,10\n"
    done = valuer(feed, tmp_path)(text, "--set", "alias K07000=K14000", "--json")
    valuation = json.loads(done.stdout)
    assert valuation["positions"][0]["key"] == "K14000" and not valuation["review"]["waiting"]


def test_a_share_that_falls_by_half_while_it_is_watched_stays_in_the_total(make_feed, tmp_path):
    feed = make_feed()
    with Daemon(feed, tmp_path) as daemon, daemon.open(
        "/v1/value/watch", "Symbol,Qty,Price\nK0010,2,10\n"
    ) as lines:
        assert not next_update(lines, lambda update: update["state"] == "live")["partial"]
        feed.redis().hset("K0010", "last", "4")
        fallen = next_update(
            lines, lambda update: update["state"] == "live" and update["positions"][0]["price"] == "4.00"
        )
        assert not fallen["partial"] and fallen["totals"][0]["value"] == "8.00"


def test_a_daemon_is_allowed_the_time_that_a_slow_file_takes(make_feed, tmp_path):
    feed, file = make_feed(), tmp_path / "positions.csv"
    os.mkfifo(file)
    options = ["--config", feed.terminal_config, "--state", tmp_path, "--timeout", "1"]
    with Daemon(feed, tmp_path) as daemon:
        daemon.process.send_signal(signal.SIGSTOP)
        try:
            with subprocess.Popen([programs.KESTREL, "value", file, *options]) as command:
                with file.open("w") as pipe:  # This waits until the command has begun to read.
                    time.sleep(2)
                    pipe.write("K0010,1\n")
                    written = time.monotonic()
                assert command.wait(DEADLINE_S) == 3
            assert time.monotonic() - written > 8  # A quick file is allowed 4 s.
        finally:
            daemon.process.send_signal(signal.SIGCONT)
