"""A scan of every key with a prefix, cut down to the keys that the audit has a model of."""
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace

from audit.market import Market
from audit.record import IN_BYTE_ORDER, Answer, Recorder
from audit.values import ALL_KEYS, tags_of

# A piece's stamp and times, as an answer without rows, and its keys with their values.
Piece = tuple[Answer, Mapping[str, Sequence[object]]]


class WholeScans:
    def __init__(self, market: Market, recorder: Recorder) -> None:
        self._recorder = recorder
        self._models = [("piece", ALL_KEYS, tags_of), ("first piece", market.sample(), market.digests_of)]

    def record(self, prefix: str, scan: Callable[[], Iterable[Piece | None]]) -> None:
        """`scan` ends with None if it is whole. A modelled key that no piece gives counts as absent."""
        opened, after, last = time.time(), "", None
        for piece in scan():
            if piece is not None:
                keys = [after, *piece[1]]
                ordered = keys == sorted(set(keys)) and all(key.startswith(prefix) for key in keys[1:])
                self._recorder.observe(IN_BYTE_ORDER, f"the keys with {prefix!r} after {after!r}", ordered)
                last = replace(piece[0], prefix=prefix, after=after, opened=opened)
                self._note(last, piece[1], lambda key: after < key <= keys[-1])
                after = keys[-1]
            elif last:
                self._note(last, {}, lambda key: after < key)

    def _note(
        self, stamp: Answer, values: Mapping[str, Sequence[object]], covers: Callable[[str], bool]
    ) -> None:
        for kind, modelled, naming in self._models:
            if keys := [key for key in modelled if key.startswith(stamp.prefix) and covers(key)]:
                rows = {
                    key: naming(key, stamp.fields, values[key]) if key in values else None for key in keys
                }
                self._recorder.add(replace(stamp, kind=kind, rows=rows, asked=keys))
