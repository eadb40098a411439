"""The broadcaster is killed, paused, cut off or relieved, while a publisher writes."""

import os
import signal
import subprocess
import time

import pytest
import redis

from harness import DEADLINE_S, KESTREL, kestrel, wait_until
from publisher_rig import credential, publisher as change_publisher
from server_rig import UPLINK_HOST, Publisher, Uplink, etcd_of, standbys, wait_for_successor

RATE = 2_000_000


@pytest.fixture(scope="module")
def rig(make_module_feed):
    feed = make_module_feed(servers=3, rate=RATE, start=False)
    link = Uplink(feed)
    yield feed, link
    link.close()


@pytest.fixture
def uplink(rig):
    """After each test, all senders together must have kept within the link's rate."""
    link = rig[1]
    link.packets.clear()
    yield link
    link.cut.clear()
    assert link.busiest_second_bits() <= RATE


@pytest.fixture
def cluster(rig, uplink):
    return rig[0].start()


@pytest.fixture
def publish(request):
    publishers = []

    def start(servers):
        publishers.append(Publisher(servers, f"{request.node.name}-{len(publishers)}"[-40:]))
        publishers[-1].advance()
        return publishers[-1]

    yield start
    for publisher in publishers:
        publisher.stop()


def test_every_server_takes_writes_and_reads_what_another_acknowledged(cluster):
    clients = [server.redis() for server in cluster.servers]
    for volume in range(30):
        clients[volume % 3].hset("K0001", "volume", volume)
        assert [client.hget("K0001", "volume") for client in clients] == [str(volume)] * 3


def test_pipelined_writes_through_a_standby_keep_their_order_across_a_handover(cluster):
    writes = standbys(cluster)[0].redis().pipeline(transaction=False)
    for number in range(3000):
        writes.hset("ordered", "volume", number).delete("ordered")
    with subprocess.Popen([KESTREL, "handover", cluster.servers[0].config]):
        assert writes.execute() == [1, 1] * 3000


def test_a_killed_broadcaster_is_replaced_and_its_publishers_retry_elsewhere(cluster, publish):
    old, others = cluster.broadcaster(), standbys(cluster)
    direct, forwarded = publish([old, *others]), publish(others[:1])
    old.kill()
    wait_for_successor(cluster, old)
    direct.advance()
    forwarded.advance()
    assert not any(isinstance(error, redis.ConnectionError) for error in forwarded.errors)
    cluster.start()
    direct.check(old)
    forwarded.check(old)


def test_a_successor_knows_that_a_publisher_wrote_just_before_the_takeover(make_feed):
    """Each publisher writes once, so that the last few commit just before the broadcaster dies."""
    names = [f"p{number}" for number in range(20)]
    options = (word for name in names for word in ("--publisher", name))
    feed = make_feed(*options, servers=3, rate=40_000_000)
    for name in names:
        change_publisher(feed, "set", name, "--silence-deadline-ms", 6000)
    logins = [{"username": name, "password": credential(feed, name)} for name in names]
    judged = 0
    for turn in range(20):
        old = feed.start().broadcaster()
        witness = standbys(feed)[0].redis(**logins[0])
        clients = {f"R{turn}-{login['username']}": old.redis(**login) for login in logins[1:]}
        connections = {key: client.connection_pool.get_connection("HSET") for key, client in clients.items()}
        wait_until(lambda: old.status()["silent_publishers"] == sorted(names), "the deadlines")
        started = time.time()
        for connection in connections.values():
            connection.send_command("PING")  # It is no sign of life, but its reply dates the write.
            connection.read_response()
        for key, connection in connections.items():
            time.sleep(0.005)
            connection.send_command("HSET", key, "volume", 1)
        while witness.exists(*clients) < len(clients):
            assert time.time() < started + DEADLINE_S
        old.kill()
        new = wait_for_successor(feed, old)
        taken_at = new.status()["version"]
        wait_until(lambda: new.status()["version"] > taken_at)
        silent = set(new.status()["silent_publishers"])
        # A turn that outlasts the deadline shows nothing either way, so it does not count.
        if time.time() < started + 6:
            assert silent <= {names[0]}
            if (judged := judged + 1) == 3:
                return
    pytest.fail("too few takeovers ended within the publishers' deadline")


