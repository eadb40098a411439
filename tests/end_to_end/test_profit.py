"""Cost, gain and the day's change, splits, and saved portfolios in spreadsheets."""

import csv
import datetime
import json
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import kestrel as library
import pytest

from harness import KESTREL, ROOT, kestrel, wait_until
from rig.programs import run, running
from server_rig import answered
from terminal_daemon import Daemon, behind_a_relay, next_update
from test_shared_terminal import JAVA
from test_traders_page import CUT_OFF, Page

SCHEMA = {
    "key": "symbol",
    "fields": [{"name": "symbol", "type": "text"}, {"name": "split", "type": "timestamp"}]
    + [{"name": name, "type": "decimal", "scale": 2} for name in ("last", "close")],
    "valuation": {
        "price": "last",
        "default_multiplier": 1,
        "default_currency": "USD",
        "previous_close": "close",
        "action_date": "split",
    },
}
MARKET = "symbol,last,close\nA,100,90\n00700,20,21\n"
HELD = "Symbol,Qty,Avg Cost\nA,10,80\n00700,-5,25\n"
SPLIT_DAY = int(datetime.datetime(2026, 1, 31, tzinfo=datetime.timezone.utc).timestamp()) * 10**9
PARTS = "value", "cost", "gain", "day_change"


def table(daemon, path, **dialect):
    with daemon.open(path) as reply:
        assert reply.status == 200, reply.read()
        return list(csv.DictReader(reply.read().decode("utf-8-sig").splitlines(), **dialect))


