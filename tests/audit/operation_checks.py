"""Promises to operators. A check yields once for each case that it judges: "" or what was wrong."""
from collections.abc import Callable
from itertools import pairwise

from audit.history import History
from audit.record import Lineage, Observation, Pipeline, PlainWrite, Revocation
from audit.server_checks import Cases, unless
from audit.terminal_checks import name


def lineages_rise(history: History) -> Cases:
    """Only an operator, or a start without a running quorum, begins one."""
    begun = sorted(history.record.all(Lineage), key=lambda lineage: lineage.started)
    for old, new in pairwise(begun):
        yield unless(old.number < new.number, f"{new} follows {old}")
    for number in {answer.lineage for answer in history.answers}:
        yield unless(any(lineage.number == number for lineage in begun), f"nobody began lineage {number}")


def resenders_are_not_misled(history: History) -> Cases:
    """Only a plain write gets `REFUSED`, and only a numbered batch or a read gets `TRYAGAIN`."""
    yield from (unless(write.outcome != "try_again", str(write)) for write in history.record.all(PlainWrite))
    yield from (unless(attempt.outcome != "refused", attempt.message) for attempt in history.tries)
    for pipeline in history.record.all(Pipeline):
        for verb, outcome, _ in pipeline.steps:
            yield unless(outcome != ("refused" if verb == "HGET" else "try_again"), str(pipeline))


def revoked_for_good(history: History) -> Cases:
    for revocation in history.record.all(Revocation):
        for write in history.record.all(PlainWrite):
            if write.publisher == revocation.publisher and write.started > revocation.at:
                yield unless(write.outcome != "acknowledged", str(write))
        for answer in history.answers:
            if answer.time_ns / 1e9 > revocation.at:
                yield unless(
                    revocation.publisher in answer.silent, f"{name(answer)} names only {answer.silent}"
                )


def observed(topic: str) -> Callable[[History], Cases]:
    def check(history: History) -> Cases:
        for seen in history.record.all(Observation):
            if seen.topic == topic:
                complaint = f"{seen.subject}, {seen.at:.3f}: {seen.found!r:.300}, not {seen.expected!r:.300}"
                yield unless(seen.found == seen.expected, complaint)

    return check
