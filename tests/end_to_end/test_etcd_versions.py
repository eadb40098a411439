"""etcd 3.4 and 3.5, and the step from one to the other.

Debian 12 has only 3.4, so a script stands in for the rest: it gives another version, and takes that version's
options. Set KESTREL_ETCD_3_5 to the real program to try that instead.
"""

import os
import shutil

import pytest

from harness import wait_until
from server_rig import Publisher, members

STAND_IN = """#!/bin/bash
[[ $1 == --version ]] && {{ echo "etcd Version: {version}"; exit; }}
[[ $* == *--experimental-backend-bbolt* ]] && {{ echo "flag provided but not defined"; exit 2; }}
exec {etcd} "${{@/--backend-bbolt/--experimental-backend-bbolt}}"
"""


def install(folder, version):
    folder.mkdir(exist_ok=True)
    if version.startswith("3.5.") and "KESTREL_ETCD_3_5" in os.environ:
        (folder / "etcd").symlink_to(os.environ["KESTREL_ETCD_3_5"])
        return
    (folder / "etcd").write_text(STAND_IN.format(version=version, etcd=shutil.which("etcd")))
    (folder / "etcd").chmod(0o755)


def start(server):
    server.start("env", f"PATH={server.bundle / 'bin'}:{os.environ['PATH']}")


def test_etcd_is_upgraded_under_a_running_feed(make_feed):
    feed = make_feed(servers=3, start=False)
    for server in feed.servers:
        start(server)
    first, second, last = feed.start().servers
    lineage, publisher = first.status()["lineage"], Publisher(feed.servers)
    for server in (first, second):
        install(server.bundle / "bin", "3.5.16")
        server.stop()
        start(server)
        feed.wait_until_healthy()
        publisher.advance()
    assert [each["etcd"] for each in members(first)["members"]] == ["3.5", "3.5", "3.4"]

    last.stop()
    start(last)
    wait_until(lambda: "upgrade it here too" in members(first)["members"][2]["state"], "the cause")
    publisher.advance()
    install(last.bundle / "bin", "3.5.16")
    wait_until(
        lambda: [each["etcd"] for each in members(first)["members"]] == ["3.5"] * 3,
        "the new etcd to be taken up",
    )

    feed.kill()
    for server in feed.servers:
        start(server)
    feed.wait_until_healthy()
    publisher.advance()
    publisher.check(last)
    assert last.status()["lineage"] > lineage


@pytest.mark.parametrize("version", ["3.3.27", "3.4.20", "3.6.0", "3.40.1", "4.4.0"])
def test_an_unknown_version_is_refused_at_start(make_feed, version):
    (server,) = make_feed(start=False).servers
    install(server.bundle / "bin", version)
    start(server)
    assert server.process.wait(60) == 1
    assert all(words in server.log.read_text() for words in (version, "bin/etcd", "3.4 and 3.5"))
