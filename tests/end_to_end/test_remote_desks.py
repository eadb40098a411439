"""Desks on other machines call a daemon over TLS, each with its token."""

import base64
import contextlib
import csv
import ctypes
import http.client
import json
import multiprocessing
import re
import ssl
import time

import pytest

from harness import DEADLINE_S, SCHEMA, kestrel, wait_until
from rig import programs
from rig.network import CLONE_NEWNET
from terminal_daemon import Daemon, next_update, until_deadline
from test_cut_link import Machine, ip
from test_terminal_http import open_web_socket

HOST, PORT = "192.0.2.254", 7843
PAGE = "https://vendor.example"
KEYS = [f"K{number:04}" for number in range(1, 501)]


class Site:
    """A daemon that listens on a bridge, and on loopback too."""

    def __init__(self, feed, folder):
        self.feed, self.tokens = feed, folder / "tokens.toml"
        self.certificate, key = folder / "desk.pem", folder / "desk.key"
        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=desk".split()
        programs.run(
            "openssl",
            *request,
            "-addext",
            f"subjectAltName=IP:{HOST}",
            "-out",
            self.certificate,
            "-keyout",
            key,
        )
        self.context = ssl.create_default_context(cafile=self.certificate)
        self.secret = self.token("add", "everything")
        self.local = Daemon(feed, folder / "state")
        self.local.options[-2] = "--local-listen"
        self.tls = ["--tls-certificate", self.certificate, "--tls-key", key]
        self.local.options += [
            "--listen",
            f"{HOST}:{PORT}",
            *self.tls,
            "--tokens",
            self.tokens,
            "--allow-origin",
            PAGE,
        ]

    def token(self, *words):
        return kestrel("token", *words, "--tokens", self.tokens).stdout.strip()

    def add_token(self, *words):
        secret = self.token("add", *words)
        wait_until(lambda: self.call("/v1/status", secret=secret)[0] == 200, "the new token")
        return secret

    def open(self, path, body=None, secret=None, method=None, **headers):
        connection = http.client.HTTPSConnection(HOST, PORT, timeout=DEADLINE_S, context=self.context)
        if secret != "":
            headers["Authorization"] = f"Bearer {secret or self.secret}"
        connection.request(method or ("POST" if body else "GET"), path, body, headers)
        with connection.sock:
            return connection.getresponse()

    def call(self, *arguments, **options):
        with self.open(*arguments, **options) as response:
            return response.status, json.load(response)


@pytest.fixture(scope="module")
def site(make_module_feed, tmp_path_factory):
    ip(f"link add switch up type bridge; address add {HOST}/24 dev switch")
    channels = [{"name": "shares"}, {"name": "dear", "prefixes": ["K09"]}]
    made = Site(make_module_feed(schema=SCHEMA | {"channels": channels}), tmp_path_factory.mktemp("site"))
    with made.local:
        yield made
    ip("link delete switch")


def set_volumes(feed, volume):
    batch = feed.redis().pipeline()
    for key in KEYS:
        batch.hset(key, "volume", volume)
    batch.execute()


def follow(site, machine, secret, seen, pace, is_removed):
    """Watches from the other machine until the volume is -1. `seen` holds the last version and volume."""
    with open(machine.wrapper[1].removeprefix("--net=")) as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
    asked, request = time.monotonic_ns(), json.dumps({"keys": KEYS, "fields": ["volume"]})
    with site.open(f"/v1/watch?{pace}", request, secret) as lines:
        for line in filter(bytes.strip, until_deadline(lines)):
            if (update := json.loads(line))["state"] != "live":
                continue
            assert 0 < int(update["elapsed_ns"]) <= time.monotonic_ns() - asked
            assert update["age_ms"] < update["max_age_ms"] and len(update["records"]) == len(KEYS)
            (volume,) = {int(record["values"]["volume"]) for record in update["records"]}
            assert [update["version"], volume] >= seen[:]
            seen[:] = update["version"], volume
            if volume == -1:
                break
    assert update["state"] == ("refused" if is_removed else "live")
    assert not is_removed or "token has been removed" in update["reason"]


