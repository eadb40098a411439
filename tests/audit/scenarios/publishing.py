"""Files that are loaded at once or in parts, and publishers who offer more than the air can carry."""
import contextlib
import json
import random
import string
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from audit.feed import Feed
from audit.plan import HOST, PATIENCE_S, daemon_port
from audit.record import ADMISSION, LOADS_ARE_WHOLE, Fault
from audit.resp import Command, Lost, Session, atomic, insist, outcome_of
from audit.servers import holds_within

LOADED_RECORDS = 900
FLOODERS = 3


def random_text(dice: random.Random, length: int) -> str:
    return "".join(dice.choices(string.ascii_letters, k=length))


def loaded_days(feed: Feed) -> tuple[set[str], bool]:
    """The days whose records a terminal gives in one answer, and whether it says that they may be mixed."""
    address = f"http://{HOST}:{daemon_port(1)}/v1/read?prefix=~day&field=volume&timeout_ms=60000"
    with urllib.request.urlopen(address) as reply:
        answer = json.load(reply)
    days = {str(record["values"]["volume"]) for record in answer["records"]}
    days |= {"none"} if len(answer["records"]) < LOADED_RECORDS else set()
    flagged = answer["unfinished_load"]
    feed.recorder.observe(LOADS_ARE_WHOLE, f"{days} at {answer['version']}", len(days) == 1 or flagged)
    return days, flagged


def start_load(feed: Feed, day: int, *options: str) -> "subprocess.Popen[bytes]":
    dice, file = random.Random(day), feed.plan.scratch / "day.csv"
    rows = (f"~day{number:04},{day},{random_text(dice, 20)}\n" for number in range(LOADED_RECORDS))
    file.write_text("".join(["symbol,volume,name\n", *rows]))
    if day == 1:
        feed.site.declare_source("days", file)
    command = [feed.plan.kestrel, "load", str(file), f"--config={feed.site.settings(0)}", "--publisher=audit"]
    # Every name changes from day to day, which a drafted source would refuse.
    return subprocess.Popen(
        [*command, "--overrule=steady,heading,streams", *options], stdout=subprocess.DEVNULL
    )


def follow_load(feed: Feed, load: "subprocess.Popen[bytes]", day: int) -> None:
    whole = holds_within(120, lambda: loaded_days(feed) == ({str(day)}, False))
    feed.expect(f"day {day} is whole, and its load's status", [whole, load.wait()], [True, 0])


def load_files(feed: Feed) -> None:
    started = time.time()
    for day in (1, 2):
        follow_load(feed, start_load(feed, day), day)
    slowly = f"--air-percent={max(0.1, 2e6 / feed.plan.link['rate_bits_per_s']):.2f}"
    load = start_load(feed, 3, slowly)
    feed.expect("a paced load goes in parts", holds_within(30, lambda: len(loaded_days(feed)[0]) == 2))
    feed.faults.inflict("kill")
    follow_load(feed, load, 3)
    load = start_load(feed, 4, slowly)
    holds_within(30, lambda: len(loaded_days(feed)[0]) == 2)
    load.kill()
    load.wait()
    feed.faults.inflict("kill all")
    feed.restart_terminals("stop")
    feed.await_answers("a restart during a load")
    feed.expect("an abandoned load outlasts every restart", loaded_days(feed) == ({"3", "4"}, True))
    follow_load(feed, start_load(feed, 4), 4)
    feed.recorder.add(Fault("load", [], None, started, time.time()))


def flood(feed: Feed, number: int, calm: threading.Event) -> set[str]:
    """Random texts, each of which a run of records shares. Gives the outcomes that it met."""
    dice, session = random.Random(number), Session(number, feed.branch, PATIENCE_S)
    count, outcomes = max(1, feed.plan.link["rate_bits_per_s"] // 8 // 2000), set()
    while not calm.is_set():
        texts = [random_text(dice, 1000) for _ in range(count)]
        shared = dice.choice([1, 1, 4])
        batch: list[Command] = [
            ["HSET", f"~flood{number}-{index}", "name", texts[index % count]]
            for index in range(count * shared)
        ]
        with contextlib.suppress(Lost):
            session.send(atomic(batch) * 6)
            outcomes |= {outcome_of(session.receive(len(batch) + 2)[-1]) for _ in range(6)}
        time.sleep(0.05)
    return outcomes


def overfill_the_air(feed: Feed) -> None:
    """The other checks hold every acknowledgement meanwhile to P1, and the air to its rate."""
    calm, session = threading.Event(), Session(0, feed.branch, PATIENCE_S)
    with ThreadPoolExecutor() as threads:
        floods = [threads.submit(flood, feed, number, calm) for number in range(FLOODERS)]
        time.sleep(20)
        feed.site.restart(feed.site.broadcaster())
        time.sleep(15)
        calm.set()
    outcomes = set().union(*(one.result() for one in floods))
    feed.recorder.observe(ADMISSION, "a flood's outcomes", sorted(outcomes), ["acknowledged", "refused"])
    feed.site.await_health("a flood")
    feed.await_answers("a flood")
    second = feed.plan.link["rate_bits_per_s"] // 8
    texts = [random_text(feed.dice, 8000) for _ in range(min(5 * second, 8 << 20) // 8000)]
    batch: list[Command] = [["HSET", f"~large{index}", "name", text] for index, text in enumerate(texts)]
    feed.recorder.observe(
        ADMISSION, "a batch that is too large", outcome_of(session.call(atomic(batch))[-1]), "error"
    )
    feed.recorder.observe(ADMISSION, "it listed a key", insist(session, [["EXISTS", "~large0"]]), [0])
    insist(session, batch[: len(batch) // 4])  # Beside the market's small ones.
    feed.await_answers("a large batch")
