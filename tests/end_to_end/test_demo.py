"""The program behind `make demo`."""

import os
import signal
import subprocess
import sys

from harness import DEADLINE_S, ROOT, wait_until


def commands_naming(folder):
    found = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True).stdout
    return [line for line in found.splitlines() if str(folder) in line]


def test_the_demo_values_a_portfolio_live_and_leaves_nothing_behind(tmp_path):
    output, scratch = tmp_path / "output", tmp_path / "scratch"
    scratch.mkdir()
    command = [sys.executable, ROOT / "tools" / "demo.py", "--scale", "0.02"]

    def valuations():
        assert demo.poll() is None
        return {line for line in output.read_text().splitlines() if "version" in line and " old" in line}

    with output.open("w") as file:
        demo = subprocess.Popen(command, stdout=file, env={**os.environ, "TMPDIR": str(scratch)})
    try:
        wait_until(lambda: len(valuations()) >= 5, "five valuations", 3 * DEADLINE_S)
        assert len(commands_naming(scratch)) >= 10
    finally:
        demo.send_signal(signal.SIGINT)
    assert demo.wait(DEADLINE_S) == 0
    assert not commands_naming(scratch) and not list(scratch.iterdir())
