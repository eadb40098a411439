"""A function that catches a refusal still sees one version."""

import contextlib
import threading

import kestrel as library

from harness import DEADLINE_S, kestrel, wait_until

SCHEMA = {
    "key": "symbol",
    "fields": [
        {"name": "symbol", "type": "text"},
        {"name": "n", "type": "int"},
        {"name": "text", "type": "text"},
    ],
}


def wait_for_more_than(terminal, version):
    wait_until(lambda: terminal.status().stamp.version > version, "a later version")


def test_a_missing_field_is_not_missed_at_a_version_that_has_it(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records="symbol,n,text\nA,100,\n")
    with library.Terminal(feed.terminal_config, state_folder=tmp_path) as terminal:

        def split_into_lots():
            kestrel("add-field", "--config", feed.servers[0].config, "lot", "--type", "int")
            wait_until(lambda: "lot" in str(terminal.fields(timeout=DEADLINE_S)), "the new field")
            feed.redis().hset("A", mapping={"n": 10, "lot": 10})
            wait_until(lambda: terminal.read(["A"], timeout=DEADLINE_S).records["A"]["n"] == 10, "the split")

        splitter = threading.Thread(target=split_into_lots)

        def amount(reads):
            lot = 1
            with contextlib.suppress(library.Refused):
                lot = reads.read(["A"], ["lot"]).records["A"]["lot"]
            if splitter.ident is None:
                splitter.start()
                splitter.join()
            whole = lot * reads.read(["A"], ["n"]).records["A"]["n"]
            assert whole == 100, "even a run that does not count sees one version"
            return whole

        assert terminal.transact(amount, timeout=DEADLINE_S)[0] == 100


def test_a_caught_refusal_costs_no_second_run(make_feed, tmp_path):
    feed, runs = make_feed(schema=SCHEMA, records="symbol,n,text\nA,100,\n"), []

    def count_runs(reads):
        runs.append(1)
        with contextlib.suppress(library.Refused):
            reads.read(["A"], ["lot"])
        return reads.read(["A"], ["n"])

    def takes_one_run():
        runs.clear()
        terminal.transact(count_runs, timeout=DEADLINE_S)
        return len(runs) == 1

    with library.Terminal(feed.terminal_config, state_folder=tmp_path) as terminal:
        wait_until(takes_one_run, "a call of one run")


def test_a_read_that_is_crowded_out_between_runs_mixes_no_versions(make_feed, tmp_path):
    keys = [f"K{number:04}" for number in range(3600)]
    records = "symbol,n,text\n" + "".join(f"{key},1,{'x' * 2000}\n" for key in keys)
    feed = make_feed("--cache-bytes", 4_000_000, schema=SCHEMA, records=records, rate=4_000_000)
    with library.Terminal(
        feed.terminal_config, state_folder=tmp_path
    ) as terminal, contextlib.ExitStack() as kept:
        next(terminal.scan_all(fields=["n"], timeout=DEADLINE_S))
        refusals = []
        crowder = threading.Thread(target=lambda: kept.enter_context(terminal.watch(keys[2400:])))

        def versions(reads):
            first = reads.read(keys[:1], ["n"]).stamp.version
            for part in (keys[:1200], keys[1200:2400]):
                try:
                    reads.read(part)
                except library.Refused as refusal:
                    refusals.append(refusal)
            if crowder.ident is None:
                crowder.start()
                crowder.join()
                wait_for_more_than(terminal, first + 10)
            return first, reads.read(keys[1:2], ["n"]).stamp.version

        (first, last), stamp = terminal.transact(versions, timeout=DEADLINE_S)
    assert first == last == stamp.version
    assert refusals
