"""Checks the supervisors' protocol with spin, and that the check fails without each part of the rule."""

import re
import shutil
import subprocess

import pytest

from harness import ROOT

MODELS = ROOT / "src/server/cluster/model"
LOST_WRITE = "(acknowledged& ~(best))==0"
REUSED_GENERATION = "voters[target[self]]==0"
SEED_BESIDE_A_LIVE_CLUSTER = "running["
STUCK = "phase[0]=="


def search(folder, model, *macros):
    def run(*command):
        return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout

    shutil.copy(MODELS / model, folder)
    run("spin", "-a", *(f"-D{macro}" for macro in macros), model)
    run("cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c")
    return run("./pan", "-n", "-w24")


@pytest.mark.parametrize(
    "model",
    [
        "supervisors.pml SERVERS=1",
        "supervisors.pml SERVERS=3 REMOVALS",
        "supervisors.pml SERVERS=3 DOUBLE_LOSS",
        "voters.pml SERVERS=3 STEPS=4",
        "voters.pml SERVERS=3 STEPS=4 REPLACED",
        "voters.pml SERVERS=3 STEPS=4 REPLACED TWO_GONE",
        "voters.pml SERVERS=4 STEPS=2 CHANGES=1 SHRINKING TWO_GONE",
        "voters.pml STEPS=2",
        "voters.pml STEPS=3 REPLACED",
        "voters.pml SERVERS=3 STEPS=4 EMPTY_AND_OLD",
        "voters.pml SERVERS=3 STEPS=4 REPLACED EMPTY_AND_OLD",
        "voters.pml STEPS=2 EMPTY_AND_OLD",
        "voters.pml STEPS=3 REPLACED EMPTY_AND_OLD",
        "voters.pml SERVERS=3 STEPS=2 CHANGES=1",
        "voters.pml SERVERS=4 STEPS=2 CHANGES=1 SHRINKING",
        "voters.pml STEPS=1 CHANGES=2 SHRINKING",
        "voters.pml MEMORY SERVERS=3 STEPS=3",
        "voters.pml MEMORY SERVERS=3 STEPS=3 EMPTY_AND_OLD",
        "voters.pml MEMORY STEPS=1",
    ],
)
def test_no_story_loses_a_write_or_gets_stuck(tmp_path, model):
    report = search(tmp_path, *model.split())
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
        ("TRUST_PERMIT DOUBLE_LOSS", [LOST_WRITE]),
        ("SPARE_A_VOTER REMOVALS", [LOST_WRITE, SEED_BESIDE_A_LIVE_CLUSTER]),
    ],
)
def test_each_part_of_the_rule_is_needed(tmp_path, flaw, failures):
    violated = re.search(r"assertion violated (.*)", search(tmp_path, "supervisors.pml", *flaw.split()))
    assert violated and any(failure in violated[1] for failure in failures)


@pytest.mark.parametrize(
    "macros, failure",
    [
        ("ONE_LOSS_ONLY STEPS=0", "voters!=31"),
        ("ANY_TWO STEPS=1 REPLACED", "acknowledged"),
        ("TRUST_PROMOTION STEPS=2 REPLACED", "acknowledged"),
        ("TRUST_REMOVAL STEPS=2 REPLACED", "leader.generation"),
        ("SPARE_FOR_FEW STEPS=3 REPLACED", "leader."),
        ("SPARE_PENDING STEPS=3 REPLACED", "leader."),
        ("SPARE_PROMISED STEPS=3 REPLACED", "leader."),
        ("SPARE_RESTARTED SERVERS=3 STEPS=4 REPLACED", "leader.generation"),
        ("SPARE_FOR_SURVIVOR SERVERS=3 STEPS=2 REPLACED", "leader.generation"),
        ("ALONE_RESTARTED SERVERS=3 STEPS=2 REPLACED TWO_GONE", "leader.generation"),
        ("ALONE_PROMISED SERVERS=3 STEPS=4 REPLACED TWO_GONE", "leader.generation"),
        ("SAVE_ON_COMMIT STEPS=1 REPLACED", "saved"),
        ("REMOVE_TO_ONE SERVERS=3 STEPS=3 REPLACED", "acknowledged"),
        ("TRUST_THREE STEPS=1 EMPTY_AND_OLD", "acknowledged"),
        ("TRUST_LAST_VOTER SERVERS=3 STEPS=2 REPLACED EMPTY_AND_OLD", "acknowledged"),
        ("MEMORY MEMORY_BLIND SERVERS=3 STEPS=3", "leader.generation"),
        ("MEMORY MEMORY_UNTOLD SERVERS=3 STEPS=1", "acknowledged"),
        ("MEMORY MEMORY_STALE SERVERS=3 STEPS=3", "leader.generation"),
        ("MEMORY MEMORY_UNHEEDED SERVERS=3 STEPS=1 EMPTY_AND_OLD", "acknowledged"),
        ("MEMORY MEMORY_OF_ANY SERVERS=3 STEPS=3", "leader.generation"),
        ("MEMORY MEMORY_UNWARNED SERVERS=3 STEPS=3", "leader.generation"),
        ("MEMORY MEMORY_HALF_WARNED SERVERS=3 STEPS=2 CHANGES=1", "leader.voters"),
        ("MEMORY MEMORY_KEEPS_SEAT SERVERS=3 STEPS=3", "leader.generation"),
        ("MEMORY MEMORY_ANY_SEEDER SERVERS=3 STEPS=3", "leader.voters"),
        ("MEMORY MEMORY_UNSPONSORED SERVERS=3 STEPS=3", "leader.generation"),
        ("VOTER_OF_THREE STEPS=2 REPLACED", "acknowledged"),
        ("VOTER_OF_NEW_FOUR STEPS=3 REPLACED", "acknowledged"),
        ("VOTER_TWO_SILENT STEPS=2", "leader.generation"),
        ("VOTER_AND_LOSS STEPS=2", "leader.generation"),
        ("VOTER_PROMISED STEPS=3", "leader."),
        ("VOTER_OF_FOUR_SERVERS SERVERS=4 STEPS=1 CHANGES=1 SHRINKING", "leader.generation"),
        ("LIST_UNSTORED STEPS=2 CHANGES=2 SHRINKING", "leader.generation"),
        ("LIST_HALF_LOST STEPS=2 CHANGES=1 SHRINKING", "leader.generation"),
        ("LIST_UNPROMISED SERVERS=3 STEPS=3 CHANGES=1", "leader."),
        ("LIST_IGNORED SERVERS=3 STEPS=3 CHANGES=1", "leader."),
        ("LIST_ANY_SEEDER SERVERS=4 STEPS=1 CHANGES=1 SHRINKING", "leader."),
        ("LIST_FORGETS SERVERS=4 STEPS=2 CHANGES=1 SHRINKING", "acknowledged"),
        ("LIST_TRUSTS SERVERS=4 STEPS=2 CHANGES=1 SHRINKING", "acknowledged"),
    ],
)
def test_each_part_of_the_rule_for_missing_servers_is_needed(tmp_path, macros, failure):
    violated = re.search(r"assertion violated (.*)", search(tmp_path, "voters.pml", *macros.split()))
    assert violated and failure in violated[1]
