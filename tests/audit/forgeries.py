"""Each forgery doctors a record in one small way, to show that a check can fail."""
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from audit.history import History
from audit.plan import CUSTOMER_TERMINAL, STEADY_TERMINAL, WEAK_SIGNAL
from audit.record import (
    AirSecond,
    Answer,
    Cipher,
    Cycle,
    Event,
    NoAnswer,
    NoDaemon,
    Observation,
    Pipeline,
    PlainWrite,
    Readings,
    Record,
    Revocation,
    Rows,
    ServerRead,
    Silence,
    Spell,
    Trouble,
)
from audit.sold_checks import cut_offs
from audit.terminal_checks import due_on_air, first_after_gaps, of_kind
from audit.values import BUSY_KEYS, busy_keys_of

Forgery = Callable[[History], Record]


def adding(history: History, *events: Event) -> Record:
    return Record([*history.record.events, *events])


def last_answer(history: History, kind: str) -> Answer:
    return [answer for answer in of_kind(history, kind) if any(answer.rows.values())][-1]


def with_one_value_changed(rows: Rows) -> Rows:
    key, tags = next((key, tags) for key, tags in rows.items() if tags)
    return rows | {key: [*tags[:-1], tags[-1] - 1]}


def mixed(kind: str) -> Forgery:
    def forge(history: History) -> Record:
        answer = last_answer(history, kind)
        return adding(history, replace(answer, rows=with_one_value_changed(answer.rows)))

    return forge


def mixed_by(route: str) -> Forgery:
    def forge(history: History) -> Record:
        answer = last_answer(history, "pin")
        return adding(history, replace(answer, route=route, rows=with_one_value_changed(answer.rows)))

    return forge


def kept_across_gaps(history: History) -> Record:
    """Half of the keys still have their values from before the gap."""

    def half_old(answer: Answer, point: int) -> Answer:
        old = {key: history.tags(key, point, answer.fields) for key in answer.asked[::2]}
        return replace(answer, rows=answer.rows | old, ended=answer.ended - 1e-6)

    return adding(history, *(half_old(answer, point) for answer, point in first_after_gaps(history)))


def outdated(kind: str) -> Forgery:
    """A server's read that is right but for the last batch acknowledged before it."""

    def forge(history: History) -> Record:
        read = [read for read in history.record.all(ServerRead) if read.kind == kind][-1]
        point = history.acknowledged.by(read.started) - 1
        return adding(history, replace(read, rows={key: history.tags(key, point) for key in read.rows}))

    return forge


def resent(**changes: Any) -> Forgery:
    return lambda history: adding(history, replace(history.batches[-1], **changes))


def late_on_air(history: History) -> Record:
    last = due_on_air(history)[-1].receipt[0]

    def delayed(event: Event) -> Event:
        steady = isinstance(event, Answer) and event.terminal == STEADY_TERMINAL
        if isinstance(event, Answer) and steady and event.version >= last:
            return replace(event, ended=event.ended + 11)
        return event

    return Record([delayed(event) for event in history.record.events])


def step_back(history: History) -> Record:
    last = last_answer(history, "read")
    return adding(
        history, replace(last, started=last.ended + 1, ended=last.ended + 1, version=last.version - 1)
    )


def kept_for(seconds: float) -> Forgery:
    def forge(history: History) -> Record:
        last = last_answer(history, "read")
        return adding(history, replace(last, started=last.ended + seconds, ended=last.ended + seconds))

    return forge


def answer_in_a_gap(history: History) -> Record:
    last = last_answer(history, "read")
    return adding(history, Spell(last.terminal, last.started - 1, last.ended + 1, 0))


def reused_version(history: History) -> Record:
    last = last_answer(history, "read")
    return adding(history, replace(last, time_ns=last.time_ns + 1))


def listed_key_absent(history: History) -> Record:
    last = last_answer(history, "read")
    return adding(history, replace(last, rows={BUSY_KEYS[0]: None}))


def scan_skips_a_key(history: History) -> Record:
    last = last_answer(history, "scan")
    return adding(history, replace(last, rows=dict(list(last.rows.items())[1:])))


def server_scan_finds_nothing(history: History) -> Record:
    scans = [read for read in history.record.all(ServerRead) if read.kind == "scan"]
    return adding(history, replace(max(scans, key=lambda scan: len(scan.rows)), rows={}))


def pin_at_another_version(history: History) -> Record:
    last = [answer for answer in of_kind(history, "pin") if answer.at_ns][-1]
    return adding(history, replace(last, version=last.version + 200, time_ns=last.time_ns + 5 * 10**9))


def wrong_records(*kinds: str) -> Forgery:
    """Some records are not judged, so each has one value changed."""

    def spoiled(answer: Answer) -> Answer:
        return replace(
            answer, rows={key: row and [*row[:-1], row[-1] - 1] for key, row in answer.rows.items()}
        )

    return lambda history: adding(history, *map(spoiled, of_kind(history, *kinds)))


