"""A steady load in which any mixed, lost or older answer shows."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from harness import wait_until
from server_rig import Publisher

TICKING_KEYS = [f"K{number:04}" for number in range(1, 1001, 4)]
TICKING = {"keys": TICKING_KEYS, "fields": ["volume"]}


class Ticker(Publisher):
    """Each batch also sets the volume of every ticking key to the batch's number."""

    def send(self, client, sequence):
        batch = client.pipeline()
        batch.execute_command("KESTREL.BATCH", self.run_id, sequence)
        for key in (self.key(sequence), *TICKING_KEYS):
            batch.hset(key, "volume", sequence)
        return batch.execute()[:2]


def tick_of(answer):
    """The one batch that the answer's ticking keys are from."""
    ticking = set(TICKING_KEYS)
    (tick,) = {record["values"]["volume"] for record in answer["records"] if record["key"] in ticking}
    return int(tick)


@contextlib.contextmanager
def watching_ticks(daemon, ticks):
    """Adds each tick that a watch shows to the list, which must never go back."""
    stopping = Event()

    def watch():
        with daemon.open("/v1/watch", TICKING) as lines:
            for line in lines:
                if line.strip() and (update := json.loads(line))["state"] == "live":
                    ticks.append(tick_of(update))
                if stopping.is_set():
                    return
        raise AssertionError("the watch ended")

    with ThreadPoolExecutor(1) as pool:
        watcher, before = pool.submit(watch), len(ticks)
        try:
            wait_until(lambda: watcher.done() or len(ticks) > before, "a live watch")
            yield
        finally:
            stopping.set()
            watcher.result()
    assert ticks == sorted(ticks)
