"""A prefix past the default limit, an overnight roll among other publishers' keys, and the log's port."""
import contextlib
import json
import subprocess
import time
import urllib.request
from http.client import HTTPException
from typing import Any

from audit.feed import Feed
from audit.plan import HOST, NO_TRADE, PATIENCE_S, daemon_port
from audit.resp import Session, insist
from audit.servers import OWN_PORTS, holds_within, status_port
from audit.values import AWKWARD


def page_through_a_long_prefix(feed: Feed) -> None:
    keys = sorted((f"Q~={AWKWARD[n % len(AWKWARD)]}{n}" for n in range(2837)), key=str.encode)
    insist(Session(0, feed.branch, PATIENCE_S), [["HSET", key, "bid", 1] for key in keys])
    listed_by = time.time_ns()
    feed.await_answers("a long prefix was listed")
    command = [feed.plan.kestrel, "read", f"--config={feed.plan.terminal_file(1)}", "--json", "--fields=bid"]
    command += [f"--daemon={HOST}:{daemon_port(1)}", "--prefix=Q~="]

    def read(*options: str) -> Any:
        return json.loads(subprocess.run([*command, *options], capture_output=True, check=True).stdout)

    # A late link may still bring answers from before the listing.
    holds_within(10, lambda: int(read()["time_ns"]) > listed_by)
    for first in range(0, len(keys), 1000):
        after = [f"--after={keys[first - 1]}"] if first else []
        part = read(*after)
        found = [part["more"], [record["key"] for record in part["records"]]]
        feed.expect(f"a prefix from key {first}", found, [first < 2000, keys[first : first + 1000]])


def roll(feed: Feed) -> None:
    """The other checks see any key of another publisher that it deletes."""
    file = feed.plan.scratch / "roll.csv"
    for night in range(3):
        rows = (f"R~{number},{night + 1},{NO_TRADE}\n" for number in range(night, night + 50))
        file.write_text("".join(["symbol,bid,volume\n", *rows]))
        if night == 0:
            feed.site.declare_source("nightly", file)
        feed.site.restart(feed.site.broadcaster())
        feed.site.must("load", file, "--replace", "--publisher", "audit")
        found = insist(
            Session(0, feed.branch, PATIENCE_S),
            [["HGET", f"R~{night - 1}", "dropped_on"], ["HMGET", f"R~{night}", "bid", "volume"]],
        )
        feed.expect(f"roll {night}", [bool(found[0]), found[1]], [night > 0, [f"{night + 1}.0000", None]])
        feed.site.await_health("a roll")
    feed.site.must("source", "purge", "nightly", "--publisher", "audit")
    left = insist(Session(0, feed.branch, PATIENCE_S), [["EXISTS", f"R~{number}"] for number in range(3)])
    feed.expect("a purge", left, [0, 0, 1])


def log_answers_plain_http() -> bool:
    port = status_port(0, 0) + OWN_PORTS.index("etcd_peer_port")
    with contextlib.suppress(OSError, HTTPException), urllib.request.urlopen(f"http://{HOST}:{port}/version"):
        return True
    return False


def use_interfaces(feed: Feed) -> None:
    feed.expect("etcd's peer port answers without a certificate", log_answers_plain_http(), False)
    page_through_a_long_prefix(feed)
    roll(feed)
    for kind in ("cut from peers", "mute all"):
        feed.faults.inflict(kind)
