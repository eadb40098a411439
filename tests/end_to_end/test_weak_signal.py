"""A signal so weak that a read cannot end is named through every interface."""

import random

import kestrel as library
import pytest

from harness import SCHEMA, kestrel, wait_until
from lines import carrying_air, terminal_on
from terminal_daemon import Daemon

KEYS = [f"K{number}" for number in range(0, 20_000, 40)]
LINES = [("127.0.0.1", 7803), ("127.0.0.1", 7804)]


def test_a_read_that_cannot_end_is_stale_and_names_the_loss(make_feed, tmp_path):
    def lose_most(packet, out):
        if packet and chance.random() >= 0.65:
            for line in LINES:
                out.sendto(packet, line)

    def is_named_over_http():
        status, reply = daemon.call("/v1/read?timeout_ms=0&" + "&".join(f"key={key}" for key in KEYS))
        return status == 503 and (reply["state"], reply["cause"]) == ("stale", "weak_signal")

    def is_named_by_the_command():
        done = kestrel(
            "read",
            "--config",
            served,
            "--daemon",
            f"127.0.0.1:{daemon.port}",
            "--timeout",
            0.2,
            *KEYS,
            check=False,
        )
        return (
            done.returncode != 0
            and "too weak for reads to end" in done.stderr
            and "packet loss" in done.stderr
        )

    def is_named_in_python():
        with pytest.raises(library.Unavailable) as failure:
            terminal.read(KEYS, timeout=0.2)
        return isinstance(failure.value, library.Stale) and failure.value.progress.cause == "weak_signal"

    chance = random.Random(1)
    rows = "".join(f"K{number},1.00,USD,{chance.randbytes(100).hex()}\n" for number in range(20_000))
    feed = make_feed("--cache-bytes", 800_000, schema=SCHEMA, records="symbol,last,currency,name\n" + rows)
    served, own = (terminal_on([line], feed, tmp_path / str(line[1])) for line in LINES)
    with (
        carrying_air(feed, lose_most),
        Daemon(feed, served.parent, served) as daemon,
        library.Terminal(own, state_folder=own.parent / "state") as terminal,
    ):
        for is_named in (is_named_over_http, is_named_by_the_command, is_named_in_python):
            wait_until(is_named, is_named.__name__)
