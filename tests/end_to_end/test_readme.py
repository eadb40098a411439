"""The commands of the README, the quick start and the trading day, run as they are written."""

import json
import re
import shutil
import subprocess
import textwrap
import urllib.request

import pytest

from harness import DEADLINE_S, KESTREL, ROOT, wait_until

FILES = {
    "the sample": (ROOT / "examples" / "instruments.csv").read_text(),
    "no prices": "code,town,founded\nA1,Leeds,1901\nB2,York,1877\nC3,Hull,1950\n",
    "numbers for keys": "token,Last Price,lot\n101,1.5,25\n102,2.25,50\n103,7.125,25\n",
    "whole bids and no asks": "ticker,bid\nMSFT,290\nKO,62\nGE,95\n",
}


def commands():
    blocks = (ROOT / "README.md").read_text().split("\n\n")
    return textwrap.dedent(next(block for block in blocks if block.startswith("    build/kestrel draft")))


def read_from_the_daemon():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open("http://127.0.0.1:7800/v1/read?key=AAPL&field=bid&field=ask") as reply:
            return json.load(reply)["records"][0]["values"]
    except OSError:
        return None


@pytest.mark.parametrize("file", FILES)
def test_the_first_screen_works_with_any_file(file, tmp_path):
    (tmp_path / "instruments.csv").write_text(FILES[file])
    (tmp_path / "build").mkdir()
    (tmp_path / "build" / "kestrel").symlink_to(KESTREL)
    # The last command runs until it is stopped, and so does `local`.
    script = f"trap 'kill $(jobs -p); wait' EXIT\n{commands().rpartition('#')[0]} &\nread"
    shell = subprocess.Popen(["bash", "-ec", script], cwd=tmp_path, stdin=subprocess.PIPE)
    try:
        values = wait_until(lambda: shell.poll() is not None or read_from_the_daemon(), "the terminal")
        assert shell.poll() is None
    finally:
        shell.communicate(timeout=DEADLINE_S)
        shutil.rmtree(tmp_path / "feed", ignore_errors=True)
    assert {name: float(value or 0) for name, value in values.items()} == {"bid": 164, "ask": 165}


def follow_the_quick_start(tmp_path, later_page=""):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (tmp_path / "build").mkdir()
    (tmp_path / "build" / "kestrel").symlink_to(KESTREL)
    page = (ROOT / "docs" / "quick-start.md").read_text().partition("## Make a feed")[2]
    page += re.sub(r"```.*?```", "", later_page, flags=re.DOTALL)
    steps = "\n".join(line for line in page.splitlines() if line.startswith("    "))
    script = f"trap 'kill $(jobs -p); wait' EXIT\n{steps}"
    # `timeout` ends the shell with a signal that runs its trap, so no server outlives a failure.
    command = ["timeout", str(DEADLINE_S), "bash", "-ec", script]
    return subprocess.check_output(command, cwd=tmp_path, text=True)


def test_the_quick_start_values_a_portfolio(tmp_path):
    output = follow_the_quick_start(tmp_path)
    assert "10,654.40 USD" in output and "2 of 2 positions" in output


def test_the_trading_day_runs_on_the_quick_starts_feed(tmp_path):
    output = follow_the_quick_start(tmp_path, (ROOT / "docs" / "trading-day.md").read_text())
    assert "Gain 1,466.00 USD\nDay's change 166.00 USD" in output
    assert "US0378331005 is counted, but its status is 'halted'" in output
    assert "-1  last=164.66  volume=300" in output
    assert '"Total",' in output
