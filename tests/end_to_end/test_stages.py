"""`tools/stages`, on a Makefile whose targets only leave notes."""

import itertools
import re
import runpy
import shutil
import subprocess

import pytest

from harness import DEADLINE_S, ROOT, wait_until
from test_surroundings import is_free

TOOL = runpy.run_path(str(ROOT / "tools/stages"))
COMPUTING = [stage.name for stage in TOOL["COMPUTING"]]


def prepare(tree, rules, room):
    """`room` stands for the size of the machine."""
    for name in ("tools/stages", "cmake/slot"):
        (tree / name).parent.mkdir()
        shutil.copy(ROOT / name, tree / name)
    (tree / "tools/job-count").write_text(f"#!/bin/sh\necho {room}\n")
    (tree / "tools/job-count").chmod(0o755)
    (tree / "Makefile").write_text(f"{rules}\n.DEFAULT:\n\t@true\n")
    return tree / "tools/stages"


def stages(tree, rules, *names, room=1):
    """Gives the status, each stage's verdict and the last line."""
    command = [prepare(tree, rules, room), *names]
    done = subprocess.run(command, capture_output=True, text=True, timeout=DEADLINE_S)
    print(done.stdout, done.stderr)
    verdicts = dict(re.findall(r"(?m)^([\w-]+) +(passed|FAILED|NOT RUN) ", done.stdout))
    return done.returncode, verdicts, done.stdout.splitlines()[-1]


@pytest.fixture(autouse=True)
def no_choice_of_jobs(monkeypatch):
    monkeypatch.delenv("JOBS", raising=False)


@pytest.mark.parametrize("room", [1, 32])
def test_a_failure_stops_only_the_stages_that_need_it_and_is_not_retried(tmp_path, room):
    status, verdicts, last = stages(tmp_path, "sanitized-build real-time:\n\techo $@ >>ran; false", room=room)
    assert (status, last) == (1, "0 passed, 2 failed")
    assert set(verdicts) == {*TOOL["BY_NAME"], "all"}
    assert {name: verdict for name, verdict in verdicts.items() if verdict != "passed"} == {
        "sanitized-build": "FAILED",
        "real-time": "FAILED",
        "sanitized-unit": "NOT RUN",
        "sanitized-real-time-unit": "NOT RUN",
        "all": "FAILED",
    }
    assert (tmp_path / "ran").read_text().split() == ["sanitized-build", "real-time"]


def test_a_run_can_end_at_its_first_failure(tmp_path):
    rules = "lint:\n\tsleep 600\nunit:\n\techo $(STOP_EARLY) >told; false"
    status, verdicts, last = stages(tmp_path, rules, "--stop-early", "lint", "unit", "end-to-end", room=4)
    assert (status, last, (tmp_path / "told").read_text()) == (1, "0 passed, 1 failed", "1\n")
    assert set(verdicts) == {"programs", "everything", "unit", "all"}


def test_only_a_failed_runs_logs_outlast_the_next_run(tmp_path):
    tool = prepare(tmp_path, "lint:\n\t@echo last words; false", room=1)
    assert [subprocess.call([tool, name]) for name in ("lint", "tidy", "tidy")] == [1, 0, 0]
    (kept,) = (tmp_path / "build/failed-runs").iterdir()
    assert "last words" in (kept / "lint.log").read_text() and "FAILED" in (kept / "times.txt").read_text()


def test_a_named_stage_runs_with_only_its_builds(tmp_path):
    wanted = dict.fromkeys(["programs", "everything", "unit", "all"], "passed")
    assert stages(tmp_path, "", "unit")[:2] == (0, wanted)


def test_the_last_line_adds_up_what_the_runners_counted(tmp_path):
    rules = """unit:
\t@echo '100% tests passed, 0 tests failed out of 100'
end-to-end:
\t@echo '9 passed in 1.00s'; echo '2 failed, 20 passed, 4 xfailed, 1 error in 61.50s (0:01:01)'; false"""
    assert stages(tmp_path, rules, "unit", "end-to-end")[2] == "120 passed, 3 failed"


def test_all_that_computes_shares_one_limit_of_jobs(tmp_path):
    """The first jobs wait for each other, so the limit must be reached. A failed job frees its slots."""
    wait = "until test $(wc -l <notes) -ge 2; do sleep 0.01; done"
    (tmp_path / "job").write_text(f"echo $1 >>notes; {wait}; sleep 0.05; echo -$1 >>notes; false")
    rules = f"""{" ".join(COMPUTING)}:
\tfor size in 2 2 2; do cmake/slot -n $$size sh job $$size & done; wait"""
    assert stages(tmp_path, rules, room=4)[0] == 0
    changes = list(map(int, (tmp_path / "notes").read_text().split()))
    assert len(changes) == 6 * len(COMPUTING)
    assert max(itertools.accumulate(changes)) == 4


def test_each_phase_waits_for_all_before_it(tmp_path):
    phases = [
        COMPUTING,
        ["package-tests"],
        ["end-to-end", "sanitized-end-to-end"],
        ["real-time", "sanitized-real-time", "real-time-unit", "sanitized-real-time-unit"],
    ]
    rules = "".join(
        f"{' '.join(names)}:\n\techo {number} >>notes; sleep 0.1; echo {number} >>notes\n"
        for number, names in enumerate(phases)
    )
    assert stages(tmp_path, rules, room=32)[0] == 0
    notes = (tmp_path / "notes").read_text().split()
    assert notes == sorted(notes) and len(notes) == 2 * len(TOOL["STAGES"])


@pytest.mark.parametrize("size", [1, 2, 3, 8, 13, 32, 45])
@pytest.mark.parametrize("phase", TOOL["SERVING"])
def test_stages_of_real_servers_share_no_core_at_once(phase, size):
    cores = list(range(100, 100 + size))
    places = TOOL["lay_out"](phase, cores)
    assert set().union(*places.values()) == set(cores)
    assert all(len(own) >= min(size, 4) for own in places.values())
    for first, second in itertools.combinations(places, 2):
        assert first.name in second.after or set(places[first]).isdisjoint(places[second])
    assert size < 32 or sum(not stage.after for stage in places) == len(phase)


@pytest.mark.parametrize("ending", ["kill", "terminate"])
def test_servers_end_with_a_run_that_is_killed(tmp_path, ending):
    rules = "end-to-end:\n\tsetsid --fork flock lock sh -c 'touch started; sleep 600'; sleep 600"
    with subprocess.Popen([prepare(tmp_path, rules, room=1), "end-to-end"]) as run:
        wait_until(lambda: (tmp_path / "started").exists(), "the server's start")
        getattr(run, ending)()
    wait_until(lambda: is_free(tmp_path / "lock"), "the server's end")
