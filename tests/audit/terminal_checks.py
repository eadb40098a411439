"""Promises to readers. A check yields once for each case that it judges: "" or what was wrong."""
from collections import defaultdict
from collections.abc import Callable
from itertools import islice, pairwise

from audit.history import Highest, History
from audit.plan import GAP_S, SILENCE_DEADLINE_S, SLACK_S, SLEEPER, STEADY_TERMINAL, WEAK_SIGNAL
from audit.record import OF_THE_MARKET, PINNED, Cipher, Try
from audit.record import Answer, Cycle, Fault, Lineage, NoAnswer, PlainWrite, Readings, Revocation, Spell
from audit.server_checks import Cases, unless
from audit.values import CHANNELS, LISTING_KEYS, channel_of


def name(answer: Answer) -> str:
    when = f"{answer.started:.3f} to {answer.ended:.3f}"
    return f"terminal {answer.terminal}'s {answer.kind} of version {answer.version}, {when}"


def of_kind(history: History, *kinds: str) -> list[Answer]:
    return [answer for answer in history.answers if answer.kind in kinds]


def by_opening(answers: list[Answer]) -> list[list[Answer]]:
    """The answers of each watch or pin, in order."""
    groups = defaultdict(list)
    for answer in answers:
        groups[answer.terminal, answer.opened].append(answer)
    return list(groups.values())


def floors(history: History) -> dict[int, Highest]:
    terminals = {answer.terminal for answer in history.answers}
    return {t: Highest((a.ended, a.order) for a in history.answers if a.terminal == t) for t in terminals}


def right_values(history: History, *kinds: str) -> Cases:
    return match_the_model(history, of_kind(history, *kinds))


def match_the_model(history: History, answers: list[Answer]) -> Cases:
    for answer in answers:
        point = history.point_of(answer.version)
        due_keys = [key for key in answer.asked if key not in answer.withheld]  # `paying_seats` judges those.
        if answer.kind == "scan":
            wanted = [key for key in LISTING_KEYS if key.startswith(answer.prefix) and key > answer.after]
            if history.doubtful(answer.ended).intersection(wanted):
                continue
            listed = (key for key in wanted if history.tags(key, point) is not None)
            due_keys = list(islice(listed, answer.limit))
            if answer.more != any(listed):
                yield f"{name(answer)}: `more` is {answer.more}"
        if list(answer.rows) != due_keys:
            yield f"{name(answer)}: the keys differ in order or by {sorted({*answer.rows} ^ {*due_keys})[:5]}"
        else:
            difference = history.difference(answer.rows, point, answer.ended, answer.fields)
            yield difference and f"{name(answer)}: {difference}"


def steady_watch(history: History) -> list[Answer]:
    return [answer for answer in of_kind(history, "watch") if answer.terminal == STEADY_TERMINAL]


def due_on_air(history: History) -> list[Try]:
    """A lineage that does not continue the one before empties the cache, so it is judged from the steady
    watch's first answer in it."""
    first_answers = {answer.lineage: answer.ended for answer in reversed(steady_watch(history))}
    begun = sorted(history.record.all(Lineage), key=lambda lineage: lineage.started)
    tuned_in, since = {}, float("inf")
    for lineage in begun:
        since = min(
            since if lineage.continues else float("inf"), first_answers.get(lineage.number, float("inf"))
        )
        tuned_in[lineage.number] = since
    lineages = Highest((lineage.started, lineage.number) for lineage in begun)
    endings = [fault for fault in history.record.all(Fault) if fault.kind in ("second site", "abandon")]
    return [
        batch
        for batch in history.batches
        if batch.ended > tuned_in.get(lineages.by(batch.ended), float("inf"))
        and not any(fault.started < batch.ended < fault.ended for fault in endings)
    ]


def on_air(history: History) -> Cases:
    """The watch needs every channel, so on a sold feed reads of those that a batch touches will do too."""
    shown = steady_watch(history)
    watched = Highest((answer.ended, answer.version) for answer in shown)
    by_channel = dict.fromkeys(range(len(CHANNELS)), watched)
    if history.record.all(Cipher):
        shown += [answer for answer in of_kind(history, "read") if answer.terminal == STEADY_TERMINAL]
        for channel in by_channel:
            own = (answer for answer in shown if channel in map(channel_of, answer.rows))
            by_channel[channel] = Highest((answer.ended, answer.version) for answer in own)
    for batch in due_on_air(history):
        readers = {by_channel[channel_of(key)] for verb, key, _ in batch.steps if verb != "get"} or {watched}
        wait = max(reader.reached(batch.receipt[0]) for reader in readers) - batch.ended
        yield unless(wait <= 10, f"{batch.receipt} was readable {wait:.1f} s after {batch.ended:.3f}")