def test_a_paused_broadcaster_wakes_as_a_standby(cluster, publish):
    old = cluster.broadcaster()
    publisher = publish([old])
    old.signal(signal.SIGSTOP)
    try:
        new = wait_for_successor(cluster, old)
    finally:
        old.signal(signal.SIGCONT)
    publisher.advance()
    publisher.check(new)


def test_a_broadcaster_cut_from_the_log_alone_falls_silent(cluster, uplink, publish):
    old = cluster.broadcaster()
    publisher = publish(standbys(cluster))
    member = etcd_of(old)
    os.kill(member, signal.SIGSTOP)
    try:
        wait_for_successor(cluster, old)
        publisher.advance()
        since = len(uplink.packets)
        wait_until(lambda: sum(bool(name) for _, name, _ in uplink.packets[since:]) >= 50, "further air")
        senders = [name for _, name, _ in uplink.packets_by_arrival() if name]
        assert old.name not in senders[-50:]
    finally:
        os.kill(member, signal.SIGCONT)
    cluster.wait_until_healthy()
    publisher.check(old)


def test_a_broadcaster_cut_from_the_air_alone_hands_over(cluster, uplink, publish):
    old = cluster.broadcaster()
    publisher = publish([old])
    uplink.cut.add(old.name)
    wait_for_successor(cluster, old)
    publisher.advance()
    publisher.check(old)


def test_when_every_send_fails_nothing_is_acknowledged_and_the_cause_is_given(cluster):
    def refusal():
        try:
            cluster.servers[0].redis().hset("K0002", "volume", 1)
        except redis.ResponseError as error:
            return str(error)
        except redis.ConnectionError:
            return None
        pytest.fail("an update that nobody heard was acknowledged")

    old = cluster.broadcaster()
    route = ["prohibit", f"{UPLINK_HOST}/32", "table", "local"]
    subprocess.run(["ip", "route", "add", *route], check=True)
    try:
        wait_until(lambda: old.status()["unheard_s"] > 2, "the silence to be noticed")
        assert "no monitor hears the air" in wait_until(refusal)
        verdict = kestrel("status", old.config, check=False)
        assert (
            verdict.returncode == 1 and f"{old.name} cannot send the air to {UPLINK_HOST}" in verdict.stdout
        )
    finally:
        subprocess.run(["ip", "route", "delete", *route], check=True)
    status = old.status()
    assert status["air"]["failed_sends"] > 10
    (failure,) = [message for message in status["warnings"] if UPLINK_HOST in message]
    assert old.log.read_text().count(failure) < status["warnings"][failure] / 5
    cluster.wait_until_healthy()
    assert old.redis().hset("K0002", "volume", 2) == 0


def test_after_a_long_outage_of_the_air_every_report_is_replayed(cluster, uplink, publish):
    publisher = publish(cluster.servers)
    uplink.cut.update(server.name for server in cluster.servers)
    wait_until(lambda: cluster.servers[0].status()["unheard_s"] > 11, "a long outage")
    uplink.cut.clear()
    publisher.advance()
    assert [server.status()["given_up"] for server in cluster.servers] == [0, 0, 0]
    publisher.check(cluster.servers[0])


def test_handover_goes_to_the_named_server(cluster, publish):
    publisher = publish(cluster.servers[:1])
    for server in cluster.servers:
        assert kestrel("handover", server.config, "--to", server.name).stdout.startswith(server.name)
        publisher.advance()
    assert publisher.errors == []
    publisher.check(cluster.servers[1])
    assert "'s9'" in kestrel("handover", cluster.servers[0].config, "--to", "s9", check=False).stderr


def test_a_handover_and_a_new_field_wait_for_a_broadcaster(make_feed):
    (server,) = make_feed(start=False).servers

    def start(*words):
        return subprocess.Popen([KESTREL, *words, "--config", server.config], stderr=subprocess.PIPE)

    began = time.monotonic()
    commands = [start("handover"), start("add-field", "extra", "--type", "int")]
    wait_until(lambda: any(command.poll() is not None for command in commands), "one to give up")
    assert time.monotonic() - began >= 10
    assert all(b"no server is broadcasting" in command.communicate()[1] for command in commands)


def test_a_stopping_broadcaster_hands_over_first(cluster, publish):
    old, others = cluster.broadcaster(), standbys(cluster)
    publisher = publish(others)
    assert old.stop() == 0
    assert "handing over" in old.log.read_text().rpartition("stopping")[2]
    publisher.advance()
    assert publisher.errors == []
    publisher.check(others[1])
