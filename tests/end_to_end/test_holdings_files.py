"""A broker's export, valued by the command."""

import json
import os
import signal
import subprocess
import time

from harness import DEADLINE_S, SCHEMA, kestrel
from rig import programs
from terminal_daemon import Daemon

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


def test_a_total_is_complete_only_when_every_row_is_accounted_for(make_feed, tmp_path):
    feed, file = make_feed(), tmp_path / "positions.csv"

    def value(text, *options):
        file.write_text(text)
        return kestrel("value", file, "--config", feed.terminal_config, "--no-names", *options, check=False)

    whole = value(EXPORT.format(more="", total="10,400.00"))
    assert whole.returncode == 0 and whole.stdout.startswith("Total 10,648.75 USD")

    pending = value(EXPORT.format(more="Pending Activity,,,,,$12.00,\n", total="10,412.00"), "--json")
    last = json.loads(pending.stdout)["positions"][-1]
    assert pending.returncode == 4 and last["quantity"] is None
    assert last["problem"] == "no quantity: 'Pending Activity, $12.00'"

    cut_short = value(EXPORT.format(more="", total="15,400.00"))
    assert cut_short.returncode == 4 and "do not add up to this total" in cut_short.stdout

    unnamed = value("Code,Held\nK0010,1\n")
    assert unnamed.returncode == 1 and "--quantity-column" in unnamed.stderr


def test_the_options_that_a_message_offers_complete_the_total(make_feed, tmp_path):
    feed, file = make_feed(), tmp_path / "positions.csv"
    file.write_text("Day,Pot,Symbol,Free,Pledged\nMon,a,K0010,1,1\nTue,a,K0010,4,5\nTue,b,K0010,1,0\n")
    options = ["--quantity-column", "Free"]

    def value():
        return kestrel("value", file, "--config", feed.terminal_config, "--no-names", *options, check=False)

    for offered in [
        ("--quantity-column", "Free+Pledged"),
        ("--only", "Day=Tue"),
        ("--ignore-columns", "Pot"),
    ]:
        asked = value()
        assert asked.returncode == 4 and "{} '{}'".format(*offered) in asked.stdout
        options = [*(options if offered[0] not in options else []), *offered]
    done = value()
    assert done.returncode == 0 and done.stdout.startswith("Total 102.50 USD")


def test_the_feeds_names_tell_a_bond_from_a_fund_even_if_they_are_not_shown(make_feed, tmp_path):
    schema = SCHEMA | {"valuation": SCHEMA["valuation"] | {"name": "name"}}
    records = "symbol,last,currency,name\nACME,60,USD,Acme Corp\nDEBT,70,USD,Total Bond ETF\n"
    feed, file = make_feed(schema=schema, records=records), tmp_path / "positions.csv"
    file.write_text("Symbol,Asset Class,Quantity\nACME,Bonds,10\nDEBT,Bonds,1000\n")
    for options in [], ["--no-names"]:
        done = kestrel("value", file, "--config", feed.terminal_config, *options, check=False)
        assert done.returncode == 4 and "70,000.00 USD" in done.stdout.splitlines()[0]
        assert "another security than the feed's ACME" in done.stdout
        assert ("Total Bond ETF" in done.stdout) == (not options)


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
