"""Chooses the bugs that a change may have put out of their tests' reach."""

import math
import re
from pathlib import Path

from planted_bugs.catalogue import Bug, source_of
from rig.programs import ROOT, run


def changed_lines(commit: str) -> dict[Path, list[int]] | None:
    """Today's line numbers in each file that differs from the commit, or None if the history lacks that."""
    diff = run("git", "diff", "-U0", "--no-renames", "--no-prefix", commit, "--", cwd=ROOT, check=False)
    if diff.returncode != 0:
        return None
    lines: dict[Path, list[int]] = {}
    for patch in re.split(r"(?m)^diff --git ", diff.stdout):
        if name := re.search(r"(?m)^\+\+\+ (.*)", patch):
            hunks = re.findall(r"(?m)^@@ \S+ \+(\d+),?(\d*) @@", patch)
            lines[Path(name[1])] = [
                int(first) + step for first, count in hunks for step in range(max(int(count or 1), 1))
            ]
    for new in run("git", "ls-files", "--others", "--exclude-standard", cwd=ROOT).stdout.splitlines():
        lines[Path(new)] = list(range((ROOT / new).read_bytes().count(b"\n") + 1))
    return lines


def distance(bug: Bug, changed: dict[Path, list[int]]) -> float:
    """In lines, from the bug's text or its test to the nearest change of the same file."""

    def within(file: Path, pattern: re.Pattern[str]) -> float:
        line = pattern.split(source_of(file))[0].count("\n") + 1
        return min((abs(line - other) for other in changed.get(file, [])), default=math.inf)

    return min(within(bug.source_file(), bug.pattern), within(bug.test_file(), bug.test_pattern))


def touched_since(commit: str, bugs: list[Bug]) -> list[Bug]:
    """Those that are new or rewritten come first, and then those nearest to a change."""
    changed = changed_lines(commit)
    if changed is None:
        print(f"The history lacks {commit}, so every bug counts as changed.")
        return bugs
    earlier = {
        bug
        for file in {Path(f"tests/planted_bugs/{bug.promise}.toml") for bug in bugs}
        for bug in Bug.all_in(file, run("git", "show", f"{commit}:{file}", cwd=ROOT, check=False).stdout)
    }
    ranks = {bug: distance(bug, changed) if bug in earlier else -1 for bug in bugs}
    return sorted((bug for bug in bugs if ranks[bug] < math.inf), key=ranks.__getitem__)