def one_version(history: History) -> Cases:
    return right_values(history, "read", "final")


def absent_keys(history: History) -> Cases:
    for answer in history.answers:
        point = history.point_of(answer.version)
        absent = [
            key
            for key, tags in answer.rows.items()
            if tags is None and key not in history.doubtful(answer.ended)
        ]
        if absent and answer.kind not in OF_THE_MARKET:  # The market has a model of its own.
            listed = [key for key in absent if history.tags(key, point) is not None]
            yield unless(not listed, f"{name(answer)} calls {listed[:3]} absent")


def scans(history: History) -> Cases:
    return right_values(history, "scan")


def transactions(history: History) -> Cases:
    return right_values(history, "transaction")


def never_backwards(history: History) -> Cases:
    returned = floors(history)
    for answer in history.answers:
        floor = returned[answer.terminal].by(answer.opened if answer.kind in PINNED else answer.started)
        yield unless(
            answer.order >= floor, f"{name(answer)} came after (lineage, version) {divmod(floor, 1 << 64)}"
        )


def least_age(history: History, answer: Answer) -> float:
    return answer.started - history.committed.reached(answer.version)


def never_too_old(history: History) -> Cases:
    cycles = history.record.all(Cycle)
    for answer in history.answers:
        age, cycle = max(least_age(history, answer), answer.age), 5.0
        if age > 2 * cycle:
            in_its_life = (c for c in cycles if answer.started - age - 1 <= c.at <= answer.ended)
            cycle = max([cycle] + [c.seconds for c in in_its_life if c.lineage == answer.lineage])
        yield unless(
            age <= min(160, 2 * cycle), f"{name(answer)} is {age:.2f} s old, with a real cycle of {cycle} s"
        )


def announced_cycles(history: History) -> Cases:
    """Each is held against the turns around it, unless its lineage's air ended before they could."""
    cycles = history.record.all(Cycle)
    for readings in history.record.all(Readings):
        at, announced = readings.at, readings.announced_cycle
        if readings.terminal != STEADY_TERMINAL or not announced:
            continue
        now = {cycle.lineage for cycle in cycles if at - 2 <= cycle.at <= at}
        own = [cycle for cycle in cycles if cycle.lineage in now]
        if own and all(any(c.lineage == n and c.at > at + announced for c in own) for n in now):
            until = max(at, own[0].at + announced)  # In its first cycle, not every turn has begun.
            real = max(cycle.seconds for cycle in own if at - 2 <= cycle.at <= until)
            yield unless(
                announced <= 1.25 * real, f"{announced} s at {at:.3f}, with a real cycle of {real} s"
            )


def truthful_ages(history: History) -> Cases:
    """A wrong clock may add to an age."""
    exact = not any(fault.kind == "clock" for fault in history.record.all(Fault))
    for answer in history.answers:
        least, point = least_age(history, answer), history.point_of(answer.version)
        most = answer.ended - history.sent_at(history.batches[point - 1]) if point and exact else float("inf")
        truthful = least - SLACK_S <= answer.age <= most + SLACK_S
        yield unless(
            truthful, f"{name(answer)} says {answer.age:.3f} s, but is {least:.3f} to {most:.3f} s old"
        )


def deaf_times(history: History) -> list[tuple[int, float, float]]:
    """When each terminal had certainly been without a packet for longer than its deadline."""
    spells = history.record.all(Spell)
    deaf = [
        (s.terminal, s.started + GAP_S + SLACK_S, s.started + s.lag if s.lag else s.ended) for s in spells
    ]
    return [(terminal, first, last) for terminal, first, last in deaf if first < last]


def nothing_in_a_gap(history: History) -> Cases:
    calls: list[Answer | NoAnswer] = [*history.answers, *history.record.all(NoAnswer)]
    for terminal, first, last in deaf_times(history):
        for call in calls:
            if call.terminal == terminal and first < call.started and call.ended < last:
                yield f"{name(call)}, in a gap since {first:.3f}" if isinstance(call, Answer) else ""


def first_after_gaps(history: History) -> list[tuple[Answer, int]]:
    """Each gap's first answer for each set of fields, and the point at which the terminal went deaf."""
    reads, found = of_kind(history, "read"), []
    for terminal, first, last in deaf_times(history):
        later = (read for read in reversed(reads) if read.terminal == terminal and read.ended > last)
        deaf_at = history.acknowledged.by(first - GAP_S - SLACK_S)
        found += [(read, deaf_at) for read in {tuple(read.fields): read for read in later}.values()]
    return found


