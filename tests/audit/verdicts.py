"""Holds a record against every promise, and each check against its forgery."""
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from audit import forgeries as forge
from audit import operation_checks as operations
from audit import server_checks as servers
from audit import sold_checks as sold
from audit import terminal_checks as terminals
from audit.history import History
from audit.loads import unfinished_loads
from audit.market_checks import first_reads, market_snapshots
from audit.record import ADMISSION, LOADS_ARE_WHOLE
from audit.record import AirSecond, Fault, MarketBatch, NoAnswer, PlainWrite, Record, Spell
from audit.record import ANSWERS_AGAIN, AS_DOCUMENTED, PINNED, TOPICS, Lineage, Run, load_branches

Promise = tuple[str, Callable[[History], servers.Cases], forge.Forgery]
ROUTES = {"Snapshots undone": "undone", "Snapshots from history": "history"}
IN_EACH_BRANCH: list[Promise] = [
    ("P1 saved", servers.saved, forge.outdated("final")),
    ("P1 on air", terminals.on_air, forge.late_on_air),
    ("P2 one version", terminals.one_version, forge.mixed("read")),
    ("P4 never too old", terminals.never_too_old, forge.kept_for(161)),
    ("P5 mended after a gap", terminals.mended_after_a_gap, forge.kept_across_gaps),
    ("P6 no rewind", servers.no_rewind, forge.reused_version),
    ("Atomic batches", servers.atomic_batches, forge.resent(purpose="spoiled")),
    ("Exactly once", servers.exactly_once, forge.resent(purpose="repeat", receipt=[10**9, 0])),
    ("Refusals change nothing", servers.refusals_change_nothing, forge.refused_but_applied),
    ("EXEC is never nil", servers.never_nil, forge.resent(outcome="nil")),
    ("Answered or closed", servers.answered_or_closed, forge.held_too_long),
    ("Reads see writes", servers.reads_see_writes, forge.outdated("batch")),
    ("Pipelines keep order", servers.pipelines_keep_order, forge.read_overtakes_write),
    ("SCAN is complete", servers.scans_are_complete, forge.server_scan_finds_nothing),
    ("First reads", first_reads, forge.wrong_records("first")),
    ("Absent keys", terminals.absent_keys, forge.listed_key_absent),
    ("Prefix scans", terminals.scans, forge.scan_skips_a_key),
    ("Function transactions", terminals.transactions, forge.mixed("transaction")),
    ("Watches", terminals.watches, forge.mixed("watch")),
    ("Pinned snapshots", terminals.pins, forge.mixed("pin")),
    *((title, terminals.by_route(route), forge.mixed_by(route)) for title, route in ROUTES.items()),
    ("Whole scans", terminals.whole_scans, forge.mixed("piece")),
    ("The market's snapshots", market_snapshots, forge.wrong_records("first pin", "first piece")),
    ("Pins agree", terminals.pins_agree, forge.pin_at_another_version),
    ("Truthful ages", terminals.truthful_ages, forge.kept_for(2)),
    ("Silent publishers", terminals.silent_publishers, forge.nobody_silent),
    ("Unfinished loads", unfinished_loads, forge.no_load_unfinished),
    ("Copies are whole", servers.copies_are_whole, forge.outdated("copy")),
]
ON_A_SOLD_FEED: list[Promise] = [
    ("P5 in a silent channel", sold.nothing_from_a_silent_channel, forge.answer_in_a_silence),
    ("Other channels go on", sold.other_channels_go_on, forge.silence_stops_all),
    ("Seats read no more", sold.seats_read_no_more, forge.never_cut_off),
    ("Paying seats read", sold.paying_seats, forge.wrongly_withheld),
    ("The air is enciphered", sold.enciphered, forge.clear_packet),
    ("Cut-offs change the key", sold.keys_are_retired, forge.old_key_again),
    ("Stale without a daemon", sold.nothing_without_a_daemon, forge.answer_without_a_daemon),
    ("Attached watches go on", sold.attached_watches_go_on, forge.watches_reopened),
    ("Attached snapshots end", sold.attached_snapshots_end, forge.snapshot_outlives_daemon),
]
IN_THE_WHOLE_RUN: list[Promise] = [
    ("P3 never backwards", terminals.never_backwards, forge.step_back),
    ("P5 nothing in a gap", terminals.nothing_in_a_gap, forge.answer_in_a_gap),
    ("The announced cycle", terminals.announced_cycles, forge.cycles_overstated),
    ("No false weak signal", terminals.no_false_weak_signal, forge.weak_without_loss),
    ("No contradictions", terminals.no_contradictions, forge.contradiction),
    ("The cache's limit", terminals.within_the_cache, forge.one_byte_too_many),
    ("The rate", servers.within_the_rate, forge.one_bit_too_many),
    ("Heals unaided", servers.heals, forge.crash),
    ("Lineages rise", operations.lineages_rise, forge.unbidden_lineage),
    ("Resenders are not misled", operations.resenders_are_not_misled, forge.resender_refused),
    ("Revoked for good", operations.revoked_for_good, forge.revoked_writer),
    *((topic, operations.observed(topic), forge.contrary(topic)) for topic in TOPICS),
    *ON_A_SOLD_FEED,
]
NEED_TRUE_FEED_TIME = {"Pins agree", "Silent publishers"}
NEED_RANDOM_FAULTS = {
    "P5 nothing in a gap",
    "P5 mended after a gap",
    "Refusals change nothing",
    "Function transactions",
}
NEED_A_SCENARIO = {
    "Copies are whole",
    "Revoked for good",
    ANSWERS_AGAIN,
    AS_DOCUMENTED,
    LOADS_ARE_WHOLE,
    ADMISSION,
}


