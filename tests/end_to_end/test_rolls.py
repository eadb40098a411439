"""Loads that meet other loads, other publishers and failing servers. What a roll decides has unit tests."""

import contextlib
import json
import signal
import socket
import socketserver
import subprocess
import threading

import pytest
import redis

from harness import DEADLINE_S, KESTREL, kestrel, wait_until
from publisher_rig import publisher
from rig.programs import running
from test_importing import contents, load, saved
from test_unfinished_loads import abandon, start_slowly, unfinished
from test_known_faults import known_fault

SCHEMA = {
    "key": "symbol",
    "fields": [{"name": "symbol", "type": "text"}] + [{"name": n, "type": "int"} for n in ("bid", "close")],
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


def table(keys, columns="bid", value=1, end=""):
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


def marks(client):
    """Whether each key is marked as dropped."""
    return {key: mark is not None for key, (mark,) in contents(client, ["dropped_on"]).items()}


def declare(feed, file, name, *options, adopt=(), access=()):
    """Drafts a source from the file, and applies it."""
    access = ["--config", feed.servers[0].config, *access]
    text = kestrel("source", "draft", file, "--name", name, *options, *access).stdout
    kestrel("source", "apply", "-", *(f"--adopt={series}" for series in adopt), *access, input=text)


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


def test_a_refused_load_claims_no_key(shared, tmp_path):
    client = login(shared, "files")
    assert "NOPERM" in roll(shared, tmp_path, table([*KEYS, "LATER"]), "--publisher", "eq").stderr
    assert roll(shared, tmp_path, table([*KEYS, "EQ:X"]), "--publisher", "quotes").returncode == 1
    client.hset("EQ:X", "bid", 1)
    assert roll(shared, tmp_path, table(KEYS), "--publisher", "files").returncode == 0
    assert not marks(client)["EQ:X"]


def ledger(client):
    ask = client.connection_pool.get_connection("KESTREL.LEDGER")
    return [
        ask.send_command("KESTREL.LEDGER", "PIECE", n) or ask.read_response(disable_decoding=True)
        for n in range(16)
    ]


def test_the_ledger_takes_only_listed_keys_that_the_publisher_may_delete(shared):
    client = login(shared, "files")
    before = ledger(client)
    client.execute_command("KESTREL.LOAD", "LIST", "main", *(f"NEVER{n}" for n in range(1000)))
    login(shared, "quotes").execute_command("KESTREL.LOAD", "DROP", "main", *KEYS)
    brief = client.pipeline().hset("BRIEF", "bid", 1).execute_command("KESTREL.LOAD", "LIST", "main", "BRIEF")
    brief.delete("BRIEF").execute()
    assert ledger(client) == before
    client.execute_command("KESTREL.LOAD", "DROP", "main", KEYS[0])
    assert ledger(client) != before


def test_a_mark_in_an_open_batch_is_judged_by_the_new_rights(shared):
    open_batch = login(shared, "fx").connection_pool.get_connection("MULTI")
    for words in (["MULTI"], ["KESTREL.LOAD", "BEGIN", "name", "source", PAIRS[0], PAIRS[-1]]):
        open_batch.send_command(*words)
        open_batch.read_response()
    publisher(shared, "set", "fx", "--key-prefixes", "GONE:")

    def is_refused():
        with contextlib.suppress(redis.ResponseError):
            return login(shared, "fx").hset(PAIRS[0], "bid", 1) is None
        return True

    wait_until(is_refused, "the new rights")
    open_batch.send_command("EXEC")
    with pytest.raises(redis.ResponseError):
        open_batch.read_response()
    assert unfinished(shared) == []


def test_a_roll_of_another_source_leaves_an_abandoned_roll_unfinished(shared, tmp_path):
    more = [f"EQ:N{n:04}" for n in range(90)]
    declare(shared, saved(tmp_path, table(PAIRS, "close")), "closes", access=["--publisher", "files"])
    abandon(shared, saved(tmp_path, table(KEYS + more, value=2)), "--replace", "--publisher", "files")
    names = unfinished(shared)
    assert roll(shared, tmp_path, table(PAIRS, "close"), "--publisher", "files").returncode == 0
    assert unfinished(shared) == names
    assert (
        roll(
            shared, tmp_path, table(KEYS[1:], value=3), "--publisher", "files", "--max-delete-percent", 100
        ).returncode
        == 0
    )
    assert unfinished(shared) == []


def test_an_interrupted_retirement_is_ended_under_the_sources_new_name(make_feed):
    feed = make_feed(rate=500_000)
    config = ["--config", feed.servers[0].config]
    with running(KESTREL, "source", "retire", "main", "--air-percent", "0.1", *config):
        wait_until(lambda: unfinished(feed), "the first part")
    kestrel("source", "rename", "main", "old", *config)
    assert unfinished(feed)
    kestrel("source", "retire", "old", *config)
    assert unfinished(feed) == []


def test_a_load_amid_a_rolls_parts_leaves_one_files_values(master, tmp_path):
    with paused_roll(master, tmp_path, table(MANY, value=2)):
        load(master, saved(tmp_path, table(MANY, value=3)))
    assert len({master.redis().hget(key, "bid") for key in MANY}) == 1


def test_a_roll_that_stood_still_undoes_no_later_correction(master, tmp_path):
    with paused_roll(master, tmp_path, table(MANY, value=2)) as process:
        load(master, saved(tmp_path, table(KEYS[-3:], "close,bid", 3)))
    assert process.returncode == 1 and unfinished(master)
    assert [master.redis().hget(key, "bid") for key in KEYS[-3:]] == ["3"] * 3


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
    assert marks(master.redis())[MANY[0]] == bool(options)
    expected = {key: ["2"] for key in MANY} | {key: ["3"] for key in keys}
    assert contents(master.redis(), ["bid"]) == expected


def test_a_load_of_other_columns_or_another_namespace_does_not_wait(master, tmp_path):
    declare(master, saved(tmp_path, table(PAIRS, "close,bid")), "pairs")
    with paused_roll(master, tmp_path, table(MANY, value=2)) as process:
        for text in (table(KEYS, "close"), table(PAIRS, "close,bid")):
            assert "Waiting" not in load(master, saved(tmp_path, text)).stderr
    assert process.returncode == 0


@pytest.mark.parametrize("in_one_batch", [False, True])
@pytest.mark.parametrize("delisting", [["DEL", KEYS[0]], ["HDEL", KEYS[0], "bid"]], ids=["DEL", "HDEL"])
def test_a_roll_in_parts_keeps_a_key_that_was_listed_again_meanwhile(
    master, tmp_path, delisting, in_one_batch
):
    client = master.redis()
    with paused_roll(master, tmp_path, table(MANY[2:], value=2)) as process:
        client.pipeline(transaction=in_one_batch).execute_command(*delisting).hset(
            KEYS[0], "bid", 5
        ).execute()
    assert process.returncode == 0 and client.hget(KEYS[0], "bid") == "5"
    assert [key for key, marked in marks(client).items() if marked] == [KEYS[1]]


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
    assert not held[0] and held[-1] and master.redis().hget(KEYS[0], "bid") == "1"


def in_unit(unit):
    return table(KEYS, "close", 1050).replace("\n", f"\n-,{unit}\n", 1)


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
    master.redis().hset(KEYS[7], "bid", 3)
    deliver_late(master, held[0])
    assert master.redis().hget(KEYS[7], "bid") == "3"


def test_an_earlier_try_of_a_load_that_was_refused_cannot_commit_later(master, tmp_path):
    replies, held = [b"", b"-ERR not now\r\n"], []

    def lose_one_try_and_refuse_the_next(request):
        held.append(request)
        return replies.pop(0)

    with intercepted(master, lose_one_try_and_refuse_the_next) as address:
        done = kestrel("load", saved(tmp_path, table(KEYS, value=2)), "--server", address, check=False)
    assert done.returncode == 1 and "not now" in done.stderr
    deliver_late(master, held[0])
    assert master.redis().hget(KEYS[7], "bid") == "1"


def test_two_rolls_at_once_leave_the_records_of_one(master, tmp_path):
    rivals = [tmp_path / "rival.csv"]
    rivals[0].write_text(table(KEYS[:50]) + "".join(f"{key},3\n" for key in [*KEYS[50:], "EQ:RIVAL"]))
    file = saved(tmp_path, table(KEYS[50:]) + "".join(f"{key},2\n" for key in KEYS[:50]))

    def let_the_rival_in(_):
        if rivals:
            load(master, rivals.pop(), "--replace")

    with intercepted(master, let_the_rival_in) as address:
        kestrel("load", file, "--replace", "--server", address)
    assert marks(master.redis()) == dict.fromkeys(KEYS, False) | {"EQ:RIVAL": True}
    expected = {key: ["2" if key in KEYS[:50] else "1"] for key in KEYS}
    assert contents(master.redis(), ["bid"]) == expected | {"EQ:RIVAL": ["3"]}


def test_a_load_that_spans_a_restore_compares_again(master, tmp_path):
    server, backups = master.servers[0], [tmp_path / "backup"]
    kestrel("backup", "--config", server.config, backups[0])
    load(master, saved(tmp_path, table(KEYS[:1], value=2)))

    def restore(_):
        if not backups:
            return None
        server.stop()
        kestrel("restore", "--config", server.config, backups.pop())
        master.start()
        return b""

    with intercepted(master, restore) as address:
        kestrel("load", saved(tmp_path, table(KEYS, value=2)), "--server", address)
    assert contents(master.redis(), ["bid"]) == {key: ["2"] for key in KEYS}


def test_draft_fails_if_its_output_is_lost(tmp_path):
    with open("/dev/full", "w") as full:
        assert subprocess.run([KESTREL, "draft", saved(tmp_path, table(KEYS))], stdout=full).returncode == 1


@known_fault("a mark is a range of keys, cut to 8 bytes")
def test_an_unfinished_load_marks_no_key_that_it_leaves_alone(master, tmp_path):
    master.redis().execute_command("KESTREL.LOAD", "BEGIN", "name", "source", "EQ:00000A", "EQ:00000B")
    options = ["--config", master.terminal_config, "--state", tmp_path / "state", "--json"]
    if json.loads(kestrel("read", "EQ:00000Z", *options).stdout)["unfinished_load"]:
        pytest.fail("a key outside the load is warned of it")