@pytest.mark.real_time
def test_forty_clients_on_another_machine_watch_and_a_removed_tokens_stream_ends(site):
    secrets = [site.token("add", f"desk{number}") for number in range(39)] + [site.add_token("leaver")]
    # Each is a process, since one Python process cannot keep up with forty whole streams.
    fork = multiprocessing.get_context("fork")
    seen = [fork.Array("q", 2) for _ in secrets]
    # Half get every version's changes. Each batch changes every key, so their lines are whole too.
    paces = ["interval_ms=200", "changes=1"] * 20
    set_volumes(site.feed, 0)
    with contextlib.closing(Machine("192.0.2.1")) as machine, contextlib.ExitStack() as stack:
        desks = []
        for secret, own, pace in zip(secrets, seen, paces):
            desks.append(
                fork.Process(target=follow, args=(site, machine, secret, own, pace, secret == secrets[-1]))
            )
            desks[-1].start()
            stack.callback(desks[-1].join)
            stack.callback(desks[-1].kill)
        for volume in range(1, 16):
            set_volumes(site.feed, volume)
            wait_until(lambda: all(not desk.is_alive() or own[1] == volume for desk, own in zip(desks, seen)))
            if volume == 4:
                site.token("remove", "leaver")
                desks[-1].join(DEADLINE_S)
        changed = seen[0][0]
        wait_until(lambda: not desks[0].is_alive() or seen[0][0] > changed, "a version that changes nothing")
        set_volumes(site.feed, -1)
        wait_until(lambda: not any(desk.is_alive() for desk in desks), "the last lines")
        assert [desk.exitcode for desk in desks] == [0] * 40
    assert [own[1] for own in seen] == [-1] * 39 + [4]
    assert site.call("/v1/read?key=K0001", secret=secrets[-1])[0] == 401


def test_every_call_needs_a_token_which_may_come_in_three_ways(site):
    for path in ("/", "/metrics", "/v1/status", "/v1/read?key=K0001", "/v1/read?key=K0001&token="):
        assert site.call(path, secret="")[0] == site.call(path, secret="wrong")[0] == 401
    login = "Basic " + base64.b64encode(f"anyone:{site.secret}".encode()).decode()
    assert site.call("/v1/read?key=K0001", secret="", Authorization=login)[0] == 200
    assert site.call(f"/v1/read?key=K0001&token={site.secret}", secret="")[0] == 200
    assert site.local.call("/v1/read?key=K0001")[0] == 200
    assert "1.25" in kestrel("read", "K0001", *site.local.options[:4]).stdout
    assert site.secret not in site.tokens.read_text()
    assert "also called" in kestrel("token", "add", "everything", "--tokens", site.tokens, check=False).stderr


def test_a_token_that_is_removed_through_a_link_to_the_file_ends_too(site, tmp_path):
    secret, link = site.add_token("linked"), tmp_path / "link.toml"
    link.symlink_to(site.tokens)
    kestrel("token", "remove", "linked", "--tokens", link)
    wait_until(lambda: site.call("/v1/status", secret=secret)[0] == 401, "the token's end")


def test_a_change_of_tokens_keeps_who_may_read_their_file(tmp_path):
    kestrel("token", "add", "desk", "--tokens", file := tmp_path / "tokens.toml")
    file.chmod(0o660)
    kestrel("token", "remove", "desk", "--tokens", file)
    assert file.stat().st_mode & 0o777 == 0o660


def test_a_removed_tokens_name_passes_only_to_the_same_holder(tmp_path):
    tokens = "--tokens", tmp_path / "tokens.toml"
    for action, name in ("add", "desk7"), ("remove", "desk7"), ("add", "desk"):
        kestrel("token", action, name, *tokens)
    assert "--same-holder" in kestrel("token", "add", "desk7", *tokens, check=False).stderr
    kestrel("token", "add", "desk7", "--same-holder", *tokens)


def test_a_restore_from_before_a_split_gives_a_token_nothing_that_it_was_kept_from(make_feed, tmp_path):
    feed, tokens = make_feed(), ("--tokens", tmp_path / "tokens.toml")
    config = feed.servers[0].config
    kestrel("backup", tmp_path / "backup", "--config", config)
    kestrel("add-channel", "late", "K09", "--config", config)
    secret = kestrel("token", "add", "desk", "--channels", "rest", *tokens).stdout.strip()
    daemon = Daemon(feed, tmp_path / "state")
    daemon.options += tokens
    refused = [{"key": "K0901", "status": "not_entitled"}]

    def read():
        return daemon.call(f"/v1/read?key=K0901&token={secret}")

    with daemon:
        assert read()[1]["records"] == refused
        wait_until(lambda: list((tmp_path / "state").glob("*.channels")), "the note of the channels")
    feed.servers[0].stop()
    feed.restore(tmp_path / "backup")
    feed.start()
    with daemon:
        status, answer = read()
        assert status == 403 and "no longer has the channel late" in answer["reason"]
        kestrel("add-channel", "late", "K09", "--config", config)
        wait_until(lambda: read()[1].get("records") == refused, "the channel's return")


def test_it_listens_off_loopback_only_with_both_tls_and_tokens(site):
    tokens, open_address = ["--tokens", site.tokens], f"{HOST}:{PORT + 1}"
    for options in (
        ["--listen", open_address, *site.tls],
        ["--listen", open_address, *tokens],
        ["--local-listen", open_address, *tokens],
    ):
        done = kestrel("terminal", "--config", site.feed.terminal_config, *options, check=False)
        assert done.returncode == 1 and "not a loopback" in done.stderr


