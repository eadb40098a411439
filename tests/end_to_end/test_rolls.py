"""A load acts on no guess: of whose keys are whose, of where its file ends, or of what became of a batch."""

import contextlib
import json
import os
import signal
import socket
import socketserver
import subprocess
import threading

import pytest
import redis

from harness import DEADLINE_S, KESTREL, kestrel, wait_until
from test_importing import contents, load, saved
from test_unfinished_loads import abandon, start_slowly, unfinished

SCHEMA = {
    "key": "symbol",
    "fields": [{"name": "symbol", "type": "text"}] + [{"name": n, "type": "int"} for n in ("lot", "close")],
}
KEYS = [f"EQ:{n:03}" for n in range(100)]
PAIRS = [f"FX:{n:03}" for n in range(10)]
MANY = [f"EQ:{n:03}" for n in range(150)]
RIGHTS = {
    "files": "",
    "eq": 'key_prefixes = ["EQ:"]',
    "fx": 'key_prefixes = ["FX:"]',
    "quotes": 'fields = ["close"]',
}


def table(keys, columns="lot", value=1, end=""):
    cells = f",{value}" * len(columns.split(","))
    return f"symbol,{columns}\n" + "".join(f"{key}{cells}\n" for key in keys) + end


def roll(feed, tmp_path, text, *options):
    return load(feed, saved(tmp_path, text), "--replace", *options, check=False)


@contextlib.contextmanager
def paused_roll(feed, tmp_path, text):
    """The roll stands still after its first parts, and runs to its end afterwards."""
    file = tmp_path / "paused.csv"
    file.write_text(text)
    with start_slowly(feed, file, "--replace") as process:
        process.send_signal(signal.SIGSTOP)
        try:
            assert unfinished(feed)
            yield process
        finally:
            process.send_signal(signal.SIGCONT)
            process.communicate()


def listed(client):
    return set(client.scan_iter(count=10_000))


@pytest.fixture
def master(make_feed, tmp_path):
    return make_feed(schema=SCHEMA, records=saved(tmp_path, table(KEYS)))


@pytest.fixture
def shared(make_feed, tmp_path):
    """Its first file had the records of two publishers."""
    feed = make_feed(schema=SCHEMA, records=saved(tmp_path, table(KEYS + PAIRS)), start=False)
    with open(feed.servers[0].config, "a") as settings:
        for name, rights in RIGHTS.items():
            settings.write(f'\n[[publishers]]\nname = "{name}"\ncredential = "{name * 16}"\n{rights}\n')
    return feed.start()


def login(feed, name):
    return feed.redis(username=name, password=name * 16)


def test_a_roll_from_afar_keeps_other_publishers_keys(shared, tmp_path):
    server = shared.servers[0]
    for gone, name in enumerate(["files", "eq"], 1):
        (tmp_path / "credential").write_text(name * 16)
        access = ["--server", f"{server.host}:{server.port}", "--credential-file", tmp_path / "credential"]
        kestrel("load", saved(tmp_path, table(KEYS[gone:])), "--replace", *access)
        assert listed(login(shared, "files")) == {*KEYS[gone:], *PAIRS}


def test_files_with_other_columns_are_another_source_until_told_otherwise(master, tmp_path):
    client = master.redis()
    refused = roll(master, tmp_path, table(KEYS[10:], "close"))
    assert refused.returncode == 1 and "--source NAME" in refused.stderr
    roll(master, tmp_path, table([*KEYS[10:], *PAIRS], "close"), "--source", "closes")
    load(master, saved(tmp_path, table([*KEYS, "INDEX"], "close")))
    roll(master, tmp_path, table(KEYS[1:]))
    assert listed(client) == {*KEYS[1:], *PAIRS, "INDEX"}
    roll(master, tmp_path, table([*KEYS[20:], *PAIRS[1:]], "close"), "--source", "closes")
    assert listed(client) == {*KEYS[1:], *PAIRS[1:], "INDEX"}
    roll(master, tmp_path, table(KEYS[2:], "lot,close"), "--take-over")
    roll(master, tmp_path, table(KEYS[3:], "close,lot"))
    assert listed(client) == {*KEYS[3:], *PAIRS[1:], "INDEX"}