@dataclass
class Verdict:
    promise: str
    cases: int
    complaints: list[str]
    forgery_caught: bool

    @property
    def word(self) -> str:
        if self.complaints:
            return "BROKEN"
        return "kept" if self.cases and self.forgery_caught else "UNPROVEN"


def judge(promise: Promise, histories: list[History]) -> Verdict:
    title, check, forgery = promise

    def catches_forgery(history: History) -> bool:
        try:
            forged = forgery(history)
        except (IndexError, ValueError):  # The record has nothing of the kind to doctor.
            return False
        return any(check(History(forged)))

    cases = [case for history in histories for case in check(history)]
    caught = bool(cases) and any(map(catches_forgery, reversed(histories)))
    return Verdict(title, len(cases), [case for case in cases if case], caught)


def tally(words: Iterable[str]) -> str:
    return ", ".join(f"{count} {word}" for word, count in sorted(Counter(words).items())) or "none"


def updates_by_version(record: Record) -> Iterable[int]:
    updates: Counter[int] = Counter()
    for batch in record.all(MarketBatch):
        if batch.receipt:
            updates[batch.receipt[0]] += batch.updates
    return updates.values()


def print_coverage(history: History) -> None:
    record = history.record
    faults, air = record.all(Fault), record.all(AirSecond)
    print("Server faults:", tally(fault.kind for fault in faults if fault.servers))
    print("Terminal faults:", tally(fault.kind for fault in faults if not fault.servers))
    spells = [f"of {s.ended - s.started:.0f} s{' late' * bool(s.lag)}" for s in record.all(Spell)]
    print("Spells:", tally(spells))
    print("Numbered batches:", tally(attempt.outcome for attempt in history.tries))
    print("Plain writes:", tally(write.outcome for write in record.all(PlainWrite)))
    print("Answers:", tally(answer.kind for answer in history.answers))
    print("Snapshots' routes:", tally(answer.route for answer in history.answers if answer.kind in PINNED))
    print("No answer:", tally(f"{call.kind} {call.state}" for call in record.all(NoAnswer)))
    print(f"Oldest answer: {max((answer.age for answer in history.answers), default=0):.1f} s")
    print("Lineages:", len(record.all(Lineage)))
    print("Market updates acknowledged:", sum(updates_by_version(record)))
    by_second: Counter[int] = Counter()
    for batch in record.all(MarketBatch):
        by_second[int(batch.started)] += batch.updates * bool(batch.receipt)
    print("Most of them in a second:", max(by_second.values(), default=0))
    print("Versions of over 1,500 market updates:", sum(n > 1500 for n in updates_by_version(record)))
    print(f"Longest delay in the audit's own link: {max((s.link_delay for s in air), default=0):.2f} s")
    print(f"Busiest second: {max((second.bits for second in air), default=0) / 1e6:.3f} Mbit\n")


def report(folder: Path) -> bool:
    whole, branches = load_branches(folder / "record")
    run, histories = History(whole), [History(branch) for branch in branches]
    print_coverage(run)
    verdicts = [judge(promise, histories) for promise in IN_EACH_BRANCH]
    verdicts += [judge(promise, [run]) for promise in IN_THE_WHOLE_RUN]
    if any(fault.kind == "clock" for fault in whole.all(Fault)):
        verdicts = [verdict for verdict in verdicts if verdict.promise not in NEED_TRUE_FEED_TIME]
    optional = NEED_A_SCENARIO if whole.all(Run) == [Run("faults")] else NEED_A_SCENARIO | NEED_RANDOM_FAULTS
    if whole.all(Run) != [Run("crowded")]:
        optional = optional | set(ROUTES)
    if whole.all(Run) != [Run("combined")]:
        optional = optional | {title for title, _, _ in ON_A_SOLD_FEED}
    verdicts = [verdict for verdict in verdicts if verdict.cases or verdict.promise not in optional]
    verdicts.sort(key=lambda verdict: verdict.promise if verdict.promise[1].isdigit() else "the rest")
    print(f"{'PROMISE':26}{'VERDICT':10}{'CASES':>8}{'WRONG':>8}  FORGERY")
    for verdict in verdicts:
        forgery = "caught" if verdict.forgery_caught else "not caught"
        print(f"{verdict.promise:26}{verdict.word:10}{verdict.cases:8}{len(verdict.complaints):8}  {forgery}")
        for complaint in verdict.complaints[:5]:
            print(f"    {complaint}")
    return all(verdict.word == "kept" for verdict in verdicts)