def test_a_token_reads_only_its_channels_and_its_use_is_counted(site):
    secret = site.add_token("cheap", "--channels", "shares")
    records = site.call("/v1/read?key=K0001&key=K0900&key=K09X&field=bid", secret=secret)[1]["records"]
    assert [record.get("status") or record["values"] for record in records] == [
        {"bid": "1.00"},
        "not_entitled",
        "not_entitled",
    ]
    for path in ("read?", "read?all=1&", "watch?"):
        with site.open(f"/v1/{path}prefix=K&start=K0899&field=bid", secret=secret) as lines:
            answer = next_update(lines, lambda update: update["state"] == "live")
        assert [record["key"] for record in answer["records"]] == ["K0899", "K1000"]
        assert answer["left_out"] == [
            {"channel": "dear", "start": "K09", "end": "K0:", "status": "not_entitled"}
        ]
        if path == "read?":
            with site.open("/metrics", secret=secret) as metrics:
                counts = re.findall(r'token_(\w+)_total{token="(.*)"} (\d+)', metrics.read().decode())
            assert counts == [
                ("requests", "cheap", "4"),
                ("answers", "cheap", "2"),
                ("records", "cheap", "3"),
            ]
    holdings = "symbol,quantity\nK0002,1\nK0900,1\nk0901,1\n"
    valuation = site.call("/v1/value?review=1", holdings, secret)[1]
    assert valuation["partial"] and valuation["totals"][0]["value"] == "2.25"
    assert not re.search(r"90[01]\.25|Company 90", json.dumps(valuation | {"age_ms": 0, "max_age_ms": 0}))
    assert site.call("/v1/read?key=K0900&field=bid")[1]["records"][0]["values"] == {"bid": "900.00"}


def test_only_an_allowed_sites_page_may_call(site):
    with site.open("/v1/read", secret="", method="OPTIONS", Origin=PAGE) as asked:
        assert asked.status == 200 and "Authorization" in asked.headers["Access-Control-Allow-Headers"]
    for origin, status, allowed in (
        (PAGE, 200, PAGE),
        (PAGE + ".other", 403, None),
        (f"https://{HOST}:{PORT}", 200, None),
    ):
        with site.open("/v1/watch?key=K0001", Origin=origin) as response:
            assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (status, allowed)


def test_a_snapshot_gives_its_own_token_many_answers_of_one_version(site):
    held = "snapshot=" + site.call("/v1/snapshot", method="POST")[1]["snapshot"]
    first = site.call(f"/v1/read?key=K0001&{held}")[1]
    site.feed.redis().hset("K0700", "last", "1")
    wait_until(lambda: site.call("/v1/read?key=K0700")[1]["records"][0]["values"]["last"] == "1.00")
    later = site.call(f"/v1/read?key=K0700&{held}")[1]
    assert (later["version"], later["records"][0]["values"]["last"]) == (first["version"], "700.25")
    valuation = site.call(f"/v1/value?{held}", "symbol,quantity\nK0700,2\n")[1]
    assert (valuation["version"], valuation["totals"][0]["value"]) == (first["version"], "1400.50")
    assert site.call(f"/v1/read?key=K0001&{held}", secret=site.add_token("other"))[0] == 409
    assert site.call(f"/v1/watch?key=K0001&{held}")[0] == 400
    assert site.call(f"/v1/snapshot?{held}", method="DELETE")[0] == 200
    assert site.call(f"/v1/read?key=K0001&{held}")[0] == 409


def test_a_sheet_gets_one_table_or_an_error(site):
    def table(*arguments):
        with site.open(*arguments) as response:
            assert response.headers["Content-Type"].startswith("text/csv")
            return list(csv.DictReader(response.read().decode("utf-8-sig").splitlines()))

    site.feed.redis().hset("=USD", mapping={"bid": "-1.5", "name": "00700"})
    path = "/v1/read?format=csv&key==USD&key=nothing&field=bid&field=name"
    wait_until(lambda: table(path)[0]["key_status"] == "present")
    listed, absent = table(path)
    assert (listed["key"], listed["bid"], listed["name"]) == ('="=USD"', "-1.50", '="00700"')
    assert (absent["key_status"], absent["feed_version"]) == ("absent", listed["feed_version"])
    total = table("/v1/value?format=csv", "symbol,quantity\nK0002,4\nnothing,1\n")[0]
    assert (total["line"], total["value"]) == ("PARTIAL total", "9.00")
    assert site.call(f"{path}&timeout_ms=0&at_ns={2**62}")[0] == 503
    assert site.call(path.replace("read", "watch"))[0] == 400


def test_a_web_socket_works_over_tls(site):
    connection = http.client.HTTPSConnection(HOST, PORT, timeout=DEADLINE_S, context=site.context)
    with open_web_socket(connection, f"/v1/value?token={site.secret}") as opened:
        for message in (b"text/csv", b"symbol,quantity\nK0002,4\n"):
            opened.sendall(bytes([0x81, 0x80 | len(message), 0, 0, 0, 0]) + message)
        assert b'{"state":"live"' in opened.makefile("rb").read(100)
