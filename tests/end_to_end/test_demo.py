"""The program behind `make demo`."""

import os
import re
import signal
import subprocess
import sys
import urllib.request

from harness import DEADLINE_S, ROOT, wait_until
from terminal_daemon import next_update


def commands_naming(folder):
    found = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True).stdout
    return [line for line in found.splitlines() if str(folder) in line]


def test_the_demo_values_a_portfolio_live_and_leaves_nothing_behind(tmp_path):
    output, scratch = tmp_path / "output", tmp_path / "scratch"
    scratch.mkdir()
    command = [sys.executable, ROOT / "tools" / "demo.py", "--scale", "0.02", "--spell", "2"]

    def valuations():
        assert demo.poll() is None
        return {line for line in output.read_text().splitlines() if "version" in line and " old" in line}

    with output.open("w") as file:
        demo = subprocess.Popen(command, stdout=file, env={**os.environ, "TMPDIR": str(scratch)})
    try:
        wait_until(lambda: len(valuations()) >= 5, "five valuations", 3 * DEADLINE_S)
        wait_until(lambda: len(commands_naming(scratch)) >= 10, "every program")
        page = re.search(r"The traders' page: (\S+)", output.read_text())[1]
        browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        assert b"Kestrel" in browser.open(page, timeout=DEADLINE_S).read()
        with browser.open(page + "v1/tape?tape=tape:DEMO&after=0", timeout=DEADLINE_S) as lines:
            trades = next_update(lines, lambda update: update.get("records"))
        assert trades["lost"] == 0 and trades["records"][0]["values"]["last"]
        story = r"has been killed.*Total.*A fade:.*STALE.*All is well.*Total"
        wait_until(lambda: re.search(story, output.read_text(), re.DOTALL), "a takeover and a fade")
    finally:
        demo.send_signal(signal.SIGINT)
    assert demo.wait(DEADLINE_S) == 0
    assert not commands_naming(scratch) and not list(scratch.iterdir())
