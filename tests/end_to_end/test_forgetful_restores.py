"""What a backup gives away, and what a restore or a rebuild forgets."""

import tomllib

import pytest
import redis

from air_decoder import hashed
from harness import kestrel, wait_until
from rig import programs
from rig.programs import Failure
from terminal_daemon import Daemon
from test_new_histories import PLAIN, lists_members, lose, start
from test_revocations import another_bundle, assert_refused, renew
from test_seats import await_reading, install, seats, write_list
from test_server_changes import add, change, place


def back_up(feed, file):
    kestrel("backup", "--config", feed.servers[0].config, file)
    return file


def test_a_certificate_that_was_revoked_after_the_backup_stays_revoked(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3)
    backup = back_up(feed, tmp_path / "backup")
    former = place(feed, "add", "s4", "127.0.4.1")
    change(feed, "remove", "s4")
    wait_until(lambda: not any(lists_members(server, former) for server in feed.servers), "the revocation")
    assert_refused(former, *feed.servers)
    lose(*feed.servers)
    start(*feed.servers)
    assert "certify --renew" in refusal_of(feed, backup, "--clear-air")
    feed.kill()
    renew(feed, tmp_path / "new")
    feed.restore(backup, "--confirm-certificates")
    assert_refused(former, *feed.start().servers)

    # Disks that know the revocations need no word on them.
    restore_unvouched(feed, backup, "--clear-air")
    assert_refused(former, *feed.servers)


def restore_unvouched(feed, backup, *options, check=True):
    """The command as it is typed, with no answer to anything that it asks."""
    return programs.kestrel(
        "restore", "--config", feed.servers[0].config, backup, "--no-login", *options, check=check
    )


def refusal_of(feed, backup, *options):
    done = restore_unvouched(feed, backup, *options, check=False)
    assert done.returncode == 1
    return done.stderr


def test_a_seat_gets_no_key_that_a_split_after_the_backup_took_from_it(make_feed, tmp_path):
    feed, printed = make_feed("--encrypted"), tmp_path / "printed.csv"
    earlier = back_up(feed, tmp_path / "earlier")
    kestrel("add-channel", "options", "K02", "--config", feed.servers[0].config)
    seats(feed, "apply", plain := write_list(tmp_path, {1: "rest", 2: ""}))
    file, later = install(feed, tmp_path, 1), back_up(feed, tmp_path / "later")
    printed.write_text(seats(feed, "list").stdout)
    lose(*feed.servers)
    assert "--confirm-channels" in refusal_of(feed, earlier, "--seats", plain)
    assert "lacks the channels options" in refusal_of(feed, earlier, "--seats", printed, "--confirm-channels")
    restore_unvouched(feed, later, "--seats", printed)
    with Daemon(feed.start(), tmp_path / "after", file) as daemon:
        await_reading(daemon, [100, "not_entitled", 30000])


def refusal_of_a_write(server, key="K0001"):
    try:
        server.redis().hset(key, "volume", 1)
    except redis.ResponseError as error:
        return str(error)
    return ""


@pytest.mark.real_time
def test_a_feed_takes_no_write_once_a_server_that_its_restore_overlooked_answers(make_feed, tmp_path):
    feed = make_feed(servers=3)
    restored, backup = list(feed.servers), back_up(feed, tmp_path / "backup")
    add(feed, "s4", "127.0.4.1")
    change(feed, "remove", "s3")
    overlooked = another_bundle(feed, "add", "s4", tmp_path, "--host", "127.0.4.1")  # It never calls s3.
    lose(*feed.servers)
    feed.servers[3] = overlooked
    start(*restored)
    kestrel("restore", "--config", restored[0].config, backup, *PLAIN)
    wait_until(feed.healthy, "the restored feed")
    start(feed.servers[3])
    wait_until(lambda: "later list" in str(restored[0].status().get("problems")), "the problem")
    acknowledged = []

    def refuses(server):
        key = f"LATE{len(acknowledged)}"
        if not (refusal := refusal_of_a_write(server, key)):
            acknowledged.append(key)
        return "later list" in refusal

    wait_until(lambda: all(map(refuses, restored)), "refusals", 10)
    assert all(refusal_of_a_write(server) for server in restored * 4)

    later = back_up(feed, tmp_path / "later")
    kestrel("restore", "--config", feed.servers[3].config, later, "--key-serial", 1, *PLAIN)
    wait_until(lambda: not refusal_of_a_write(feed.servers[3]), "a write")
    assert all(feed.servers[3].redis().hget(key, "volume") == "1" for key in acknowledged)


def watch(server, token):
    """Gives it a witness, as an operator does in a running feed's bundle."""
    witness = {
        "name": "east",
        "address": "127.0.0.1:7843",
        "token_file": "tokens/east",
        "authority": "/east.pem",
    }
    with server.config.open("a") as settings:
        settings.write("\n[[witnesses]]\n" + "".join(f'{key} = "{text}"\n' for key, text in witness.items()))
    (server.bundle / "tokens").mkdir()
    (server.bundle / "tokens/east").write_text(token)
    return witness


def witnesses_of(server):
    return tomllib.loads(server.config.read_text()).get("witnesses")


def test_a_rebuild_keeps_the_witnesses_of_the_bundles_beside_its_root_key(make_feed):
    first = make_feed(servers=3, start=False)
    for server in first.servers:
        witness = watch(server, server.name)
    rebuilt = make_feed("--root", first.folder / "root.key", servers=5, start=False).servers
    assert [witnesses_of(server) for server in rebuilt] == [[witness]] * 5
    assert [(server.bundle / "tokens/east").read_text() for server in rebuilt] == "s1 s2 s3 s1 s1".split()
    (unwatched,) = make_feed("--root", first.folder / "root.key", "--no-witness", start=False).servers
    assert not witnesses_of(unwatched)


def test_a_rebuild_keeps_a_witness_behind_its_destination_or_is_refused(make_feed):
    route = "--send-to", "127.0.0.7:7701"
    first = make_feed(*route, start=False)
    watch(first.servers[0], "secret")
    with first.servers[0].config.open("a") as settings:
        settings.write('behind = "127.0.0.7:7701"\n')
    with pytest.raises(Failure, match="east in .* is behind 127.0.0.7:7701"):
        make_feed("--root", first.folder / "root.key", start=False)
    (rebuilt,) = make_feed("--root", first.folder / "root.key", *route, start=False).servers
    assert witnesses_of(rebuilt) == witnesses_of(first.servers[0])


def test_a_backup_does_not_hold_the_secret_of_every_seat(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    root = tomllib.loads((feed.folder / "root.key").read_text())
    master = hashed(bytes.fromhex(root["root_seed"]), "seats", int(root["feed_id"], 16))
    seats(feed, "apply", current := write_list(tmp_path, {1: "*", 2: ""}))
    file, backup = install(feed, tmp_path, 1), back_up(feed, tmp_path / "backup")
    assert master not in backup.read_bytes()

    # The running server has it, and otherwise the root key does.
    feed.restore(backup, "--seats", current, "--key-serial", 1)
    with Daemon(feed, tmp_path / "first", file) as daemon:
        await_reading(daemon, [100, 20000, 30000])
    lose(*feed.servers)
    assert "root.key as --root" in refusal_of(feed, backup, "--seats", current, "--key-serial", 1)
    feed.restore(backup, "--seats", current)
    with Daemon(feed.start(), tmp_path / "second", file) as daemon:
        await_reading(daemon, [100, 20000, 30000])
