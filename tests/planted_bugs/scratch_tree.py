"""A copy of the tree with a build of its own, in which one bug at a time is planted."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from planted_bugs.catalogue import Bug, source_of, tree_files
from rig.programs import ROOT, Failure, run

# Taking a check away leaves its inputs unused. A compiler flag would cost every hit in ccache.
TOLERANCE = "".join(
    f'#pragma GCC diagnostic ignored "-Wunused-{kind}"\n'
    for kind in ("variable", "parameter", "function", "but-set-variable")
)
SLOT = ROOT / "cmake/slot"
TEST_TIMEOUT_S = 1200
# Both GoogleTest and pytest give this when a test fails. pytest has others for a run that broke.
TEST_FAILED = 1
# Through a slot, a signal becomes a status.
ABORTED = [-signal.SIGABRT, 128 + signal.SIGABRT]
OTHER_BUILDS = {"KESTREL_BUILD", "KESTREL_PROGRAM"}


class ScratchTree:
    def __init__(self, folder: Path, jobs: int) -> None:
        self.folder = folder
        self.build = folder / "build"
        self.jobs = 1 if os.environ.get("KESTREL_SLOTS") else jobs  # A whole build takes one slot.
        for file in tree_files():
            (folder / file).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(ROOT / file, folder / file)
        run(SLOT, "cmake", "-S", folder, "-B", self.build, "-G", "Ninja")

    @contextlib.contextmanager
    def planted(self, bug: Bug) -> Iterator[None]:
        file = bug.source_file()
        (self.folder / file).write_text(TOLERANCE + bug.planted_source())
        try:
            yield
        finally:
            (self.folder / file).write_text(source_of(file))

    def run_test(self, bug: Bug) -> "subprocess.CompletedProcess[str]":
        """Builds the bug's test and runs it."""
        programs = ["kestrel", "kestrel_python"] if bug.end_to_end else [self._program_with(bug.test_file())]
        if "rig.sites" in (self.folder / bug.test_file()).read_text():
            programs.append("kestrel-lab")
        self._run("ninja", "-C", self.build, f"-j{self.jobs}", *programs, allowed=[0])
        if bug.end_to_end:
            test = [f"{bug.test_file()}::{bug.test}", f"--basetemp={self.build / 'pytest'}"]
            return self._run(sys.executable, "-m", "pytest", "-xq", *test, allowed=[0, TEST_FAILED])
        # The other forms match the instances of a test with parameters.
        names = f"--gtest_filter={bug.test}:*/{bug.test}/*"
        command = ["timeout", TEST_TIMEOUT_S, self.build / programs[0], names, "--gtest_fail_fast"]
        return self._run(*command, allowed=[0, TEST_FAILED, *ABORTED])

    def _run(self, *command: object, allowed: list[int]) -> "subprocess.CompletedProcess[str]":
        environment = {name: value for name, value in os.environ.items() if name not in OTHER_BUILDS}
        done = run(SLOT, *command, check=False, cwd=self.folder, env=environment)
        if done.returncode not in allowed:
            raise Failure(f"{command[0]} gave {done.returncode}\n{(done.stdout + done.stderr)[-3000:]}")
        return done

    def _program_with(self, test_file: Path) -> str:
        (part,) = re.findall(r"kestrel_part\((\w+)", source_of(test_file.with_name("CMakeLists.txt")))
        return f"{part}_test"
