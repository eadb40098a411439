"""Random days of loads and rolls, against a model in which the feed has just the keys that some source lists.

Each source has keys that no other ever lists, and its next roll has what it has added. Unnamed sources that
share keys by plain loads are a known issue, so further seeds of the mixed kind may fail too.
"""

import dataclasses
import itertools
import os
import random

import pytest

from test_importing import contents, load, saved
from test_rolls import SCHEMA, table

SEEDS = range(int(os.environ.get("KESTREL_ROLL_SEEDS", 2)))
STEPS = 40
COLUMNS = ["lot", "close", "lot,close"]


@dataclasses.dataclass
class Source:
    name: str
    is_named: bool
    columns: str
    rolls: bool
    core: set
    keys: set = dataclasses.field(default_factory=set)
    added: set = dataclasses.field(default_factory=set)


class History:
    def __init__(self, make_feed, tmp_path, seed, kind):
        self.draw = draw = random.Random(f"{kind} {seed}")
        self.tmp_path, self.is_routine, self.numbers = (tmp_path, kind != "mixed", itertools.count())
        self.sources = []
        for name in "A" if kind == "one" else "ABC":
            is_named = kind == "named" or (kind == "mixed" and draw.random() < 0.3)
            rolls = name == "A" or draw.random() < 0.6
            core = {f"{name}{n:02}" for n in range(40 if rolls else draw.choice([2, 6]))}
            self.sources.append(Source(name, is_named, draw.choice(["lot", *COLUMNS]), rolls, core))
        first = self.sources[0]
        first.keys = first.core | self.new_keys(8)
        self.feed = make_feed(schema=SCHEMA, records=saved(tmp_path, self.text(first, first.keys)))
        if first.is_named:
            assert self.send(first, first.keys, "--replace", "--take-over") is None

    def new_keys(self, count):
        return {f"N{next(self.numbers):03}" for _ in range(count)}

    def some(self, keys, most):
        return set(self.draw.sample(sorted(keys), min(len(keys), self.draw.randint(0, most))))

    def text(self, source, keys):
        return table(sorted(keys), source.columns, self.draw.randint(10, 19), "End of file\n")

    def records(self):
        return contents(self.feed.redis(), ["lot", "close"])

    def send(self, source, keys, *options):
        """Gives the refusal, if there is one."""
        options += ("--source", source.name) if source.is_named else ()
        before = self.records()
        done = load(self.feed, saved(self.tmp_path, self.text(source, keys)), *options, check=False)
        print(source.name, source.columns, *options, len(keys), sorted(keys - source.core), done.stderr)
        if done.returncode != 0:
            assert not self.is_routine, "a routine step was refused"
            assert "--source NAME" in done.stderr and self.records() == before
            return done.stderr
        if "--replace" in options:
            source.keys, source.added = set(keys), set()
        else:
            source.added |= keys - source.keys
            source.keys |= keys
        live, wanted = set(self.records()), set().union(*(it.keys for it in self.sources))
        assert not wanted - live, "wrongly deleted"
        assert not live - wanted, "silently kept"
        return None

    def step(self):
        source = self.draw.choice(self.sources)
        loose = source.keys - source.core
        foreign = set().union(*(it.keys - it.core for it in self.sources)) - source.keys
        action = self.draw.choice(["roll", "roll", "add", "correct", "whole"]) if source.keys else "roll"
        if action == "correct":
            self.send(source, self.some(loose, 4) or {min(source.core)})
        elif action == "add" and source.rolls:
            keys = self.new_keys(self.draw.randint(1, 3)) | self.some(loose, 3) | self.some(foreign, 1)
            self.send(source, keys)
        elif action == "roll" and source.rolls:
            kept = source.keys - self.some(loose - source.added, 3)
            self.send(source, source.core | kept | self.new_keys(1) | self.some(foreign, 3), "--replace")
        else:
            self.send(source, source.core | source.keys | self.some(foreign, 3))


GUESSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unnamed load is misjudged")
HISTORIES = [
    pytest.param(kind, seed, marks=[GUESSED] if (kind, seed) == ("mixed", 0) else [])
    for kind in ("one", "named", "mixed")
    for seed in SEEDS
]


@pytest.mark.parametrize("kind, seed", HISTORIES)
def test_a_step_is_refused_or_leaves_just_the_keys_that_some_source_lists(make_feed, tmp_path, kind, seed):
    history = History(make_feed, tmp_path, seed, kind)
    for _ in range(STEPS):
        history.step()
