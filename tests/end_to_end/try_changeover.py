"""Desks and relays that are upgraded ahead of a loaded feed of 0.4.0, which then changes, and goes back.

try_upgrade.py runs it.
"""

import contextlib
import http.client
import os
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from harness import kestrel, wait_until
from lines import terminal_on
from rig import programs
from rig.programs import running, using
from terminal_daemon import Daemon
from ticking import TICKING, Ticker, tick_of

LONGEST_RETURN_S = 30


class PollingDesk:
    """A daemon, and a program that asks it for prices all the time."""

    def __init__(self, feed, state, config=None):
        self.name, self.daemon, self.answers = state.name, Daemon(feed, state, config), []
        self.power = contextlib.ExitStack()

    def boot(self):
        self.power.close()
        self.power.enter_context(running(programs.KESTREL, "terminal", *self.daemon.options))

    def poll(self, stopping):
        while not stopping.wait(0.1):
            with contextlib.suppress(OSError, http.client.HTTPException):
                status, answer = self.daemon.call("/v1/read", TICKING | {"timeout_ms": 500})
                if status == 200:
                    self.answers.append((answer["lineage"], answer["version"], tick_of(answer), time.time()))

    def first_answer(self, wanted):
        return wait_until(lambda: next(filter(wanted, self.answers), None), f"prices at {self.name}")[-1]


def boot(desks):
    for desk in desks:
        desk.boot()
    booted = time.time()
    for desk in desks:
        desk.first_answer(lambda answer: answer[-1] > booted)


def check_return(desks, lineage, since):
    for desk in desks:
        wait = desk.first_answer(lambda answer: answer[0] == lineage) - since
        print(f"  {desk.name}: {wait:.1f} s")
        assert wait < LONGEST_RETURN_S


def check_commands(desk, place):
    (place / "holdings.csv").write_text("symbol,quantity\nK0002,2\n")
    terminal = desk.daemon.options[:4]
    assert "Company 2" in kestrel("read", "K0002", *terminal).stdout
    assert "4.50" in kestrel("value", place / "holdings.csv", *terminal).stdout


def stop_servers(feed):
    began = time.time()
    for server in feed.servers:
        server.process.terminate()
    assert [server.stop() for server in feed.servers] == [0] * len(feed.servers)
    return began


def change_and_go_back(feed, place, old, desks):
    *awake, asleep = desks
    with using(old):
        publisher = Ticker(feed.start().servers, run_id="desk")
        publisher.advance()
        boot(desks)
    boot(desks)
    boot(desks)
    check_commands(awake[0], place)
    asleep.power.close()
    with using(old):
        kestrel("backup", "--config", feed.servers[0].config, place / "backup")

    stopped = stop_servers(feed)
    lineage = feed.start().servers[0].status()["lineage"]
    print("From the servers' stop to prices in the new format:")
    check_return(awake, lineage, stopped)
    asleep.boot()
    print("From a later start:")
    check_return([asleep], lineage, time.time())
    boot(desks)
    check_commands(awake[0], place)
    publisher.check(feed.servers[0])

    stopped = stop_servers(feed)
    for server in feed.servers:
        server.data.rename(server.bundle / "later-data")
    with using(old):
        known = ["--above-lineage", lineage, "--root", feed.folder / "root.key"]
        kestrel("restore", "--config", feed.servers[0].config, place / "backup", *known)
        lineage = feed.start().servers[0].status()["lineage"]
    print("From the servers' stop to prices in the old format again:")
    check_return(desks, lineage, stopped)


def check_changeover(feed, place, old):
    group = tomllib.loads(feed.terminal_config.read_text())["lines"][0]["address"]
    desks, stopping = [PollingDesk(feed, place / "on the group")], threading.Event()
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.dict(os.environ, KESTREL_EARLIER=str(old)))
        for port, age, program in ((9401, "an old", old), (9402, "a new", programs.KESTREL)):
            relay = ["relay", "--listen", group, "--listen-interface=lo", "--to", f"127.0.0.1:{port}"]
            stack.enter_context(running(program, *relay))
            config = terminal_on([("127.0.0.1", port)], feed, place / str(port))
            desks.append(PollingDesk(feed, place / f"behind {age} relay", config))
        desks.append(PollingDesk(feed, place / "off at the change"))
        pool = stack.enter_context(ThreadPoolExecutor(len(desks)))
        polls = [pool.submit(desk.poll, stopping) for desk in desks]
        stack.callback(stopping.set)
        for desk in desks:
            stack.push(desk.power)
        change_and_go_back(feed, place, old, desks)
    for desk, poll in zip(desks, polls):
        poll.result()
        assert desk.answers == sorted(desk.answers), f"{desk.name} went back"
    print(f"None of the desks' {sum(len(desk.answers) for desk in desks)} answers was mixed or went back.")
