"""A short, small audit: every promise is kept, and every check catches its forgery."""
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def audit(*options):
    command = [sys.executable, "-m", "audit", *map(str, options)]
    return subprocess.run(command, cwd=ROOT / "tests", capture_output=True, text=True, timeout=900)


def test_a_run_keeps_every_promise_and_its_doctored_record_does_not(tmp_path):
    folder = tmp_path / "run"
    run = audit("--scale", 0.02, "--seconds", 45, "--terminals", 3, "--keep", folder)
    output = run.stdout + run.stderr
    rows = re.findall(r"(?m)^(\S.*?) +(kept|BROKEN|UNPROVEN) +(\d+) +\d+ ", run.stdout)
    assert len(rows) == 28, output
    for promise, verdict, cases in rows:
        # So short a run may meet no case of a lesser promise. "kept" includes catching a forgery.
        assert verdict == "kept" or (cases == "0" and not re.match(r"P\d", promise)), output

    # Every terminal's answers now claim a version that is ten times too high.
    for path in (folder / "record").iterdir():
        path.write_text(path.read_text().replace(',"time_ns"', '0,"time_ns"'))
    doctored = audit("--judge", folder)
    assert doctored.returncode == 2
    assert any(line.startswith("P2") and "BROKEN" in line for line in doctored.stdout.splitlines())
