"""Checks the supervisors' protocol with spin, and that the check fails without each part of the rule."""

import re
import shutil
import subprocess

import pytest

from harness import ROOT

MODEL = ROOT / "src/cluster/model/supervisors.pml"
LOST_WRITE = "(acknowledged& ~(best))==0"
REUSED_GENERATION = "voters[target[self]]==0"
SEED_BESIDE_A_LIVE_CLUSTER = "running["
STUCK = "phase[0]=="


def search(folder, *macros):
    def run(*command):
        return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout

    shutil.copy(MODEL, folder)
    run("spin", "-a", *(f"-D{macro}" for macro in macros), MODEL.name)
    run("cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c")
    return run("./pan", "-n", "-w24")


@pytest.mark.parametrize("servers", [1, 3])
def test_no_story_loses_a_write_or_gets_stuck(tmp_path, servers):
    report = search(tmp_path, f"SERVERS={servers}")
    assert "errors: 0" in report, report
    assert "not completed" not in report and "too small" not in report


@pytest.mark.parametrize(
    "flaw, failures",
    [
        ("TRUST_DISK", [LOST_WRITE]),
        ("TRUST_REPORTS", [LOST_WRITE, SEED_BESIDE_A_LIVE_CLUSTER]),
        ("FORGET_PROMISE", [REUSED_GENERATION]),
        ("OPEN_ALONE", [LOST_WRITE]),
        ("DISCARD_EARLY", [STUCK]),
        ("FORGET_FOUNDING", [STUCK]),
    ],
)
def test_each_part_of_the_rule_is_needed(tmp_path, flaw, failures):
    violated = re.search(r"assertion violated (.*)", search(tmp_path, flaw))
    assert violated and any(failure in violated[1] for failure in failures)