def read_overtakes_write(history: History) -> Record:
    return adding(history, Pipeline(0, 0, [["HSET", "acknowledged", "1"], ["HGET", "acknowledged", None]]))


def refused_but_applied(history: History) -> Record:
    last = history.batches[-1]
    refused = replace(last, outcome="try_again", tag=10**9)
    return adding(history, refused, ServerRead("batch", 0, last.ended, last.ended, {BUSY_KEYS[0]: [10**9]}))


def held_too_long(history: History) -> Record:
    last = history.batches[-1]
    return adding(history, replace(last, outcome="timeout", started=last.ended + 20, ended=last.ended + 31))


def nobody_silent(history: History) -> Record:
    return Record([replace(e, silent=[]) if isinstance(e, Answer) else e for e in history.record.events])


def one_bit_too_many(history: History) -> Record:
    second = history.record.all(AirSecond)[0]
    return adding(history, replace(second, bits=second.allowed_bits + 1))


def one_byte_too_many(history: History) -> Record:
    last = history.record.all(Readings)[-1]
    return adding(history, replace(last, values=last.values | {"cache_bytes": last.allowed_cache_bytes + 1}))


def cycles_overstated(history: History) -> Record:
    """No announced cycle is under 5 s."""
    return Record([replace(e, seconds=3.9) if isinstance(e, Cycle) else e for e in history.record.events])


def no_load_unfinished(history: History) -> Record:
    return adding(history, *(replace(answer, unfinished_load=False) for answer in history.answers))


def contradiction(history: History) -> Record:
    last = history.record.all(Readings)[-1]
    return adding(history, replace(last, values=last.values | {"contradictions": 1}))


def weak_without_loss(history: History) -> Record:
    return adding(history, NoAnswer(STEADY_TERMINAL, "read", 0, 0, "stale", reason=WEAK_SIGNAL))


def crash(history: History) -> Record:
    return adding(history, Trouble("a server ended by itself"))


def unbidden_lineage(history: History) -> Record:
    last = last_answer(history, "read")
    return adding(history, replace(last, lineage=last.lineage + 1))


def revoked_writer(history: History) -> Record:
    last = [write for write in history.record.all(PlainWrite) if write.outcome == "acknowledged"][-1]
    return adding(history, Revocation(last.publisher, last.started - 0.001))


def contrary(topic: str) -> Forgery:
    def forge(history: History) -> Record:
        last = [seen for seen in history.record.all(Observation) if seen.topic == topic][-1]
        return adding(history, replace(last, found=[last.found]))

    return forge


def resender_refused(history: History) -> Record:
    return adding(history, PlainWrite("audit", "", 0, 0, 0, "try_again"))


def answer_in_a_silence(history: History) -> Record:
    silence = history.record.all(Silence)[-1]
    at, rows = silence.started + 1, dict.fromkeys(busy_keys_of(silence.channel), [1])
    last = last_answer(history, "read")
    return adding(history, replace(last, terminal=silence.terminal, started=at, ended=at, rows=rows))


def silence_stops_all(history: History) -> Record:
    since = history.record.all(Silence)[-1].started + 1
    return Record([e for e in history.record.events if not isinstance(e, Answer) or e.ended < since])


def never_cut_off(history: History) -> Record:
    grant, channel = cut_offs(history)[-1]
    at, rows = grant.ended + 0.5, dict.fromkeys(busy_keys_of(channel), [1])
    last = replace(last_answer(history, "read"), terminal=CUSTOMER_TERMINAL, rows=rows)
    return adding(history, replace(last, started=at, ended=at, time_ns=round(at * 1e9)))


def wrongly_withheld(history: History) -> Record:
    """The customer loses all its channels at a cut-off that should leave it one."""
    grant, _ = cut_offs(history)[0]
    last = [a for a in history.answers if a.terminal == CUSTOMER_TERMINAL and a.ended < grant.ended][-1]
    return adding(history, replace(last, rows={}, withheld=dict.fromkeys(BUSY_KEYS, "not_entitled")))


def clear_packet(history: History) -> Record:
    return adding(history, replace(history.record.all(Cipher)[-1], key=""))


def old_key_again(history: History) -> Record:
    grant, channel = cut_offs(history)[-1]
    old = [use for use in history.record.all(Cipher) if use.channel == channel and use.at < grant.started]
    return adding(history, replace(old[-1], at=grant.ended + 0.5))


def answer_without_a_daemon(history: History) -> Record:
    at = history.record.all(NoDaemon)[-1].started + 0.11
    return adding(history, replace(last_answer(history, "read"), attached=True, started=at, ended=at))


def watches_reopened(history: History) -> Record:
    return Record(
        [replace(e, opened=e.started) if isinstance(e, Answer) else e for e in history.record.events]
    )


def snapshot_outlives_daemon(history: History) -> Record:
    death = [outage for outage in history.record.all(NoDaemon) if not outage.paused][-1]
    last = [answer for answer in of_kind(history, "pin") if answer.attached and answer.ended < death.started][
        -1
    ]
    return adding(history, replace(last, started=death.ended + 3, ended=death.ended + 3))
