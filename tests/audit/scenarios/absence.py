"""The schema and the credentials change while a server is paused, and requests wait for it."""
import contextlib
import time

from audit.feed import Feed
from audit.plan import LEAVER, PATIENCE_S, Stuck
from audit.record import Revocation
from audit.resp import Lost, Session, atomic, insist, outcome_of
from audit.servers import holds_within

KEY = "A~absence"


def connect_to_each(feed: Feed, user: str) -> list[Session]:
    sessions = [Session(server, feed.branch, 3 * PATIENCE_S, user) for server in feed.site.all]
    for session in sessions:
        session.call([["PING"]])
    return sessions


def others_than(feed: Feed, paused: int) -> list[int]:
    others = [server for server in feed.site.all if server != paused]
    if not holds_within(30, lambda: any(feed.site.status(s).get("role") == "broadcaster" for s in others)):
        raise Stuck("nobody took over from a paused server")
    feed.site.await_air(*others)
    return others


def add_a_field(feed: Feed, field: str) -> None:
    sessions, waiting = connect_to_each(feed, "audit"), []

    def change(paused: int) -> None:
        other = others_than(feed, paused)[0]
        feed.site.must("add-field", field, "--type", "int", on=other)
        insist(sessions[other], [["DEL", KEY], ["HSET", KEY, "volume", 7, field, 7]])
        sessions[paused].send([["HGETALL", KEY], *atomic([["HSET", KEY, field, 7]])])
        waiting.append(sessions[paused])

    feed.faults.inflict("pause", change)
    with contextlib.suppress(Lost):
        record, *_, written = waiting[0].receive(4)
        if outcome_of(record) == "acknowledged":
            feed.expect("a server that was paused reads the whole of a write", {field, "volume"} <= {*record})
        feed.expect("a server that was paused gives no ERR for a new field", outcome_of(written) != "error")


def revoke(feed: Feed) -> None:
    site, sessions, key = feed.site, connect_to_each(feed, LEAVER), f"{KEY}-revoked"

    def change(paused: int) -> None:
        site.must("publisher", "remove", LEAVER, on=others_than(feed, paused)[0])
        feed.recorder.add(Revocation(LEAVER, time.time()))
        sessions[paused].send([["HSET", key, "volume", 1]])

    feed.faults.inflict("pause", change)
    feed.await_answers("a revocation")
    listed = insist(Session(0, feed.branch, PATIENCE_S), [["EXISTS", key]], go_round=True)
    feed.expect("a revoked publisher's write through a server that was paused is listed", listed, [0])


def change_behind_a_paused_server(feed: Feed) -> None:
    for number in range(4):
        add_a_field(feed, f"added_{number}")
        feed.await_answers("a new field")
    revoke(feed)
