"""What a seat can still learn of a channel that it was never sold."""

import time

import pytest

from harness import wait_until
from publisher_rig import client, publisher
from terminal_daemon import Daemon
from test_known_faults import known_fault
from test_seats import install, seats, write_list


@known_fault("every channel carries the one list of closed sessions")
def test_a_seat_does_not_see_an_unsold_market_close(make_feed, tmp_path):
    feed = make_feed("--channel", "options=K02", "--encrypted", "--publisher", "desk")
    publisher(feed, "set", "desk", "--key-prefixes", "K02", "--silence-deadline-ms", 600_000)
    seats(feed, "apply", write_list(tmp_path, {1: "rest"}))
    reopens = time.time_ns() + 86_400 * 10**9
    client(feed, feed.servers[0], "desk").execute_command("KESTREL.SESSION", "CLOSED", reopens)
    closed_at = wait_until(feed.servers[0].status)["version"]
    with Daemon(feed, tmp_path / "state", install(feed, tmp_path, 1)) as daemon:

        def later_answer():
            answer = daemon.call("/v1/read?key=K0001&key=K0200")[1]
            return answer.get("version", 0) > closed_at and answer

        answer = wait_until(later_answer)
    assert answer["records"][1] == {"key": "K0200", "status": "not_entitled"}
    if closed := answer["closed_markets"]:
        assert [each["publisher"] for each in closed] == ["desk"]
        pytest.fail(f"it sees {closed}")