@pytest.mark.parametrize("columns", ["lot", "close"])
def test_a_few_shared_keys_do_not_make_a_series_the_files_own(master, tmp_path, columns):
    others = [f"F{n}" for n in range(1000)]
    roll(master, tmp_path, table(others + KEYS[10:], columns))
    assert listed(master.redis()) >= set(KEYS)


def test_a_short_list_with_keys_of_its_own_is_no_next_file(master, tmp_path):
    done = roll(master, tmp_path, table(KEYS[:20] + ["EQ:OTHER"]), "--max-delete-percent", 100)
    assert "--source NAME" in done.stderr and listed(master.redis()) == set(KEYS)


@pytest.mark.parametrize("other", ["FX:EURUSD,NSE", "EQ:B,BSE"])
def test_a_first_file_of_several_sources_is_not_rolled_as_one(make_feed, tmp_path, other):
    own = "symbol,venue\n" + "".join(f"{key},NSE\n" for key in KEYS)
    file = saved(tmp_path, f"{own}{other}\n")
    feed = make_feed(schema=json.loads(kestrel("draft", file).stdout), records=file)
    assert "--source NAME" in roll(feed, tmp_path, own).stderr and feed.redis().dbsize() == 101


def test_a_key_that_a_program_listed_stays_its_own(master, tmp_path):
    master.redis().hset("LIVE", "close", 7)
    roll(master, tmp_path, table([*KEYS, "LIVE"]))
    assert roll(master, tmp_path, table(KEYS)).returncode == 0 and master.redis().exists("LIVE")


def test_a_refused_load_claims_no_key(shared, tmp_path):
    client = login(shared, "files")
    assert "NOPERM" in roll(shared, tmp_path, table([*KEYS, "LATER"]), "--publisher", "eq").stderr
    assert "NOPERM" in roll(shared, tmp_path, table([*KEYS, "EQ:X"]), "--publisher", "quotes").stderr
    client.hset("EQ:X", "lot", 1)
    assert roll(shared, tmp_path, table(KEYS), "--publisher", "files").returncode == 0
    assert client.exists("EQ:X")


def ledger(client):
    ask = client.connection_pool.get_connection("KESTREL.LEDGER")
    return [
        ask.send_command("KESTREL.LEDGER", "PIECE", n) or ask.read_response(disable_decoding=True)
        for n in range(16)
    ]


def test_the_ledger_takes_only_listed_keys_that_the_publisher_may_delete(shared):
    client = login(shared, "files")
    before = ledger(client)
    client.execute_command("KESTREL.LOAD", "OWN", 7, *(f"NEVER{n}" for n in range(1000)))
    login(shared, "quotes").execute_command("KESTREL.LOAD", "OWN", 7, *KEYS)
    client.pipeline().hset("BRIEF", "lot", 1).execute_command("KESTREL.LOAD", "OWN", 7, "BRIEF").delete(
        "BRIEF"
    ).execute()
    assert ledger(client) == before
    client.execute_command("KESTREL.LOAD", "OWN", 7, KEYS[0])
    assert ledger(client) != before


def test_a_mark_in_an_open_batch_is_judged_by_the_new_rights(shared):
    server = shared.servers[0]
    open_batch = login(shared, "fx").connection_pool.get_connection("MULTI")
    for words in (["MULTI"], ["KESTREL.LOAD", "BEGIN", "name", "source", PAIRS[0], PAIRS[-1]]):
        open_batch.send_command(*words)
        open_batch.read_response()
    server.config.write_text(server.config.read_text().replace('"FX:"', '"GONE:"'))
    os.kill(server.process.pid, signal.SIGHUP)

    def is_refused():
        with contextlib.suppress(redis.ResponseError):
            return login(shared, "fx").hset(PAIRS[0], "lot", 1) is None
        return True

    wait_until(is_refused, "the new rights")
    open_batch.send_command("EXEC")
    with pytest.raises(redis.ResponseError):
        open_batch.read_response()
    assert unfinished(shared) == []


