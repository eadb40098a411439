"""Shows that each planted bug is caught: its test passes without it, and fails with it."""

import argparse
import collections
import re
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from planted_bugs.catalogue import Bug, complaints, is_quick, read_bugs
from planted_bugs.changes import touched_since
from planted_bugs.scratch_tree import ScratchTree
from rig.programs import Failure

# Most bugs compile one file and run one test, so each core gets a tree. Only a bug in a header needs more.
JOBS_FOR_A_TREE = 4


def catches(tree: ScratchTree, bug: Bug) -> bool:
    start = time.monotonic()
    try:
        with tree.planted(bug):
            caught = tree.run_test(bug).returncode != 0
    except Failure as failure:
        print(f"BROKEN    {bug}: {failure}", flush=True)
        return False
    print(
        f"{'caught  ' if caught else 'SURVIVED'}  {bug}: {bug.test} ({time.monotonic() - start:.0f} s)",
        flush=True,
    )
    return caught


def count_caught(tree: ScratchTree, bugs: list[Bug]) -> int:
    """The bugs share one test, which proves nothing unless it passes without them."""
    clean = tree.run_test(bugs[0])
    if clean.returncode != 0:
        output = clean.stdout + clean.stderr
        print(f"BROKEN    {bugs[0].test} fails with no bug planted\n{output[-3000:]}", flush=True)
        return 0
    return sum(catches(tree, bug) for bug in bugs)


def plant_all(bugs: list[Bug], jobs: int) -> int:
    """Gives how many were caught."""
    by_test = collections.defaultdict(list)
    # The slowest go first.
    for bug in sorted(bugs, key=lambda bug: (bug.source_file().suffix != ".h", not bug.end_to_end)):
        by_test[bug.test].append(bug)
    waiting = iter(by_test.values())

    def work(_: int) -> int:
        with tempfile.TemporaryDirectory(prefix="bugs-") as folder:
            tree = ScratchTree(Path(folder).resolve(), min(jobs, JOBS_FOR_A_TREE))
            return sum(count_caught(tree, group) for group in waiting)

    trees = min(len(by_test), jobs)
    with ThreadPoolExecutor(trees) as pool:
        return sum(pool.map(work, range(trees)))


def main() -> None:
    parser = argparse.ArgumentParser(prog="planted_bugs", description=__doc__)
    parser.add_argument("only", nargs="?", default="", help="a pattern for a bug's promise and name")
    parser.add_argument("--check", action="store_true", help="only check that each text and test exists")
    parser.add_argument("--jobs", type=int, default=1, help="how many cores to keep busy")
    parser.add_argument("--since", metavar="COMMIT", help="plant the quick ones whose source or test changed")
    parser.add_argument(
        "--most", type=int, help="plant no more than this many, the nearest to a change first"
    )
    options = parser.parse_args()
    bugs = [bug for bug in read_bugs() if re.search(options.only, str(bug))]
    if not bugs:
        sys.exit(f"no planted bug matches {options.only!r}")
    if outdated := complaints(bugs):
        sys.exit("\n".join([*outdated, "Point these bugs at today's code: see docs/testing.md"]))
    if options.check:
        return
    if options.since:
        touched = touched_since(options.since, bugs)
        bugs = list(filter(is_quick, touched))
        print(f"The change touches {len(touched)} bugs, and {len(bugs)} of them are quick.", flush=True)
    bugs = bugs[: options.most]
    caught = plant_all(bugs, options.jobs) if bugs else 0
    print(f"{caught} of {len(bugs)} planted bugs were caught")
    sys.exit(0 if caught == len(bugs) else 1)


if __name__ == "__main__":
    main()
