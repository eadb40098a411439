"""Terminals that read the bid of K0001, for tests of what reaches them."""

import contextlib
import json
import subprocess

from harness import KESTREL, kestrel


def read_bid(feed, state):
    """Switches a terminal on, reads one price, and switches it off."""
    done = kestrel(
        "read", "K0001", "--fields", "bid", "--json", "--config", feed.terminal_config, "--state", state
    )
    return json.loads(done.stdout)


def bid_of(answer):
    return answer["records"][0]["values"]["bid"]


@contextlib.contextmanager
def watching(feed, folder):
    """Gives a function that lists a listening terminal's answers so far."""
    output = folder / "answers"
    command = [
        KESTREL,
        "read",
        "K0001",
        "--fields",
        "bid",
        "--json",
        "--watch",
        "--config",
        feed.terminal_config,
    ]
    with output.open("w") as file, subprocess.Popen(
        [*command, "--state", folder / "listening"], stdout=file
    ) as watch:
        try:
            yield lambda: [a for a in map(json.loads, output.read_text().split("\n")[:-1]) if "records" in a]
        finally:
            watch.terminate()