def test_a_roll_of_other_keys_leaves_an_abandoned_roll_unfinished(shared, tmp_path):
    more = [f"EQ:N{n:04}" for n in range(90)]
    abandon(shared, saved(tmp_path, table(KEYS + more, value=2)), "--replace", "--publisher", "files")
    names = unfinished(shared)
    assert roll(shared, tmp_path, table(PAIRS, value=2), "--publisher", "files").returncode == 0
    assert unfinished(shared) == names
    assert (
        roll(
            shared, tmp_path, table(KEYS[1:], value=3), "--publisher", "files", "--max-delete-percent", 100
        ).returncode
        == 0
    )
    assert unfinished(shared) == []


def test_a_roll_deletes_nothing_unless_it_has_read_the_whole_file(make_feed, tmp_path):
    trailer = "File Creation Time: 12:00\n"
    feed = make_feed(schema=SCHEMA, records=saved(tmp_path, table(KEYS, end=trailer)))
    for end, message in [
        ("", "does not end with the trailer"),
        (
            "Please try again in a few minutes\n",
            "line 101 is not understood, and its source's files have no such line: 'Please try again",
        ),
        ("Record count: 100\n" + trailer, "line 101 counts 100"),
        (f"\nSymbol,Reason,Since\n{KEYS[-1]},halted,today\n" + trailer, "line 103 was passed over"),
    ]:
        done = roll(feed, tmp_path, table(KEYS[:-1], end=end))
        assert done.returncode == 1 and message in done.stderr and "--trust-file" in done.stderr, done.stderr
    assert feed.redis().dbsize() == 100
    roll(feed, tmp_path, table(KEYS[:-1], end="File Creation Time: 13:30\n"))
    roll(feed, tmp_path, table(KEYS[:-2]), "--trust-file", "--take-over")
    roll(feed, tmp_path, table(KEYS[:-3]))
    assert (
        "line 98 is not understood"
        in roll(feed, tmp_path, table(KEYS[:-4], end="Please try again in a few minutes\n")).stderr
    )
    assert listed(feed.redis()) == set(KEYS[:-3])


def test_a_new_ending_takes_no_other_sources_keys(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=saved(tmp_path, table(KEYS)))

    def closes(keys, end, *options):
        return roll(feed, tmp_path, table(keys, "close", end=end), "--source", "closes", *options)

    closes(KEYS[10:] + PAIRS, "Source: the exchange\n")
    refused = closes(KEYS[10:] + PAIRS[1:], "End of file\n").stderr
    assert "--new-ending" in refused and "--take-over" not in refused
    closes(KEYS[10:] + PAIRS[1:], "End of file\n", "--new-ending")
    closes(KEYS[20:] + PAIRS[2:], "End of file\n")
    assert "does not end with the trailer" in closes(KEYS[20:] + PAIRS[3:], "").stderr
    assert listed(feed.redis()) == {*KEYS, *PAIRS[2:]}


def test_a_series_from_an_earlier_release_learns_its_columns_and_trailer(master, tmp_path):
    client = master.redis()
    client.execute_command("KESTREL.LOAD", "OWN", 7, *KEYS)
    roll(master, tmp_path, table(KEYS[1:], end="End of file\n"))
    assert "does not end with the trailer" in roll(master, tmp_path, table(KEYS[1:-5])).stderr
    load(master, saved(tmp_path, table([*KEYS[1:], "EQ:INDEX"], "close")))
    roll(master, tmp_path, table(KEYS[2:], end="End of file\n"))
    assert listed(client) == {*KEYS[2:], "EQ:INDEX"}


def test_a_take_over_that_was_cut_short_still_deletes(master, tmp_path):
    client, text = master.redis(), table(KEYS[2:], "lot,close")
    # As after Ctrl-C, the new series has only a few of the keys, and an expired one is among them.
    roll(master, tmp_path, text, "--take-over", "--prefix", KEYS[2])
    load(master, saved(tmp_path, table([KEYS[2], "EQ:EXPIRED"], "lot,close")))
    roll(master, tmp_path, text, "--take-over")
    assert listed(client) == set(KEYS[2:])


def test_a_load_amid_a_rolls_parts_leaves_one_files_values(master, tmp_path):
    with paused_roll(master, tmp_path, table(MANY, value=2)):
        load(master, saved(tmp_path, table(MANY, value=3)))
    assert len({master.redis().hget(key, "lot") for key in MANY}) == 1