def mended_after_a_gap(history: History) -> Cases:
    """Only those count in which the cache's values from before the gap would be wrong."""
    changed = [
        a for a, point in first_after_gaps(history) if history.difference(a.rows, point, a.ended, a.fields)
    ]
    return match_the_model(history, changed)


def watches(history: History) -> Cases:
    yield from right_values(history, "watch")
    stale = [call for call in history.record.all(NoAnswer) if call.kind == "watch" and call.state == "stale"]
    pauses = [fault for fault in history.record.all(Fault) if fault.kind == "pause"]
    deaf = [(terminal, first, last) for terminal, first, last in deaf_times(history) if last > first + 1]
    for updates in by_opening(of_kind(history, "watch")):
        for old, new in pairwise(updates):
            yield unless(old.version <= new.version, f"{name(new)} follows version {old.version}")
            spans_gap = any(
                t == old.terminal and old.ended < first and last < new.ended for t, first, last in deaf
            )
            paused = spans_gap and any(
                p.terminal == old.terminal and old.ended < p.ended and p.started < new.ended for p in pauses
            )
            if spans_gap and not paused:
                told = any(
                    call.opened == old.opened and old.ended <= call.ended <= new.ended for call in stale
                )
                yield unless(told, f"{name(new)} follows a gap, and the watch never said that it was stale")


def pins(history: History) -> Cases:
    yield from right_values(history, "pin")
    for steps in by_opening(of_kind(history, *PINNED)):
        for old, new in pairwise(steps):
            yield unless(old.version == new.version, f"{name(new)} follows a step at version {old.version}")


def whole_scans(history: History) -> Cases:
    return right_values(history, "piece")


def by_route(route: str) -> Callable[[History], Cases]:
    def check(history: History) -> Cases:
        return match_the_model(history, [a for a in of_kind(history, "pin", "piece") if a.route == route])

    return check


def pins_agree(history: History) -> Cases:
    timed = [
        answer for answer in of_kind(history, "pin") if answer.at_ns and answer.opened * 1e9 < answer.at_ns
    ]
    pinned = {(answer.time_ns, answer.version) for answer in of_kind(history, "pin")}
    for answer in timed:
        first = min((version for time_ns, version in pinned if time_ns >= answer.at_ns), default=None)
        yield unless(answer.version == first, f"{name(answer)} for {answer.at_ns}, but a pin gave {first}")


def no_false_weak_signal(history: History) -> Cases:
    """The steady terminal loses nothing, whatever befalls the servers."""
    for call in history.record.all(NoAnswer):
        if call.terminal == STEADY_TERMINAL:
            yield unless(WEAK_SIGNAL not in call.reason, str(call))


def no_contradictions(history: History) -> Cases:
    return (unless(not r.values["contradictions"], str(r)) for r in history.record.all(Readings))


def within_the_cache(history: History) -> Cases:
    for readings in history.record.all(Readings):
        excess = readings.values["cache_bytes"] - readings.allowed_cache_bytes
        yield unless(excess <= 0, f"terminal {readings.terminal}, {readings.at:.3f}: {excess} bytes over")


def silent_publishers(history: History) -> Cases:
    writes = [write for write in history.record.all(PlainWrite) if write.publisher == SLEEPER]
    lives = [(write.started, write.arrived_by) for write in writes]
    # After a stop of all, the time runs from the last version before it. Any other lineage that begins
    # within a branch may renew the deadline.
    stops = [f for f in history.record.all(Fault) if f.kind == "kill all" and len(f.servers) > 1]
    starts = sorted(lineage.started for lineage in history.record.all(Lineage))[1:]
    restarts = [start for start in starts if not any(s.started <= start <= s.ended for s in stops)]
    restarts += [stop.started for stop in stops]
    gone = {revocation.publisher for revocation in history.record.all(Revocation)}
    stamps = {
        (a.time_ns / 1e9, tuple(name for name in a.silent if name not in gone)) for a in history.answers
    }
    for at, silent in sorted(stamps):
        recent = (w for w in writes if w.ended + SLACK_S < at < w.started + SILENCE_DEADLINE_S - SLACK_S)
        if any(write.outcome == "acknowledged" for write in recent):
            yield unless(not silent, f"the version of {at:.3f} names {silent}, which had just written")
        elif (
            lives
            and at > lives[0][1]
            and not any(a - SLACK_S < at < b + SILENCE_DEADLINE_S + SLACK_S for a, b in lives)
            and not any(restart < at < restart + SILENCE_DEADLINE_S + SLACK_S for restart in restarts)
        ):
            quiet = at - max(last for first, last in lives if first < at)
            yield unless(silent == (SLEEPER,), f"the version of {at:.3f} names {silent} after {quiet:.1f} s")
