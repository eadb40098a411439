"""Promises about channels, seats and attached programs. A check yields "" or what was wrong."""
from collections.abc import Iterable
from itertools import pairwise

from audit.history import History
from audit.plan import ATTACHED_PROGRAMS, CUSTOMER_TERMINAL, GAP_S, SLACK_S
from audit.record import PINNED, Answer, Cipher, Grant, NoAnswer, NoDaemon, Silence
from audit.server_checks import Cases, unless
from audit.terminal_checks import by_opening, name, of_kind
from audit.values import CHANNELS, channel_of

GAIN_S = 15  # A seat can read a new channel within this time.
LEFT_BEHIND_S = 1.5  # A terminal waits no longer for a channel.
NOTICE_S = 0.1  # An attached program is stale this soon after its terminal stops.


def channels_of(keys: Iterable[str]) -> set[int]:
    return set(map(channel_of, keys))


def answers_during(history: History, silence: Silence, after: float) -> list[Answer]:
    own = (answer for answer in history.answers if answer.terminal == silence.terminal)
    return [a for a in own if silence.started + after + SLACK_S < a.started and a.ended < silence.ended]


def nothing_from_a_silent_channel(history: History) -> Cases:
    for silence in history.record.all(Silence):
        for answer in answers_during(history, silence, GAP_S):
            yield unless(silence.channel not in channels_of(answer.rows), f"{name(answer)}, in {silence}")


def other_channels_go_on(history: History) -> Cases:
    for silence in history.record.all(Silence):
        fresh = (a for a in answers_during(history, silence, LEFT_BEHIND_S) if a.age < LEFT_BEHIND_S)
        read = channels_of(key for answer in fresh for key in answer.rows)
        for channel in set(range(len(CHANNELS))) - {silence.channel}:
            yield unless(channel in read, f"channel {channel} gave no fresh answer in {silence}")


def cut_offs(history: History) -> list[tuple[Grant, int]]:
    """Each channel that the customer lost, with the grant that left it out."""
    grants = history.record.all(Grant)
    return [(new, lost) for old, new in pairwise(grants) for lost in old.channels if lost not in new.channels]


def grants_between(grants: list[Grant], first: float, last: float) -> list[set[int]]:
    """All that may have held at some time between the two. Before the first, the customer has nothing."""
    ends = [grant.ended + SLACK_S for grant in grants] + [float("inf")]
    terms = zip([Grant([], 0, 0), *grants], ends)
    return [set(grant.channels) for grant, end in terms if grant.started <= last and first <= end]


def seats_read_no_more(history: History) -> Cases:
    """To call a key absent is to read it."""
    grants = history.record.all(Grant)
    for answer in history.answers:
        if answer.terminal == CUSTOMER_TERMINAL:
            allowed = set().union(*grants_between(grants, answer.time_ns / 1e9, answer.ended))
            yield unless(channels_of(answer.rows) <= allowed, f"{name(answer)} has {list(answer.rows)}")


def paying_seats(history: History) -> Cases:
    grants = history.record.all(Grant)

    def paid_for(call: Answer | NoAnswer) -> set[int]:
        if call.terminal != CUSTOMER_TERMINAL:
            return set(range(len(CHANNELS)))
        return set.intersection(*grants_between(grants, call.started - GAIN_S, call.ended))

    for answer in history.answers:
        if answer.withheld:
            rightly = channels_of(answer.withheld).isdisjoint(paid_for(answer))
            named = set(answer.withheld.values()) == {"not_entitled"}
            yield unless(rightly and named, f"{name(answer)} withholds {answer.withheld}")
    for call in history.record.all(NoAnswer):
        if call.cause == "not_entitled":
            yield unless(not paid_for(call), str(call))


def enciphered(history: History) -> Cases:
    return (unless(bool(use.key), str(use)) for use in history.record.all(Cipher))


def keys_are_retired(history: History) -> Cases:
    for grant, channel in cut_offs(history):
        uses = [use for use in history.record.all(Cipher) if use.channel == channel]
        known = {use.key for use in uses if use.at < grant.started}
        for use in uses:
            if use.at > grant.ended + SLACK_S:
                yield unless(use.key not in known, f"{use} comes after {grant}")


def nothing_without_a_daemon(history: History) -> Cases:
    calls: list[Answer | NoAnswer] = [*history.answers, *history.record.all(NoAnswer)]
    for outage in history.record.all(NoDaemon):
        for call in calls:
            if call.attached and outage.started + NOTICE_S < call.started and call.ended < outage.ended:
                yield f"{name(call)}, in {outage}" if isinstance(call, Answer) else ""


def attached_watches_go_on(history: History) -> Cases:
    """Each program has one watch."""
    watches = by_opening([answer for answer in of_kind(history, "watch") if answer.attached])
    for outage in history.record.all(NoDaemon):
        count = sum(each[0].ended < outage.started and outage.ended < each[-1].started for each in watches)
        yield unless(count == len(ATTACHED_PROGRAMS), f"{count} watches outlasted {outage}")


def attached_snapshots_end(history: History) -> Cases:
    snapshots = by_opening([answer for answer in of_kind(history, *PINNED) if answer.attached])
    for death in (outage for outage in history.record.all(NoDaemon) if not outage.paused):
        late = [name(s[-1]) for s in snapshots if s[0].ended < death.started and death.ended < s[-1].started]
        yield unless(not late, f"{late[:3]} outlasted {death}")