def test_a_roll_that_stood_still_undoes_no_later_correction(master, tmp_path):
    with paused_roll(master, tmp_path, table(MANY, value=2)) as process:
        load(master, saved(tmp_path, table(KEYS[-3:], "close,lot", 3)))
    assert process.returncode == 1 and unfinished(master)
    assert [master.redis().hget(key, "lot") for key in KEYS[-3:]] == ["3"] * 3


@pytest.mark.parametrize("keys, options", [(KEYS[::10], []), (MANY[1:], ["--replace"])])
def test_a_load_waits_for_a_roll_that_is_moving(master, tmp_path, keys, options):
    with paused_roll(master, tmp_path, table(MANY, value=2)) as first:
        file = saved(tmp_path, table(keys, value=3))
        command = [KESTREL, "load", file, "--config", master.servers[0].config, *options]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as second:
            assert any("Waiting" in line for line in second.stderr)
            first.send_signal(signal.SIGCONT)
            second.communicate()
    assert (first.returncode, second.returncode, unfinished(master)) == (0, 0, [])
    expected = {key: ["2"] for key in ([] if options else MANY)} | {key: ["3"] for key in keys}
    assert contents(master.redis(), ["lot"]) == expected


def test_a_load_of_other_columns_or_another_namespace_does_not_wait(master, tmp_path):
    with paused_roll(master, tmp_path, table(MANY, value=2)) as process:
        for text in (table(KEYS, "close"), table(PAIRS)):
            assert "Waiting" not in load(master, saved(tmp_path, text)).stderr
    assert process.returncode == 0


@pytest.mark.parametrize("in_one_batch", [False, True])
@pytest.mark.parametrize("delisting", [["DEL", KEYS[0]], ["HDEL", KEYS[0], "lot"]], ids=["DEL", "HDEL"])
def test_a_roll_in_parts_keeps_a_key_that_was_listed_again_meanwhile(
    master, tmp_path, delisting, in_one_batch
):
    client = master.redis()
    with paused_roll(master, tmp_path, table(MANY[2:], value=2)) as process:
        client.pipeline(transaction=in_one_batch).execute_command(*delisting).hset(
            KEYS[0], "lot", 5
        ).execute()
    assert process.returncode == 0 and client.hget(KEYS[0], "lot") == "5" and not client.exists(KEYS[1])


def test_a_roll_owns_just_the_keys_that_its_batches_list(master, tmp_path):
    client = master.redis()
    with paused_roll(master, tmp_path, table(MANY, value=2)):
        client.hset(MANY[-1], "close", 5)
        client.delete(KEYS[-1])
    assert roll(master, tmp_path, table(KEYS[:-1] + MANY[100:-1], value=2)).returncode == 0
    assert client.exists(MANY[-1]) and not client.exists(KEYS[-1])


def test_a_take_over_leaves_a_key_that_was_listed_again_after_its_comparison(master, tmp_path):
    client = master.redis()

    def list_again(_):
        client.delete(KEYS[0])
        client.hset(KEYS[0], "lot", 5)

    with intercepted(master, list_again, b"MOVE") as address:
        file = saved(tmp_path, table(KEYS[2:], "lot,close"))
        done = kestrel("load", file, "--replace", "--take-over", "--server", address)
    assert listed(client) == {KEYS[0], *KEYS[2:]} and KEYS[0] in done.stderr


def test_a_load_whose_comparison_was_outdated_holds_its_turns_for_the_next(master, tmp_path):
    held = []

    def note_turns(_):
        counts = master.redis().execute_command("KESTREL.LEDGER", "TURNS")
        held.append(any(int(count) % 2 for count in counts))
        if len(held) == 1:
            (tmp_path / "rival.csv").write_text(table(KEYS[:5], value=3))
            load(master, tmp_path / "rival.csv")

    with intercepted(master, note_turns) as address:
        kestrel("load", saved(tmp_path, table(KEYS[:50]) + f"{KEYS[50]},2\n"), "--server", address)
    assert not held[0] and held[-1] and master.redis().hget(KEYS[0], "lot") == "1"


