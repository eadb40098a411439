"""The program behind `make demo`."""

import http.client
import os
import re
import signal
import subprocess
import sys

from harness import DEADLINE_S, ROOT, wait_until


def commands_naming(folder):
    found = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True).stdout
    return [line for line in found.splitlines() if str(folder) in line]


def test_the_demo_values_a_portfolio_through_its_faults_and_leaves_nothing_behind(tmp_path):
    output, scratch = tmp_path / "output", tmp_path / "scratch"
    scratch.mkdir()
    command = [sys.executable, ROOT / "tools" / "demo.py", "--scale", "0.02", "--pause", "2"]

    def valuations():
        assert demo.poll() is None
        return {line for line in output.read_text().splitlines() if "version" in line and " old" in line}

    with output.open("w") as file:
        demo = subprocess.Popen(command, stdout=file, env={**os.environ, "TMPDIR": str(scratch)})
    try:
        wait_until(lambda: len(valuations()) >= 5, "five valuations", 3 * DEADLINE_S)
        wait_until(lambda: valuations() and "Ctrl-C" in output.read_text(), "the faults", 3 * DEADLINE_S)
        story = r"in 3 channels.*\nTotal .*A fade.*\nSTALE.*is back.*\nTotal .*Killing.*took over.*\nTotal "
        wait_until(lambda: re.search(story, output.read_text(), re.S), "the whole story")
        page = http.client.HTTPConnection(re.findall(r"http://(\S+)/", output.read_text())[0])
        page.request("GET", "/")
        assert b"<html" in page.getresponse().read()
        page.close()
        # Three servers with their members, the market, the daemon and the watch.
        wait_until(lambda: len(commands_naming(scratch)) >= 9, "every part")
    finally:
        demo.send_signal(signal.SIGINT)
    assert demo.wait(DEADLINE_S) == 0
    assert not commands_naming(scratch) and not list(scratch.iterdir())
