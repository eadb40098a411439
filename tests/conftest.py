"""Fixtures for end-to-end tests. Every test runs in a network namespace that has only loopback."""

import contextlib
import ctypes
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import BUILD, RECORDS, SCHEMA, SHARED_DATA, Feed, kestrel

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000

sys.path.append(str(BUILD / "python"))
os.environ["PATH"] += ":/usr/sbin:/sbin"
_feed_numbers = itertools.count()


def _unshare(flags):
    if ctypes.CDLL(None, use_errno=True).unshare(flags) != 0:
        raise OSError(ctypes.get_errno(), "the tests need a network namespace of their own")


def pytest_configure():
    # A shell's background job ignores Ctrl-C, and would hand that on to the programs under test.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    _become_root()


def _become_root():
    """A user who is not root becomes root of a user namespace, which may make network namespaces."""
    user, group = os.geteuid(), os.getegid()
    if user != 0:
        _unshare(CLONE_NEWUSER)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")


@pytest.fixture(scope="session", autouse=True)
def network_namespace():
    """Moves this thread, and all that it starts, so that no test can reach the machine's network."""
    _unshare(CLONE_NEWNET)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture(autouse=True)
def private_state_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


@pytest.fixture
def shared_data():
    if not SHARED_DATA.is_dir():
        pytest.skip("the sample market files are not beside the checkout")
    return SHARED_DATA


def _as_file(source, path):
    if isinstance(source, Path):
        return source
    path.write_text(source if isinstance(source, str) else json.dumps(source))
    return path


@contextlib.contextmanager
def _feed_maker(tmp_path_factory):
    feeds = []

    def make(*options, servers=1, schema=SCHEMA, records=RECORDS, rate=2_000_000, start=True):
        """`options` go to `kestrel create`. `schema` and `records` are paths or contents."""
        place = tmp_path_factory.mktemp("feed")
        number = next(_feed_numbers)
        arguments = ["--schema", _as_file(schema, place / "schema.json")]
        if records is not None:
            arguments += ["--records", _as_file(records, place / "records.csv")]
        if "--config" not in options:
            arguments += ["--servers", servers, "--rate", rate, "--port", 10_000 + 50 * number]
            arguments += ["--group", f"239.255.77.1:{7700 + number}"]
        kestrel("create", place / "feed", *arguments, *options)
        feeds.append(Feed(place / "feed"))
        return feeds[-1].start() if start else feeds[-1]

    try:
        yield make
    finally:
        for feed in feeds:
            feed.kill()
            for server in feed.servers:
                shutil.rmtree(server.data, ignore_errors=True)  # etcd takes 128 MB however little it holds.
        for server in (server for feed in feeds for server in feed.servers if server.log.exists()):
            log = server.log.read_text(errors="replace")
            print(f"--- {server.log}\n{log[-4000:]}")
            assert "Sanitizer" not in log and "runtime error:" not in log


@pytest.fixture
def make_feed(tmp_path_factory):
    """Creates and starts feeds that end with the test."""
    with _feed_maker(tmp_path_factory) as make:
        yield make


@pytest.fixture(scope="module")
def make_module_feed(tmp_path_factory):
    """The same, for feeds that a file's tests share."""
    with _feed_maker(tmp_path_factory) as make:
        yield make


@pytest.fixture(scope="module")
def feed(make_module_feed):
    """One running server with the records K0001 to K1000, shared by a file's tests."""
    return make_module_feed()