def test_a_bare_total_that_counts_more_records_stops_a_roll(master, tmp_path):
    roll(master, tmp_path, table(KEYS[:-5], value=0, end="Total: 100\n"))
    assert listed(master.redis()) == set(KEYS)


def test_a_count_in_unknown_words_stops_a_roll_although_the_trailer_is_the_usual(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=saved(tmp_path, table(KEYS, value=0, end="Zeilen: 100\n")))
    assert "line 97" in roll(feed, tmp_path, table(KEYS[:-5], value=0, end="Zeilen: 100\n")).stderr
    assert listed(feed.redis()) == set(KEYS)
    roll(feed, tmp_path, table(KEYS[:-5], value=0, end="Zeilen: 95\n"))
    assert listed(feed.redis()) == set(KEYS[:-5])


def test_a_new_sentence_among_the_records_stops_a_roll(master, tmp_path):
    def with_remark(keys):
        return table(keys).replace(KEYS[50], "Die dritte Seite wurde nicht geladen\n" + KEYS[50])

    assert "line 51 is not understood" in roll(master, tmp_path, with_remark(KEYS[1:])).stderr
    assert listed(master.redis()) == set(KEYS)
    roll(master, tmp_path, with_remark(KEYS[1:]), "--new-ending")
    roll(master, tmp_path, with_remark(KEYS[2:]))
    assert listed(master.redis()) == set(KEYS[2:])


def in_unit(unit):
    return table(KEYS, "close", 1050).replace("\n", f"\n-,{unit}\n", 1)


def test_a_new_row_of_units_is_not_passed_over(master, tmp_path):
    assert load(master, saved(tmp_path, in_unit("pence")), check=False).returncode == 1
    load(master, saved(tmp_path, in_unit("pence")), "--unit", "close=pence")


def test_a_feed_remembers_the_units_of_its_first_file(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=saved(tmp_path, in_unit("pence")))
    load(feed, saved(tmp_path, in_unit("pence")))
    assert "the feed has 'pence'" in load(feed, saved(tmp_path, in_unit("GBP")), check=False).stderr


@pytest.mark.parametrize(
    "column, word", [("status", "Suspended"), ("Trading Status", "S"), ("flag", "Halted")]
)
def test_a_record_that_was_suspended_can_be_delisted(make_feed, tmp_path, column, word):
    rest = f"symbol,{column}\n" + "".join(f"{key},Active\n" for key in KEYS)
    file = saved(tmp_path, rest + f"EQ:OLD,{word}\n")
    feed = make_feed(schema=json.loads(kestrel("draft", file).stdout), records=file)
    assert roll(feed, tmp_path, rest).returncode == 0 and listed(feed.redis()) == set(KEYS)


def test_a_listed_key_without_values_is_no_title(master, tmp_path):
    master.redis().hset("Bank Nifty", "lot", 15)
    load(master, saved(tmp_path, table(KEYS).replace(KEYS[5], "Bank Nifty,\n" + KEYS[5])))
    assert master.redis().hmget("Bank Nifty", "symbol", "lot") == ["Bank Nifty", None]


def test_an_empty_cell_clears_a_text(make_feed, tmp_path):
    feed = make_feed()
    load(feed, saved(tmp_path, "symbol,name,bid\nK0001,,1.00\n"))
    assert feed.redis().hmget("K0001", "name", "bid") == [None, "1.00"]


