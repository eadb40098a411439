"""Promises to publishers. A check yields once for each case that it judges: "" or what was wrong."""
from collections.abc import Iterator
from itertools import pairwise

from audit.history import History
from audit.plan import PATIENCE_S
from audit.record import AirSecond, Fault, Lineage, Load, Pipeline, PlainWrite, ServerRead, Trouble, Try
from audit.values import LISTING_KEYS

Cases = Iterator[str]


def unless(holds: bool, complaint: str) -> str:
    return "" if holds else complaint


def name(attempt: Try) -> str:
    return f"{attempt.publisher} #{attempt.sequence} at s{attempt.server + 1}, {attempt.started:.3f}"


def unseen(history: History, tries: list[Try]) -> Cases:
    reads = [read.rows for read in history.record.all(ServerRead)] + [a.rows for a in history.answers]
    seen = {tag for rows in reads for tags in rows.values() for tag in tags or []}
    seen |= {tag for b in history.batches for reply in b.replies if isinstance(reply, list) for tag in reply}
    for attempt in tries:
        yield unless(
            attempt.tag not in seen, f"{name(attempt)} must change nothing, but its values were read"
        )


def server_reads(history: History, kind: str) -> Iterator[tuple[ServerRead, range]]:
    """Each read, and the points from the last batch acknowledged before it to the last sent during it."""
    for read in history.record.all(ServerRead):
        if read.kind == kind:
            yield read, range(history.acknowledged.by(read.started), history.sent.by(read.ended) + 1)


def read_at_one_point(history: History, kind: str) -> Cases:
    for read, points in server_reads(history, kind):
        right = any(not history.difference(read.rows, point, read.ended) for point in points)
        difference = history.difference(read.rows, points.start, read.ended)
        yield unless(right, f"s{read.server + 1}, {read.started:.3f}: {difference}")


def plain_keys(history: History, outcome: str) -> Iterator[tuple[PlainWrite, ServerRead]]:
    writes = {write.key: write for write in history.record.all(PlainWrite) if write.outcome == outcome}
    for read, _ in server_reads(history, "plain"):
        yield from ((writes[key], read) for key in read.rows if key in writes)


def copies_are_whole(history: History) -> Cases:
    return read_at_one_point(history, "copy")


def saved(history: History) -> Cases:
    for answer in history.answers:
        if answer.kind == "final" and history.batches:
            yield unless(answer.version >= history.batches[-1].receipt[0], f"terminal {answer.terminal} lags")
    yield from read_at_one_point(history, "final")
    for write, read in plain_keys(history, "acknowledged"):
        yield unless(read.rows[write.key] is not None, f"s{read.server + 1} lacks {write}")


def reads_see_writes(history: History) -> Cases:
    return read_at_one_point(history, "batch")


def pipelines_keep_order(history: History) -> Cases:
    for pipeline in history.record.all(Pipeline):
        held = None
        for verb, outcome, value in pipeline.steps:
            if outcome == "acknowledged" and verb == "HGET":
                yield unless(value == held, str(pipeline))
            elif outcome == "acknowledged":
                held = value


def scans_are_complete(history: History) -> Cases:
    for read, points in server_reads(history, "scan"):
        wrong = [
            key
            for key in {*LISTING_KEYS, *read.rows} - history.doubtful(read.ended)
            if not any((history.tags(key, point) is not None) == (key in read.rows) for point in points)
        ]
        yield unless(not wrong, f"s{read.server + 1}, {read.started:.3f}: wrong about {wrong[:3]}")


def no_rewind(history: History) -> Cases:
    for point, batch in enumerate(history.batches, 1):
        known = history.committed.by(sent := history.sent_at(batch))
        in_order = point > history.acknowledged.by(sent) and batch.receipt[0] > known
        yield unless(in_order, f"{name(batch)} got {batch.receipt} after version {known} was known")
    for before, after in pairwise(history.batches):
        yield unless(before.receipt != after.receipt, f"{name(before)} and {name(after)} share a receipt")
    stamps = sorted({(answer.lineage, answer.version, answer.time_ns) for answer in history.answers})
    for old, new in pairwise(stamps):
        rising = old[1] < new[1] and (old[0] < new[0] or old[2] < new[2])  # A lineage starts time afresh.
        yield unless(rising, f"(lineage, version, time) goes from {old} to {new}")


