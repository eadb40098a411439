"""Reads the planted bugs, and finds each one's text and test in today's tree."""

import functools
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path

from rig.programs import ROOT, run

REAL_TIME_RIGS = re.compile(r'#include "(server/cluster/test_cluster|terminal/runtime/test_feed)\.h"')


class OutOfDate(Exception):
    """A bug names text or a test that the tree does not have exactly once."""


@functools.cache
def tree_files() -> list[Path]:
    listed = run("git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", cwd=ROOT).stdout
    return [Path(name) for name in listed.split("\0") if (ROOT / name).is_file()]


@functools.cache
def source_of(file: Path) -> str:
    return (ROOT / file).read_text()


@functools.cache
def files_ending(ending: str) -> list[Path]:
    return [file for file in tree_files() if file.match(ending)]


@functools.cache
def only_file_with(pattern: re.Pattern[str], ending: str, what: str) -> Path:
    found = [file for file in files_ending(ending) for _ in pattern.finditer(source_of(file))]
    if len(found) != 1:
        raise OutOfDate(f"{what} must be in {ending} once, and is there {len(found)} times")
    return found[0]


@dataclass(frozen=True)
class Bug:
    promise: str
    name: str
    file: str
    """The end of a path, so that moving a folder changes nothing."""
    find: str
    """The text to replace. Any run of white space in it matches any other."""
    replace: str
    test: str
    """GoogleTest's `Suite.Name`, or the name of a pytest function."""

    @classmethod
    def all_in(cls, file: Path, text: str) -> list["Bug"]:
        """Each file is named for a promise."""
        return [cls(file.stem, **bug) for bug in tomllib.loads(text).get("bug", [])]

    def __str__(self) -> str:
        return f"{self.promise} {self.name}"

    @property
    def end_to_end(self) -> bool:
        return "." not in self.test

    @property
    def pattern(self) -> re.Pattern[str]:
        return re.compile(r"\s+".join(map(re.escape, self.find.split())))

    @property
    def test_pattern(self) -> re.Pattern[str]:
        if self.end_to_end:
            return re.compile(rf"def {self.test}\(")
        suite, name = self.test.split(".")
        return re.compile(rf"TEST(?:_[FP])?\({suite},\s+{name}\)")

    def source_file(self) -> Path:
        return only_file_with(self.pattern, self.file, "its text")

    def planted_source(self) -> str:
        return self.pattern.sub(lambda _: self.replace, source_of(self.source_file()))

    def test_file(self) -> Path:
        return only_file_with(self.test_pattern, "test_*.py" if self.end_to_end else "*_test.cpp", self.test)


def read_bugs() -> list[Bug]:
    files = (file for file in sorted(tree_files()) if file.match("planted_bugs/*.toml"))
    return [bug for file in files for bug in Bug.all_in(file, source_of(file))]


def is_quick(bug: Bug) -> bool:
    """A bug in a header rebuilds much of the tree. A test in real time fails by waiting out a deadline."""
    real_time = bug.end_to_end or REAL_TIME_RIGS.search(source_of(bug.test_file()))
    return not real_time and bug.source_file().suffix == ".cpp"


def complaints(bugs: list[Bug]) -> list[str]:
    found = []
    for bug in bugs:
        try:
            bug.source_file()
            bug.test_file()
        except OutOfDate as error:
            found.append(f"{bug}: {error}")
    return found