@contextlib.contextmanager
def intercepted(feed, on_batch, word=b"HSET"):
    """Gives the address of a proxy. It passes a batch with `word` on unless `on_batch` replies to it."""
    server = feed.servers[0]

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(ConnectionError):
                self.relay()

        def relay(self):
            with socket.create_connection((server.host, server.port)) as upstream:
                threading.Thread(target=self.pass_replies, args=[upstream], daemon=True).start()
                while request := self.request.recv(65536):
                    while b"MULTI" in request and not request.endswith(b"EXEC\r\n"):
                        request += self.request.recv(65536)
                    reply = on_batch(request) if word in request else None
                    if reply is not None:
                        self.request.sendall(reply)
                        break
                    upstream.sendall(request)
                with contextlib.suppress(OSError):
                    upstream.shutdown(socket.SHUT_RDWR)

        def pass_replies(self, upstream):
            with contextlib.suppress(OSError):
                while reply := upstream.recv(65536):
                    self.request.sendall(reply)

    with socketserver.ThreadingTCPServer((server.host, 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"{server.host}:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()


def deliver_late(feed, request):
    with socket.create_connection((feed.servers[0].host, feed.servers[0].port), DEADLINE_S) as late:
        late.sendall(request + b"QUIT\r\n")
        while late.recv(65536):
            pass


def test_a_batch_that_a_load_gave_up_cannot_commit_later(master, tmp_path):
    replies, held = [b"", b"-TRYAGAIN busy\r\n", b"-TRYAGAIN busy\r\n"], []

    def refuse_three_tries(request):
        held.append(request)
        return replies.pop(0) if replies else None

    with intercepted(master, refuse_three_tries) as address:
        done = kestrel("load", saved(tmp_path, table(KEYS, value=2)), "--server", address)
    assert "several batches" in done.stderr
    master.redis().hset(KEYS[7], "lot", 3)
    deliver_late(master, held[0])
    assert master.redis().hget(KEYS[7], "lot") == "3"


def test_an_earlier_try_of_a_load_that_was_refused_cannot_commit_later(master, tmp_path):
    replies, held = [b"", b"-ERR not now\r\n"], []

    def lose_one_try_and_refuse_the_next(request):
        held.append(request)
        return replies.pop(0)

    with intercepted(master, lose_one_try_and_refuse_the_next) as address:
        done = kestrel("load", saved(tmp_path, table(KEYS, value=2)), "--server", address, check=False)
    assert done.returncode == 1 and "not now" in done.stderr
    deliver_late(master, held[0])
    assert master.redis().hget(KEYS[7], "lot") == "1"


def test_two_rolls_at_once_leave_the_records_of_one(master, tmp_path):
    rivals = [tmp_path / "rival.csv"]
    rivals[0].write_text(table(KEYS[:50]) + "".join(f"{key},3\n" for key in [*KEYS[50:], "EQ:RIVAL"]))
    file = saved(tmp_path, table(KEYS[50:]) + "".join(f"{key},2\n" for key in KEYS[:50]))

    def let_the_rival_in(_):
        if rivals:
            load(master, rivals.pop(), "--replace")

    with intercepted(master, let_the_rival_in) as address:
        kestrel("load", file, "--replace", "--server", address)
    assert contents(master.redis(), ["lot"]) == {key: ["2" if key in KEYS[:50] else "1"] for key in KEYS}


def test_a_load_that_spans_a_restore_compares_again(master, tmp_path):
    server, backups = master.servers[0], [tmp_path / "backup"]
    kestrel("backup", "--config", server.config, backups[0])
    master.redis().hset(KEYS[0], "lot", 2)

    def restore(_):
        if not backups:
            return None
        server.stop()
        kestrel("restore", "--config", server.config, backups.pop())
        master.start()
        return b""

    with intercepted(master, restore) as address:
        kestrel("load", saved(tmp_path, table(KEYS, value=2)), "--server", address)
    assert contents(master.redis(), ["lot"]) == {key: ["2"] for key in KEYS}


def test_draft_fails_if_its_output_is_lost(tmp_path):
    with open("/dev/full", "w") as full:
        assert subprocess.run([KESTREL, "draft", saved(tmp_path, table(KEYS))], stdout=full).returncode == 1


def test_a_take_over_after_most_keys_have_expired_deletes_them(master, tmp_path):
    survivors = KEYS[60:] + [f"EQ:NEW{n}" for n in range(60)]
    options = ["--replace", "--take-over", "--max-delete-percent", 90]
    load(master, saved(tmp_path, table(survivors)), *options)
    assert listed(master.redis()) == set(survivors)


def test_a_roll_deletes_the_keys_that_a_plain_load_added_once_it_has_had_them(master, tmp_path):
    added = MANY[100:105]
    load(master, saved(tmp_path, table(added)))
    load(master, saved(tmp_path, table(PAIRS)))
    roll(master, tmp_path, table(KEYS + added + PAIRS[:1]))
    roll(master, tmp_path, table(KEYS[1:] + added[2:]))
    assert listed(master.redis()) == {*KEYS[1:], *added[2:], *PAIRS}


def test_a_roll_takes_no_keys_from_a_series_that_has_been_rolled(master, tmp_path):
    load(master, saved(tmp_path, table(PAIRS)))
    roll(master, tmp_path, table(PAIRS[1:]))
    roll(master, tmp_path, table(KEYS + PAIRS[1:]))
    roll(master, tmp_path, table(KEYS + PAIRS[2:]))
    assert listed(master.redis()) == {*KEYS, *PAIRS[1:]}


def test_additions_that_outnumber_their_series_leave_no_expired_key_behind(master, tmp_path):
    added = [f"EQ:NEW{n}" for n in range(60)]
    load(master, saved(tmp_path, table(added)))
    assert "--take-over" in roll(master, tmp_path, table(KEYS[60:] + added)).stderr
    roll(master, tmp_path, table(KEYS[60:] + added), "--take-over", "--max-delete-percent", 90)
    roll(master, tmp_path, table(KEYS[61:] + added[1:]))
    assert listed(master.redis()) == {*KEYS[61:], *added[1:]}


@pytest.mark.parametrize("named", [False, True])
def test_a_key_is_deleted_only_when_neither_of_its_sources_lists_it(master, tmp_path, named):
    def rolls(source, keys, *options):
        done = roll(master, tmp_path, table(keys), *(["--source", source] if named else []), *options)
        assert done.returncode == 0, done.stderr
        return listed(master.redis())

    others = [f"EQ:B{n}" for n in range(50)]
    moved, back, both = KEYS[:3]
    rolls("a", KEYS, "--take-over")
    rolls("b", others)
    rolls("b", [*others, moved, back, both])
    rolls("a", KEYS)
    assert rolls("b", [*others, moved, both]) == {*KEYS, *others}
    for _ in range(2):
        assert rolls("a", KEYS[3:]) == {*KEYS[3:], *others, moved, both}
    assert rolls("b", [*others, moved]) == {*KEYS[3:], *others, moved}
    assert rolls("b", others) == {*KEYS[3:], *others}


def test_a_key_stays_for_a_source_whose_keys_are_mostly_anothers(master, tmp_path):
    roll(master, tmp_path, table([*KEYS[:20], "EQ:OWN"]), "--source", "small")
    roll(master, tmp_path, table(KEYS[1:]))
    assert master.redis().exists(KEYS[0])


def test_additions_that_outnumber_a_prefix_leave_no_expired_key_behind(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=saved(tmp_path, table(KEYS + PAIRS[:4])))
    load(feed, saved(tmp_path, table(PAIRS[4:])))
    for pairs in (PAIRS, PAIRS[1:-1]):
        roll(feed, tmp_path, table(pairs), "--prefix", "FX:")
    assert listed(feed.redis()) == {*KEYS, *PAIRS[1:-1]}


def test_a_new_ending_under_one_prefix_does_not_split_the_series(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=saved(tmp_path, table(KEYS + PAIRS)))
    roll(feed, tmp_path, "Official list\n" + table(KEYS + PAIRS), "--prefix", "EQ:", "--new-ending")
    roll(feed, tmp_path, "Official list\n" + table(KEYS + PAIRS[2:]))
    assert listed(feed.redis()) == {*KEYS, *PAIRS[2:]}


def test_a_named_source_may_start_with_an_addition(master, tmp_path):
    load(master, saved(tmp_path, "New listings\n" + table(PAIRS[:2])), "--source", "fx")
    for pairs in (PAIRS, PAIRS[1:]):
        done = roll(master, tmp_path, "Daily fixings\n" + table(pairs, value=2), "--source", "fx")
        assert done.returncode == 0, done.stderr
    assert listed(master.redis()) == {*KEYS, *PAIRS[1:]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mark is a range of keys, cut to 8 bytes")
def test_an_unfinished_load_marks_no_key_that_it_leaves_alone(master, tmp_path):
    master.redis().execute_command("KESTREL.LOAD", "BEGIN", "name", "source", "EQ:00000A", "EQ:00000B")
    options = ["--config", master.terminal_config, "--state", tmp_path / "state", "--json"]
    assert not json.loads(kestrel("read", "EQ:00000Z", *options).stdout)["unfinished_load"]