def atomic_batches(history: History) -> Cases:
    for batch, due in zip(history.batches, history.due_replies):
        if not history.doubtful(batch.ended):
            yield unless(batch.replies == due, f"{name(batch)} got {batch.replies[:9]}, not {due[:9]}")
    spoiled = [attempt for attempt in history.tries if attempt.purpose == "spoiled"]
    yield from (unless(s.outcome != "acknowledged", f"{name(s)} had a bad command") for s in spoiled)
    yield from unseen(history, spoiled)


def exactly_once(history: History) -> Cases:
    first = {(batch.publisher, batch.sequence): batch for batch in history.batches}
    provocations = [attempt for attempt in history.tries if attempt.purpose in ("repeat", "reuse", "hole")]
    for attempt in provocations:
        if attempt.purpose == "hole":
            yield unless(attempt.outcome != "acknowledged", f"{name(attempt)} came after a hole")
        elif attempt.purpose == "reuse" and attempt.outcome in ("acknowledged", "error"):
            yield unless(attempt.message.startswith("CONFLICT"), f"{name(attempt)} had other values")
        elif attempt.outcome in ("acknowledged", "error"):
            original = first[attempt.publisher, attempt.sequence]
            same = (attempt.receipt, attempt.replies) == (original.receipt, original.replies)
            yield unless(
                same, f"{name(attempt)} repeats {original.receipt}: {attempt.receipt}{attempt.message}"
            )
    for (publisher, sequence), batch in first.items():
        before = first.get((publisher, sequence - 1))
        in_order = sequence == 1 or (before is not None and before.receipt < batch.receipt)
        yield unless(in_order, f"{name(batch)} does not follow its predecessor")
    yield from unseen(history, [attempt for attempt in provocations if attempt.purpose != "repeat"])


def refusals_change_nothing(history: History) -> Cases:
    in_doubt = {attempt.tag for attempt in history.tries if attempt.outcome in ("closed", "timeout", "nil")}
    refused = [attempt for attempt in history.tries if attempt.outcome in ("try_again", "error")]
    yield from unseen(history, [r for r in refused if r.purpose == "write" and r.tag not in in_doubt])
    for write, read in plain_keys(history, "refused"):
        yield unless(read.rows[write.key] is None, f"s{read.server + 1} holds {write}")


def never_nil(history: History) -> Cases:
    return (unless(attempt.outcome != "nil", name(attempt)) for attempt in history.tries)


def answered_or_closed(history: History) -> Cases:
    pauses = [fault for fault in history.record.all(Fault) if fault.kind == "pause"]
    writes: list[Try | PlainWrite] = [*history.tries, *history.record.all(PlainWrite)]
    for write in writes:
        overlaps = (
            min(p.ended, write.ended) - max(p.started, write.started)
            for p in pauses
            if write.server in p.servers
        )
        wait = write.ended - write.started - sum(max(0, overlap) for overlap in overlaps)
        complaint = f"s{write.server + 1} held a write of {write.started:.3f} for {wait:.1f} s"
        yield unless(wait < PATIENCE_S - 2.5, complaint)


def within_the_rate(history: History) -> Cases:
    shared = [fault for fault in history.record.all(Fault) if fault.kind == "second site"]
    for second in history.record.all(AirSecond):
        if any(fault.started - 1 < second.at < fault.ended + 1 for fault in shared):
            continue  # Both sites send until the first has heard the second.
        fits = second.bits <= second.allowed_bits and second.largest_packet <= second.allowed_packet
        yield unless(fits, str(second))


def heals(history: History) -> Cases:
    yield from (trouble.text for trouble in history.record.all(Trouble))
    yield from ("" for _ in history.record.all(Lineage))  # Its servers came on air.
    for load in history.record.all(Load):
        yield unless(load.acknowledged >= 0.8 * load.due, f"the market was not kept up: {load}")
