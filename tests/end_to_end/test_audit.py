"""A short, small audit: every promise is kept, and every check catches its forgery."""
import re
import subprocess
import sys
from pathlib import Path
from unittest import mock

from audit.history import History
from audit.record import Answer, Fault, Lineage, PlainWrite, Record, Try
from audit.servers import Servers
from audit.terminal_checks import on_air, silent_publishers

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


def test_reboots_keep_every_promise():
    assert verdicts("--scenario", "reboots", "--rate-factor", 10, "--cache-factor", 10)["P1 saved"] == "kept"


def test_a_run_keeps_every_promise_and_its_doctored_record_does_not(tmp_path):
    folder = tmp_path / "run"
    routes = {"Snapshots undone", "Snapshots from history"}  # Only `crowded` is sure to meet both.
    assert len(verdicts("--seconds", 45, "--keep", folder).keys() - routes) == 39

    # Every terminal's answers now claim a version that is ten times too high.
    for path in (folder / "record").glob("*/*.jsonl"):
        path.write_text(path.read_text().replace(',"time_ns"', '0,"time_ns"'))
    doctored = audit("--judge", folder)
    assert doctored.returncode == 2
    assert any(line.startswith("P2") and "BROKEN" in line for line in doctored.stdout.splitlines())


def test_only_a_lost_write_or_a_restart_of_every_server_excuses_a_silence_that_is_not_named():
    def complaints(*events):
        unnamed = Answer(0, "read", 20, 20, 1, 200, 20 * 10**9, 0, [], [], {})
        record = Record([PlainWrite("sleeper", "S", 0, 1, 1, "acknowledged"), unnamed, *events])
        return any(silent_publishers(History(record)))

    assert complaints()
    assert complaints(PlainWrite("sleeper", "S", 0, 10, 10, "refused"))
    assert not complaints(PlainWrite("sleeper", "S", 0, 10, 11, "timeout"))
    assert complaints(Lineage(2, 19, 19.5))
    assert not complaints(Lineage(1, 0, 1), Lineage(2, 19, 19.5))
    assert complaints(Lineage(1, 0, 1), Lineage(2, 17, 19.5))
    assert not complaints(Fault("kill all", [0, 1, 2], None, 19, 19.5))
    assert complaints(Fault("kill all", [0, 1, 2], None, 17, 19.5))
    assert complaints(Fault("kill", [0], None, 19, 19.5))
    assert complaints(Lineage(1, 0, 1), Fault("kill all", [0, 1, 2], None, 17, 19.5), Lineage(2, 19, 19.5))


def test_a_restart_of_every_server_gives_the_steady_terminal_no_more_than_ten_seconds():
    def complaints(acknowledged_at, read_at):
        def batch(version, at):
            return Try("p", version, "write", 0, [], 0, at, at, "acknowledged", receipt=[version, 0])

        def watched(lineage, version, at):
            return Answer(0, "watch", at, at, lineage, version, 0, 0, [], [], {})

        restart = Lineage(1, 0, 1), Fault("kill all", [0, 1, 2], None, 10, 11), Lineage(2, 11, 15, True)
        answers = [watched(1, 1, 2)] + ([watched(2, 3, read_at)] if read_at else [])
        return any(on_air(History(Record([*restart, *answers, batch(2, acknowledged_at)]))))

    for acknowledged_at in (9.9, 16):
        assert not complaints(acknowledged_at, acknowledged_at + 9.9)
        assert complaints(acknowledged_at, acknowledged_at + 10.1)
        assert complaints(acknowledged_at, None)


def test_only_a_start_beside_too_few_voters_excuses_a_new_lineage(monkeypatch):
    def process(*_, **__):
        return mock.Mock(**{"poll.return_value": None})

    def is_excused(victim, restarted_says, wait=None):
        """Server 0 restarts, and then the victim does. It says that it votes during any wait between."""
        site = Servers(mock.MagicMock(servers=3), mock.Mock())
        site.is_healthy = lambda: True
        log = {}
        site.status = lambda server: {"ready": True, "on_air": True, "log": log}
        site.start(*site.all)
        site.await_health("the start")
        for server in (0, victim):
            log["member"] = restarted_says
            site._processes[server].poll.return_value = -9
            site.start(server)
            if wait and server == 0:
                log["member"] = "voting"
                wait(site)
        return site.started_without_quorum is not None

    monkeypatch.setattr(subprocess, "Popen", process)
    assert is_excused(1, "joining through s2")
    assert not is_excused(1, "voting")
    assert not is_excused(0, "joining through s2")
    assert not is_excused(1, "no quorum", lambda site: site.await_health("a restart"))
    assert not is_excused(1, "no quorum", lambda site: site.await_air(0))