def test_every_interface_gives_the_profit_of_a_saved_portfolio(browser, make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    (held := tmp_path / "held.csv").write_text(HELD)
    with Daemon(feed, state := tmp_path / "daemon") as daemon:
        for name, folder in (("Near", state), ("Far", tmp_path / "alone")):
            options = "--config", feed.terminal_config, "--state", folder, "--portfolio", name
            assert "no portfolio is saved" in kestrel("value", *options, check=False).stderr
            kestrel("value", held, *options, "--save")
            text = kestrel("value", *options).stdout
            assert "\nCost 675.00 USD\nGain 225.00 USD\nDay's change 105.00 USD\n" in text
            assert text.splitlines()[-1].split() == "00700 -5 20.00 -100.00 USD -125.00 25.00 5.00".split()
            row = next(csv.DictReader(kestrel("value", *options, "--csv").stdout.splitlines()))
            assert [row[part] for part in PARTS] == ["1000.00", "800.00", "200.00", "100.00"]
            total, _, short = table(daemon, f"/v1/value?portfolio={name}&format=csv")
            assert [total[part] for part in ("line", *PARTS)] == [
                "Total",
                "900.00",
                "675.00",
                "225.00",
                "105.00",
            ]
            assert (short["symbol"], short["feed_version"]) == ('="00700"', total["feed_version"])
        assert table(daemon, "/v1/value?portfolio=Far&format=tsv", delimiter="\t")[2]["symbol"] == "00700"

        with library.Terminal(feed.terminal_config, state_folder=state) as terminal:
            valuation = terminal.portfolio(None, portfolio="Near").value()
            assert (valuation.costs, valuation.gains) == ({"USD": 675}, {"USD": 225})
            assert valuation.day_changes == {"USD": 105} and valuation.positions[1].gain == 25
            assert terminal.portfolio("A,1\n", portfolio="Small", save=True).value().gains == {"USD": None}
            with pytest.raises(library.Refused):
                terminal.portfolio(None, portfolio="Large")
        printed = run(*JAVA, ROOT / "tests/end_to_end/SavedProfit.java", feed.terminal_config, "Small").stdout
        assert printed == "{USD=100.00} {USD=Profit[cost=null, gain=null, dayChange=10.00]}\n"

        browser.get(daemon.url)
        (page := Page(browser, tmp_path)).wait_until_restored()
        page.choose("#holdings", HELD)
        page.wait_for("Cost 675.00 USD · Gain 225.00 USD · Day's change 105.00 USD")
        page.wait_for("Cost −125.00 USD · Gain 25.00 USD")
        page.find("[name=gain]").click()
        page.find("[name=gain]").click()
        wait_until(lambda: page.symbols() == ["00700", "A"])
        page.find("#portfolio-name").send_keys("Pensión & co\t")
        page.find("#save-for-sheets").click()
        page.wait_for("Saved. A spreadsheet gets")
        assert table(daemon, page.find("#sheet-link").text.split(daemon.url[:-1])[1])[0]["gain"] == "225.00"
        for width in (360, 800, 1280):
            page.resize(width)
            assert page.run(CUT_OFF) == []


def test_a_split_never_gives_a_complete_halved_total(browser, make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    (held := tmp_path / "held.csv").write_text(HELD)

    def has_split(update):
        if update["state"] == "live":
            assert update["partial"] or update["totals"][0]["value"] == "900.00"
        return update.get("partial")

    with (
        Daemon(feed, state := tmp_path / "daemon") as daemon,
        daemon.following("/v1/value/watch?as_of=2026-01-31T09:00:00Z", HELD) as totals,
    ):
        assert not daemon.call("/v1/value?portfolio=P&save=1&as_of=2026-01-30", HELD)[1]["partial"]
        assert not next_update(totals, lambda update: update["state"] == "live")["partial"]
        answered(lambda: [feed.redis().hset("A", mapping={"last": 50, "close": 45, "split": SPLIT_DAY})])
        assert next_update(totals, has_split)["positions"][0]["problem"].endswith("--as-of 2026-02-01")
        assert table(daemon, "/v1/value?portfolio=P&format=csv")[0]["line"] == "PARTIAL total"
        assert table(daemon, "/v1/read?key=A&field=split&format=csv")[0]["split"] == "2026-01-31"
        options = held, "--config", feed.terminal_config, "--state", state
        assert kestrel("value", *options, check=False).stdout.startswith("PARTIAL total -100.00")
        held.write_text(after := HELD.replace("10,80", "20,40"))
        assert kestrel("value", *options, "--as-of", "2026-02-01").stdout.startswith("Total 900.00")
        with library.Terminal(feed.terminal_config, state_folder=state) as terminal:
            assert terminal.portfolio(HELD).value().partial
            assert terminal.portfolio(after, as_of=datetime.date(2026, 2, 1)).value().gains == {"USD": 225}
        browser.get(daemon.url)
        (page := Page(browser, tmp_path)).wait_until_restored()
        page.choose("#holdings", after)
        page.wait_for("give “Holdings as of” under Options 2026-02-01")
        page.find("#options summary").click()
        page.find("[name=as_of]").send_keys("2026-02-01\t")
        page.wait_for("Gain 225.00 USD")


def test_a_sheet_gets_an_error_from_a_stale_terminal_and_a_get_changes_nothing(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    relay = behind_a_relay(feed, config := tmp_path / "terminal.toml")
    path, other = "/v1/value?portfolio=P", "Symbol,Qty,Paid\nA,10,700\n"
    (held := tmp_path / "held.csv").write_text(other)
    with Daemon(feed, state := tmp_path / "state", config) as daemon:
        with running(*relay):
            assert "confirm how its file is read" in daemon.call(f"{path}&save=1", other)[1]["reason"]
            options = held, "--config", config, "--state", state, "--portfolio", "P", "--set", "Paid=cost"
            code = json.loads(kestrel("value", *options, "--json", check=False).stdout)["confirm"]
            kestrel("value", *options, "--confirm", code, "--save")
            assert daemon.call(path)[1]["totals"][0]["gain"] == "300.00"
            for bad in (f"{path}&save=1", f"{path}&confirm=1", f"{path}&as_of=soon", f"{path}2", "/v1/value"):
                assert daemon.call(bad)[0] == 400, bad
            held.write_text(other.replace("A,10", "A,12"))
            options = *options, "--set", "line 2=minus"
            code = json.loads(kestrel("value", *options, "--json", check=False).stdout)["confirm"]
            kestrel("value", *options, "--confirm", code, check=False)
            assert "another file has been confirmed" in daemon.call(path)[1]["reason"]
            kestrel("value", *options, "--save", check=False)
        wait_until(lambda: daemon.call("/v1/status")[1]["state"] == "stale")
        status, reply = daemon.call(f"{path}&format=csv&timeout_ms=3600000")
        assert (status, reply["state"]) == (503, "stale")
        urllib.request.urlopen(urllib.request.Request(daemon.url[:-1] + path, method="DELETE")).close()
        assert "no portfolio is saved" in daemon.call(path)[1]["reason"]


def split(feed, date):
    answered(lambda: [feed.redis().hset("A", mapping={"last": 50, "close": 45, "split": date})])


def test_the_page_keeps_a_corrected_file_and_offers_its_name_and_date(browser, make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=MARKET)
    with Daemon(feed, tmp_path / "daemon") as daemon:
        browser.get(daemon.url)
        (page := Page(browser, tmp_path)).wait_until_restored()
        page.choose("#holdings", "Symbol,Qty\nA,11\n")
        page.wait_for("1,100.00")
        split(feed, "2026-01-31T09:00:00Z")
        page.wait_for("corporate action")
        page.choose("#holdings", "Symbol,Qty\nA,22\n")
        wait_until(lambda: "22" in page.find("#rows").text)
        assert "Nothing has been replaced" not in page.reload("corporate action")
        page.find("#portfolio-name").send_keys("Desk\t")
        page.find("#options summary").click()
        page.find("[name=as_of]").send_keys("2026-01-31 09:00:01\t")
        page.wait_for("1,100.00")
        page.choose("#holdings", "Symbol,Qty\nA,24\n")
        page.wait_for("keep the name “Desk” and the date 2026-01-31 09:00:01")
        page.reload("corporate action")
        page.find("#same-portfolio").click()
        page.wait_for("1,200.00")
        assert page.find("#portfolio-name").get_attribute("value") == "Desk"


def test_a_splits_day_is_a_day_in_any_zone_and_holdings_may_be_of_this_moment(make_feed, tmp_path):
    feed = make_feed("--utc-offset", "+05:30", schema=SCHEMA, records=MARKET)
    (held := tmp_path / "held.csv").write_text(HELD)
    (other := tmp_path / "other.csv").write_text("symbol,last,close,split\n00700,20,21,2026-01-31\n")
    kestrel("load", other, "--config", feed.servers[0].config, "--utc-offset", "-05:00")
    split(feed, "2026-01-31")
    options = "value", held, "--config", feed.terminal_config, "--as-of"
    stopped = kestrel(*options, "2026-01-31T12:00:00Z", check=False).stdout
    assert (
        stopped.count(
            "action on 2026-01-31. If every quantity allows for its actions, give --as-of 2026-02-01"
        )
        == 2
    )
    with library.Terminal(feed.terminal_config) as terminal:
        assert terminal.portfolio(HELD, as_of="2026-02-01").value().totals == {"USD": 400}
        assert (
            not terminal.portfolio(HELD, as_of=datetime.datetime.now(datetime.timezone.utc)).value().partial
        )


def test_a_watch_into_a_file_says_what_its_total_lacks(make_feed, tmp_path):
    rules = SCHEMA["valuation"] | {"status": "state", "normal_status": "open"}
    schema = SCHEMA | {"fields": [*SCHEMA["fields"], {"name": "state", "type": "text"}], "valuation": rules}
    feed = make_feed(schema=schema, records="symbol,last,close,state\nA,100,90,halted\n")
    (held := tmp_path / "held.csv").write_text("Symbol,Qty,Avg Cost\nA,10,0\nB,1,1\n")
    command = KESTREL, "value", held, "--watch", "--config", feed.terminal_config
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        line = next(line for line in watch.stdout if line.startswith("PARTIAL"))
        watch.terminate()
    assert "not valued: B (not in the feed), unusual status: A (halted), no gain: A (its cost of 0" in line


def test_no_save_passes_by_the_daemon_that_sheets_fetch_from(make_feed, tmp_path, monkeypatch):
    feed = make_feed(schema=SCHEMA, records=MARKET)

    def save(name, quantity, *options):
        (held := tmp_path / f"{name}.csv").write_text(f"Symbol,Qty\nA,{quantity}\n")
        options = "--portfolio", name, "--save", "--config", feed.terminal_config, *options
        return kestrel("value", held, *options, check=False)

    with Daemon(feed, tmp_path / "daemon") as daemon:
        monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "trader"))
        names, address = [f"Fund{number}" for number in range(6)], daemon.url.split("/")[2]
        for quantity, options in [(100, ["--daemon", address]), (40, [])]:
            with ThreadPoolExecutor(len(names)) as pool:
                saves = [pool.submit(save, name, quantity, *options) for name in names]
            for name, done in zip(names, saves, strict=True):
                assert done.result().returncode == 0, done.result().stderr
                assert (
                    table(daemon, f"/v1/value?portfolio={name}&format=csv")[0]["value"] == f"{quantity}00.00"
                )
        assert table(daemon, "/v1/value?portfolio=Fund0&format=csv&decimal_comma=1")[0]["value"] == "4000,00"
        with library.Terminal(feed.terminal_config) as terminal, pytest.raises(
            library.Refused, match=address
        ):
            terminal.portfolio("A,1\n", portfolio="Fund0", save=True).value()
    assert "would not reach" in save("Fund0", 1).stderr


def test_a_renamed_shares_isin_means_the_listing_that_is_not_dropped(make_feed, tmp_path):
    rules = SCHEMA["valuation"] | {"identifiers": "isin"}
    schema = SCHEMA | {"fields": [*SCHEMA["fields"], {"name": "isin", "type": "text"}], "valuation": rules}
    feed = make_feed(schema=schema, records="symbol,last,isin\nOLD,14,XS1\nNEW,15,XS1\n")
    with library.Terminal(feed.terminal_config) as terminal:
        portfolio = terminal.portfolio("ISIN,Qty\nXS1,10\n")
        assert "ambiguous" in portfolio.value().positions[0].problem
        answered(lambda: [feed.redis().hset("OLD", "dropped_on", 20260131)])
        assert wait_until(lambda: portfolio.value().totals) == {"USD": 150}
        assert not portfolio.value().partial


def test_the_page_compares_gains_in_one_currency_and_shows_halts_and_whole_rows(browser, make_feed, tmp_path):
    texts = [{"name": name, "type": "text"} for name in ("unit", "state")]
    rules = {"currency": "unit", "rate_key": "{from}{to}", "status": "state", "normal_status": "open"}
    schema = SCHEMA | {"fields": SCHEMA["fields"] + texts, "valuation": SCHEMA["valuation"] | rules}
    records = "symbol,last,close,unit,state\nUS,30,29,USD,halted\nJP,300,290,JPY,\nJPYUSD,0.01,0.01,USD,\n"
    with Daemon(make_feed(schema=schema, records=records), tmp_path / "daemon") as daemon:
        browser.get(daemon.url)
        (page := Page(browser, tmp_path)).wait_until_restored()
        page.choose("#holdings", "Symbol,Qty,Avg Cost\nJP,1,100\nUS,1,10\n")
        page.wait_for("Total in USD")
        page.find("#currencies [value=USD]").click()
        page.wait_for("Gain 22.00 USD")
        page.find("[name=gain]").click()
        wait_until(lambda: page.find("[name=gain]").find_element("xpath", "..").get_attribute("aria-sort"))
        assert page.symbols() == ["US", "JP"]
        page.find("#search").send_keys("US")
        wait_until(lambda: "halted" in page.find("#found-rows").text)
        page.resize(800)
        heights = "return ['table', 'headings'].map(id => document.getElementById(id).offsetHeight)"
        whole, row = page.run(heights)
        assert whole >= 4 * row
