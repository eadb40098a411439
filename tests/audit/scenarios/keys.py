"""Signing keys that reach only some servers, and a restore from before they changed."""
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

from audit.feed import Feed
from audit.servers import Servers, holds_within


def rotate(feed: Feed) -> Path:
    key = feed.plan.scratch / f"{time.time()}.key"
    command: list[str | Path] = [feed.plan.kestrel, "rotate-key", "--root", feed.root_key, "--out", key]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return key


def install(site: Servers, key: Path, *servers: int, reload: bool = False) -> None:
    for server in servers:
        shutil.copy(key, site.bundle(server) / "signing.key")
        if reload:
            site.reload(server)


def give_one_server_a_key(feed: Feed, key: Path, holder: int) -> None:
    site = feed.site
    install(site, key, holder)
    for victims in ([holder], site.all):
        site.restart(*victims)
        site.await_health("a start with a later key")
        site.command("handover", "--to", f"s{holder + 1}")  # It may be refused.
        feed.await_answers("one server got a later key")
        site.restart(holder)
        feed.faults.inflict("kill")


def leave_one_server_behind(feed: Feed, key: Path, holders: list[int], laggard: int) -> None:
    site = feed.site
    site.kill(laggard)
    install(site, key, *holders)
    site.restart(*holders)
    site.start(laggard)
    site.await_air(*holders)
    site.command("handover", "--to", f"s{holders[0] + 1}")
    feed.expect("a majority's key is used", holds_within(20, lambda: serial_on_air(site) == serial_of(key)))
    for victims in ([laggard], [holders[0]], [holders[1]], site.all):
        site.kill(*victims)
        if victims == [laggard]:
            shutil.rmtree(site.data(laggard))  # It forgets that its key is retired.
        time.sleep(2)
        site.start(*victims)
        site.await_air(*holders)
        feed.await_answers(f"{victims} restarted beside a retired key")
        feed.expect("healthy with a retired key", site.is_healthy(), False)
    install(site, key, laggard, reload=True)
    site.await_health("the last server got the key")


def serial_of(key: Path) -> int:
    return int(tomllib.loads(key.read_text())["serial"])


def serial_on_air(site: Servers) -> int:
    return int(site.status(site.broadcaster()).get("air", {}).get("key_serial", 0))


def change_keys(feed: Feed) -> None:
    site, backup = feed.site, feed.backup()
    first, second, laggard = feed.dice.sample(site.all, 3)
    give_one_server_a_key(feed, key := rotate(feed), first)
    leave_one_server_behind(feed, key, [first, second], laggard)

    install(site, rotate(feed), first, reload=True)  # No other server ever gets this one.
    feed.faults.inflict()
    install(site, key := rotate(feed), *site.all, reload=True)
    feed.faults.inflict("kill all")
    feed.expect("the last key is used", holds_within(20, lambda: serial_on_air(site) == serial_of(key)))
    feed.await_answers("two more changes of key")

    feed.shut_down()
    site.unpack_offline_bundles()
    options = "--root", feed.root_key, "--publishers", "audit", "--confirm-off=s2,s3", "--clear-air"
    refusal = site.command("restore", backup.path, *options)
    feed.expect("a restore with a retired key fails", refusal.returncode != 0)
    install(site, key, 0, 1)
    feed.restore(site, backup)
    feed.begin_branch(site, backup, 0, 1)
    feed.await_answers("a restore from before the changes")
    site.restart(site.broadcaster())
    site.await_air(0, 1)
    feed.await_answers("a restart after the restore")
    install(site, key, 2, reload=True)
    site.await_health("the last server got the key")
