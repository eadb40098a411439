"""`tools/stages`, on a Makefile whose targets only leave notes."""

import os
import re
import shutil
import subprocess

import pytest

from harness import DEADLINE_S, ROOT

NOTE_CORES = "/usr/bin/python3 -c 'import os; print(*os.sched_getaffinity(0))' >$@.cores"


def stages(tree, rules, *names, room=1):
    """Gives the status, and each stage's verdict. `room` stands for the size of the machine."""
    (tree / "tools").mkdir()
    shutil.copy(ROOT / "tools/stages", tree / "tools")
    (tree / "tools/job-count").write_text(f"#!/bin/sh\necho {room}\n")
    (tree / "tools/job-count").chmod(0o755)
    (tree / "Makefile").write_text(f"{rules}\n.DEFAULT:\n\t{NOTE_CORES}\n")
    done = subprocess.run([tree / "tools/stages", *names], capture_output=True, text=True, timeout=DEADLINE_S)
    return done.returncode, dict(re.findall(r"(?m)^([\w-]+) +(passed|FAILED|NOT RUN) ", done.stdout))


@pytest.mark.parametrize("room", [1, 16])
def test_a_failure_stops_only_the_stages_that_need_it(tmp_path, room):
    status, verdicts = stages(tmp_path, "sanitized-build real-time:\n\tfalse", room=room)
    assert status == 1 and verdicts["tidy"] == verdicts["sanitized-real-time"] == "passed"
    assert {name: verdict for name, verdict in verdicts.items() if verdict != "passed"} == {
        "sanitized-build": "FAILED",
        "real-time": "FAILED",
        "sanitized-unit": "NOT RUN",
        "sanitized-real-time-unit": "NOT RUN",
        "all": "FAILED",
    }


def test_a_named_stage_runs_with_only_its_builds(tmp_path):
    wanted = dict.fromkeys(["programs", "everything", "unit", "all"], "passed")
    assert stages(tmp_path, "", "unit") == (0, wanted)


def test_tests_of_real_time_have_cores_to_themselves_until_they_end(tmp_path):
    cores = os.sched_getaffinity(0)
    rules = f"""real-time:
\t{NOTE_CORES}; until test -s tidy.cores; do sleep 0.1; done
tidy:
\t{NOTE_CORES}; until test $$(nproc) = {len(cores)}; do sleep 0.1; done"""
    assert stages(tmp_path, rules, room=16)[0] == 0
    kept, rest = ((tmp_path / f"{name}.cores").read_text().split() for name in ("real-time", "tidy"))
    assert sorted(map(int, kept + rest)) == sorted(cores)


def test_real_servers_wait_for_the_builds_and_the_unit_tests(tmp_path):
    computing = "unit sanitized-unit fuzz seeds planted-changed package"
    rules = f"""{computing}:
\tsleep 1; touch $@.done
end-to-end sanitized-end-to-end real-time real-time-unit package-tests:
\tfor stage in {computing}; do test -e $$stage.done || exit 1; done"""
    assert stages(tmp_path, rules, room=16)[0] == 0
