"""A short, small audit: every promise is kept, and every check catches its forgery."""
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def audit(*options):
    command = [sys.executable, "-m", "audit", *map(str, options)]
    return subprocess.run(command, cwd=ROOT / "tests", capture_output=True, text=True, timeout=900)


def verdicts(*options):
    """Those of a run that broke nothing. "kept" includes catching a forgery."""
    run = audit("--scale", 0.02, "--terminals", 3, *options)
    rows = re.findall(r"(?m)^(\S.*?) +(kept|BROKEN|UNPROVEN) +(\d+) +\d+ ", run.stdout)
    assert rows, run.stdout + run.stderr
    for promise, verdict, cases in rows:
        # So short a run may meet no case of a lesser promise.
        assert verdict == "kept" or (cases == "0" and not re.match(r"P\d", promise)), run.stdout + run.stderr
    return {promise: verdict for promise, verdict, _ in rows}


def test_a_revocation_a_replay_a_new_key_and_a_second_site_keep_every_promise():
    found = verdicts("--scenario", "tour", "--rate-factor", 10, "--cache-factor", 10)
    for promise in ("Copies are whole", "Revoked for good", "Terminals answer again", "As documented"):
        assert found[promise] == "kept"


def test_a_run_keeps_every_promise_and_its_doctored_record_does_not(tmp_path):
    folder = tmp_path / "run"
    routes = {"Snapshots undone", "Snapshots from history"}  # Only `crowded` is sure to meet both.
    assert len(verdicts("--seconds", 45, "--keep", folder).keys() - routes) == 38

    # Every terminal's answers now claim a version that is ten times too high.
    for path in (folder / "record").glob("*/*.jsonl"):
        path.write_text(path.read_text().replace(',"time_ns"', '0,"time_ns"'))
    doctored = audit("--judge", folder)
    assert doctored.returncode == 2
    assert any(line.startswith("P2") and "BROKEN" in line for line in doctored.stdout.splitlines())
