"""A sample of the market's own records. Each terminal asks for them in turn, so few are in hand."""
import csv
import json
import zlib
from collections.abc import Sequence
from decimal import Decimal

from audit.plan import Plan
from audit.record import MarketBatch, MarketChange, Recorder
from audit.resp import Session, insist
from audit.values import NO_VALUE

ONE_IN = 64


def is_sampled(key: str) -> bool:
    return zlib.crc32(key.encode()) % ONE_IN == 0


class Market:
    def __init__(self, plan: Plan) -> None:
        self._plan, self._sample = plan, plan.scratch / "sample.json"
        schema = json.loads((plan.workload / "schema.json").read_text())
        self._key = schema["key"]
        self._types = {f["name"]: f["type"] for f in schema["fields"] if f["name"] != self._key}
        self.fields = list(self._types)

    def draw_sample(self, recorder: Recorder) -> None:
        with (self._plan.workload / "records.csv").open(newline="") as lines:
            rows = {row[self._key]: row for row in csv.DictReader(lines) if is_sampled(row[self._key])}
        recorder.add(MarketBatch(0, [0, 0], 0, [self.change(key, row) for key, row in rows.items()]))
        self._sample.write_text(json.dumps(list(rows)))

    def read_sample(self, session: Session) -> MarketBatch:
        """What a later branch starts from."""
        keys, rows = self.sample(), []
        for first in range(0, len(keys), 1000):
            rows += insist(session, [["HGETALL", key] for key in keys[first : first + 1000]])
        changes = [self.change(key, dict(zip(row[::2], row[1::2]))) for key, row in zip(keys, rows) if row]
        return MarketBatch(0, [0, 0], 0, changes)

    def sample(self) -> list[str]:
        return list(json.loads(self._sample.read_text()))

    def change(self, key: str, row: dict[str, str]) -> MarketChange:
        return key, {field: self._digest(field, value) for field, value in row.items() if field != self._key}

    def digests_of(self, _key: str, fields: Sequence[str], values: Sequence[object]) -> list[int]:
        return [self._digest(field, value) for field, value in zip(fields, values, strict=True)]

    def _digest(self, field: str, value: object) -> int:
        """The same for each spelling of a value. It is below every tag, so the two are never confused."""
        if value is None or value == "":
            return NO_VALUE
        text = value.hex() if isinstance(value, bytes) else str(value)
        if self._types[field] == "decimal":
            text = str(Decimal(text).as_integer_ratio())
        return -2 - zlib.crc32(text.encode())
