"""A made-up feed of bonds that nothing has been tuned to, which knows each record at each version."""

import bisect
import contextlib
import csv
import json
import multiprocessing
import random
import string
import time
from collections.abc import Iterator
from pathlib import Path

from rig.feed import Feed
from rig.programs import Failure, wait_until

QUOTE_FIELDS = ["bid", "ask", "size"]
FIELDS = ["cusip", *QUOTE_FIELDS, "coupon", "maturity", "issuer", "rating", "outstanding"]
TYPES = {
    "bid": "decimal",
    "ask": "decimal",
    "coupon": "decimal",
    "size": "int",
    "maturity": "int",
    "outstanding": "int",
}
SCALE = 3
BATCH_S = 0.025
BATCH_RECORDS = 250
MOST_BATCHES = 1_000_000
PLACES = "Alder Birch Cedar Dale Elm Fern Glen Hazel Ivy Juniper Lake Maple North Oak Pine River".split()
BODIES = ["County Water", "School District", "Power and Light", "Transit Authority", "Hospital Trust"]


def decimal(digits: int) -> str:
    return f"{digits // 10**SCALE}.{digits % 10**SCALE:0{SCALE}}"


def make_bonds(count: int) -> Iterator[list[str]]:
    """Each has its key and the fields that never change."""
    chance = random.Random(1)
    alphabet = string.digits + string.ascii_uppercase
    for number in chance.sample(range(36**6), count):
        prefix = "".join(alphabet[number // 36**place % 36] for place in range(6))
        issuer = f"{chance.choice(PLACES)} {chance.choice(PLACES)} {chance.choice(BODIES)}"
        rating = chance.choice(["AAA", "AA+", "AA", "A", "BBB"])
        for series in range(chance.randint(1, 60)):
            key = f"{prefix}{alphabet[10 + series // 9]}{series % 9 + 1}{chance.randrange(10)}"
            coupon, maturity = decimal(125 * chance.randint(8, 56)), 20300601 + 10000 * (series % 30)
            yield [key, coupon, str(maturity), issuer, rating, str(5000 * chance.randint(20, 4000))]


class BondFeed:
    """Its publisher requotes the bonds in turn, in a scattered order."""

    def __init__(self, count: int) -> None:
        self.bonds = [bond for _, bond in zip(range(count), make_bonds(count))]
        random.Random(2).shuffle(self.bonds)
        self.keys = [bond[0] for bond in self.bonds]
        self.places = {key: place for place, key in enumerate(self.keys)}
        self.versions = multiprocessing.RawArray("q", MOST_BATCHES)
        self.batches = multiprocessing.RawValue("q", 0)

    def record(self, place: int, updates: int) -> list[str]:
        """Its fields as text, once the feed has had so many updates in all."""
        quotes = (updates - place + len(self.bonds) - 1) // len(self.bonds)
        key, *fixed = self.bonds[place]
        bid = 95_000 + (place * 7919 + quotes * 13) % 10_007
        return [key, decimal(bid), decimal(bid + 125), str(5000 * (1 + (place + quotes) % 50)), *fixed]

    def check(self, keys: list[str], fields: list[str], version: int, rows: list[list[str]]) -> None:
        wait_until(lambda: int(self.versions[self.batches.value - 1]) > version, "a later acknowledgement")
        updates = BATCH_RECORDS * bisect.bisect_right(self.versions, version, hi=self.batches.value)
        columns = [FIELDS.index(field) for field in fields]
        for key, row in zip(keys, rows, strict=True):
            record = self.record(self.places[key], updates)
            if row != [record[column] for column in columns]:
                raise Failure(f"at version {version}, {record} was read as {row}")

    def publish(self, feed: Feed) -> None:
        client, start = feed.redis(), time.monotonic()
        run = client.execute_command("KESTREL.OPEN")
        for number in range(MOST_BATCHES):
            time.sleep(max(0, start + number * BATCH_S - time.monotonic()))
            batch = client.pipeline()
            batch.execute_command("KESTREL.BATCH", run, number + 1)
            for update in range(number * BATCH_RECORDS, (number + 1) * BATCH_RECORDS):
                key, *values = self.record(update % len(self.bonds), update + 1)
                batch.hset(key, mapping=dict(zip(QUOTE_FIELDS, values)))
            self.versions[number] = batch.execute()[0][0]
            self.batches.value = number + 1

    def write(self, schema: Path, records: Path) -> None:
        fields = [{"name": name, "type": TYPES.get(name, "text")} for name in FIELDS]
        scaled = [field | {"scale": SCALE} if field["type"] == "decimal" else field for field in fields]
        schema.write_text(json.dumps({"key": FIELDS[0], "groups": [QUOTE_FIELDS], "fields": scaled}))
        with records.open("w", newline="") as file:
            csv.writer(file).writerows([FIELDS, *(self.record(place, 0) for place in range(len(self.bonds)))])

    @contextlib.contextmanager
    def playing(self, folder: Path) -> Iterator[Path]:
        """Plays it on one server, and gives the terminal file."""
        schema, records = folder / "schema.json", folder / "records.csv"
        self.write(schema, records)
        feed = Feed.create(folder / "feed", "--servers", 1, "--schema", schema, "--records", records)
        with feed.running_locally(folder / "log"):
            publisher = multiprocessing.Process(target=self.publish, args=[feed], daemon=True)
            publisher.start()
            yield feed.terminal_config
            publisher.terminate()
