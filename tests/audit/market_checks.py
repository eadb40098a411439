"""Holds first reads of the market's records against the workload's files, in the order of the receipts."""
from collections import deque

from audit.history import History
from audit.record import Answer, MarketBatch
from audit.server_checks import Cases, unless
from audit.terminal_checks import name, of_kind
from audit.values import NO_VALUE

MarketRows = dict[str, dict[str, int]]


def apply_batch(rows: MarketRows, batch: MarketBatch) -> None:
    for key, values in batch.changes:
        if values is None:
            rows.pop(key, None)
        else:
            rows.setdefault(key, {}).update(values)


def complaint_about(answer: Answer, key: str, row: dict[str, int] | None) -> str:
    digests = answer.rows[key]
    if digests is None or row is None:
        due = "absent" if row is None else "listed"
        return unless(digests is None and row is None, f"{name(answer)}: {key} should be {due}")
    wrong = [field for field, digest in zip(answer.fields, digests) if digest != row.get(field, NO_VALUE)]
    return unless(not wrong, f"{name(answer)}: {key} is wrong in {wrong}")


def right_records(history: History, *kinds: str) -> Cases:
    """A case is one record. One that a batch with no receipt may have changed is not judged after that."""
    batches = sorted(history.record.all(MarketBatch), key=lambda batch: -batch.started)
    in_doubt_from = {key: b.started for b in batches if not b.receipt for key, _ in b.changes}
    unapplied = deque(sorted((b for b in batches if b.receipt), key=lambda batch: batch.receipt))
    rows: MarketRows = {}
    for answer in sorted(of_kind(history, *kinds), key=lambda answer: answer.version):
        while unapplied and unapplied[0].receipt[0] <= answer.version:
            apply_batch(rows, unapplied.popleft())
        if list(answer.rows) != answer.asked:
            yield f"{name(answer)} has other keys than were asked for"
        for key in answer.rows:
            if answer.ended < in_doubt_from.get(key, float("inf")):
                yield complaint_about(answer, key, rows.get(key))


def first_reads(history: History) -> Cases:
    return right_records(history, "first")


def market_snapshots(history: History) -> Cases:
    return right_records(history, "first pin", "first piece")
