#!/usr/bin/python3
"""Writes a workload that is unlike `market`, to show how the codecs do on data that they were not tuned to.

It has ISINs for keys, names from word lists, three levels of depth, counters for each record and random ids.
Only schema.json, records.csv and updates.jsonl are written, which is what `kestrel-lab codecs` reads.
"""

import argparse
import csv
import json
import random
import string
from pathlib import Path

Record = dict[str, str]

START_NS = 1_790_000_000_000_000_000
UPDATES_PER_MS = 20
LEVELS = (1, 2, 3)
COUNTRIES = {"JP": "JPY", "AU": "AUD", "IN": "INR", "SE": "SEK", "ZA": "ZAR", "HK": "HKD"}
PLACES = "Northern Pacific Atlantic United Royal First Central Eastern Alpine Coastal Union Summit".split()
TRADES = "Shipping Cement Textiles Insurance Chemicals Brewing Timber Robotics Tobacco Freight".split()
CLASSES = ("Ordinary Shares", "Preference Shares", "Warrants", "Convertible Notes", "Units")
TYPES = {
    **dict.fromkeys(("isin", "local_code", "description", "sector", "currency", "maturity", "phase"), "text"),
    **{f"{side}{level}": "decimal" for side in ("bid", "ask") for level in LEVELS},
    **{f"{side}_quantity{level}": "int" for side in ("bid", "ask") for level in LEVELS},
    **dict.fromkeys(("average_price", "turnover"), "decimal"),
    **dict.fromkeys(("lot", "traded", "update_count"), "int"),
    **dict.fromkeys(("matched_at", "published_at"), "timestamp"),
    "order_id": "bytes",
}


def new_isin(country: str) -> str:
    body = country + "".join(random.choices(string.digits + string.ascii_uppercase, k=9))
    digits = "".join(str(int(letter, 36)) for letter in body)[::-1]
    total = sum(sum(divmod(int(digit) * (2 - place % 2), 10)) for place, digit in enumerate(digits))
    return body + str(-total % 10)


def ladder(best_bid: float) -> Record:
    tick = 0.005 if best_bid < 10 else 0.05 if best_bid < 200 else 0.5
    bid = max(round(best_bid / tick), 3)
    ask = bid + random.choice((1, 1, 1, 2, 3))
    return {
        **{f"bid{level}": f"{(bid - level + 1) * tick:.3f}" for level in LEVELS},
        **{f"ask{level}": f"{(ask + level - 1) * tick:.3f}" for level in LEVELS},
    }


def quantity(lot: str) -> str:
    return str(int(lot) * random.randint(1, 60))


def stamps(time_ns: int) -> Record:
    return {"matched_at": str(time_ns), "published_at": str(time_ns + random.randint(20_000, 900_000))}


def new_record() -> Record:
    country = random.choice(list(COUNTRIES))
    trade, kind = random.choice(TRADES), random.choice(CLASSES)
    code = "".join(random.choices(string.ascii_uppercase, k=random.randint(3, 5)))
    dated = kind in ("Warrants", "Convertible Notes")
    maturity = f"{random.randint(2027, 2040)}-{random.randint(1, 12):02}-15" if dated else ""
    price, lot = random.lognormvariate(3.5, 1.3), str(random.choice((1, 10, 100, 100, 500)))
    traded = int(lot) * int(random.lognormvariate(5, 2))
    average = round(price * random.gauss(1, 0.01), 3)
    return {
        "isin": new_isin(country),
        "local_code": f"{code}.{country}",
        "description": f"{random.choice(PLACES)} {code.title()} {trade} {kind} {maturity[:4]}".strip(),
        "sector": trade,
        "currency": COUNTRIES[country],
        "maturity": maturity,
        "phase": random.choices(("open", "auction", "halted"), (95, 4, 1))[0],
        **ladder(price),
        **{name: quantity(lot) for name in TYPES if "quantity" in name},
        "average_price": f"{average:.3f}",
        "turnover": f"{average * traded:.3f}",
        "lot": lot,
        "traded": str(traded),
        "update_count": str(int(random.lognormvariate(7, 1.5))),
        **stamps(START_NS - random.randrange(3_600_000_000_000)),
        "order_id": random.randbytes(8).hex(),
    }


def update(record: Record, at_ms: int) -> Record:
    changes = stamps(START_NS + at_ms * 1_000_000 - random.randrange(1_000_000))
    changes["update_count"] = str(int(record["update_count"]) + 1)
    changes[f"{random.choice(('bid', 'ask'))}_quantity{random.choice(LEVELS)}"] = quantity(record["lot"])
    if random.random() < 0.25:
        changes |= ladder(float(record["bid1"]) * random.gauss(1, 0.002))
    record |= changes
    return changes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--records", type=int, default=200_000)
    parser.add_argument("--seconds", type=int, default=5)
    options = parser.parse_args()
    random.seed(1)
    options.folder.mkdir(parents=True, exist_ok=True)
    fields = [
        {"name": name, "type": kind} | ({"scale": 3} if kind == "decimal" else {})
        for name, kind in TYPES.items()
    ]
    schema = {"key": "isin", "fields": fields, "groups": [["bid1", "ask1"]]}
    (options.folder / "schema.json").write_text(json.dumps(schema))
    records = [new_record() for _ in range(options.records)]
    with (options.folder / "records.csv").open("w", newline="") as file:
        writer = csv.DictWriter(file, list(TYPES))
        writer.writeheader()
        writer.writerows(records)
    with (options.folder / "updates.jsonl").open("w") as file:
        for at_ms in range(options.seconds * 1000):
            sets = {
                record["isin"]: update(record, at_ms) for record in random.sample(records, UPDATES_PER_MS)
            }
            print(json.dumps({"at_ms": at_ms, "set": sets}), file=file)


if __name__ == "__main__":
    main()
