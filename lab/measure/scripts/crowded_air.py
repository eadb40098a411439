#!/usr/bin/python3
"""Shows how a full link is shared among publishers, and how soon a batch that is too large is refused.

Usage: lab/measure/scripts/crowded_air.py WORKLOAD, where WORKLOAD is a full-size `hostile` or `overload`
"""

import collections
import os
import random
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import redis  # type: ignore[import]

from runs import table_head, table_row  # This also puts the rig on the path.

from rig.feed import Feed
from rig.network import enter_network_namespace
from rig.workload import record_options

PORT = 7400
RECORDS = 2_000_000
SECONDS = 40
# For each publisher, the writes that it sends at once, and the least time between two such rounds.
PUBLISHERS = [(16_000, 0.0), (16_000, 0.0), (12_000, 0.0), (8_000, 0.0), (100, 0.1)]


def rewrites(client: redis.Redis, count: int) -> redis.client.Pipeline:
    writes = client.pipeline(transaction=False)
    for _ in range(count):
        writes.hset(f"R{random.randrange(RECORDS):08}", "payload", os.urandom(200).hex())
    return writes


def publish(depth: int, pause_s: float) -> list[object]:
    client = redis.Redis(port=PORT)
    replies: collections.Counter[str] = collections.Counter()
    start = time.monotonic()
    longest = 0.0
    while (began := time.monotonic()) < start + SECONDS:
        answers = rewrites(client, depth).execute(raise_on_error=False)
        replies.update("" if isinstance(a, int) else str(a).rpartition("caused error: ")[2] for a in answers)
        longest = max(longest, time.monotonic() - began)
        time.sleep(max(0, began + pause_s - time.monotonic()))
    accepted = round(replies.pop("", 0) / (time.monotonic() - start))
    return [depth, accepted, replies.total(), longest, "; ".join(replies)]


def time_refusal(count: int) -> None:
    """The clock starts once the server has queued every command, so it leaves out the client's own time."""
    connection = redis.Connection(port=PORT)
    writes = [command for command, _ in rewrites(redis.Redis(), count).command_stack]
    connection.send_packed_command(connection.pack_commands([("MULTI",), *writes]))
    for _ in range(count + 1):
        connection.read_response()
    start = time.monotonic()
    connection.send_command("EXEC")
    try:
        connection.read_response()
        sys.exit(f"a batch of {count} records was accepted")
    except redis.ResponseError as refusal:
        print(f"{count} records were refused after {time.monotonic() - start:.2f} s: {refusal}")


def main(workload: Path, feed: Path) -> None:
    enter_network_namespace()
    with Feed.create(feed, *record_options(workload)).running_locally():
        for count in (25_000, 100_000):
            time_refusal(count)
        with ProcessPoolExecutor(len(PUBLISHERS)) as pool:
            rows = list(pool.map(publish, *zip(*PUBLISHERS)))
    table_head("Writes at once", "Accepted a second", "Refused", "Longest round, s", "Reasons")
    for row in rows:
        table_row(*row)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(sys.argv[1]), Path(folder) / "feed")
