"""A feed under load, and what its operator can do to it."""
import contextlib
import json
import random
import re
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, replace
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

from audit.access_clients import overreach, write_as_leaver
from audit.faults import Desks, ServerFaults, copy_over, spawn
from audit.loads import load_in_parts
from audit.market import Market
from audit.plan import HOST, PATIENCE_S, SCRIPTED_TERMINALS, STEADY_TERMINAL, Plan, Stuck, daemon_port
from audit.publishers import PUBLISHERS, publish
from audit.record import ANSWERS_AGAIN, AS_DOCUMENTED, Fault, Lineage, Recorder, Rows, ServerRead, Trouble
from audit.resp import Lost, Session
from audit.server_clients import LOADERS, doze, list_new_keys, load_market, pipeline_plainly
from audit.server_clients import read_batch, read_server
from audit.servers import PUBLISHER_SETTINGS, Servers, holds_within
from audit.values import ALL_KEYS


@dataclass
class Copy:
    """A backup or a disk. It holds a branch as that was at some instant between the two times."""

    path: Path
    branch: Plan
    started: float
    ended: float


class Clients:
    """Those of one branch. No other branch uses its ports, so their record is of that branch alone."""

    def __init__(self, plan: Plan) -> None:
        self.writers = [spawn(publish, plan, number) for number in range(PUBLISHERS)]
        self.writers += [spawn(load_market, plan, share) for share in range(LOADERS)]
        self.writers += [spawn(job, plan) for job in (doze, pipeline_plainly, overreach, load_in_parts)]
        self.writers += [spawn(write_as_leaver, plan, server) for server in range(plan.servers)]
        self.readers = [
            spawn(job, plan, s) for job in (read_server, list_new_keys) for s in range(plan.servers)
        ]


class Feed:
    def __init__(self, plan: Plan) -> None:
        self.plan, self.recorder = plan, Recorder(plan.record)
        self.dice = random.Random(f"{plan.seed} operator")
        self.root_key = plan.feed / "root.key"
        self.branch = plan
        self._clients: list[Clients] = []
        self._before_start: list[Callable[[], None]] = []
        Market(plan).draw_sample(Recorder(replace(plan, branch=1).record))
        self.desks = Desks(plan, self.recorder)
        self.begin_branch(Servers(plan, self.recorder), None)
        self.await_answers("the start")  # P1 cannot be judged before that.

    def begin_branch(self, site: Servers, source: Copy | None, *working: int) -> Lineage:
        """Starts every server of a site, and new clients. `working` names those that should, if not all."""
        self.site, self.branch = site, replace(self.plan, branch=self.branch.branch + 1)
        self.faults = ServerFaults(self.branch, site, self.recorder)
        site.move_ports("port", self.branch.server_port)
        record = Recorder(self.branch.record)
        site.on_reseed = lambda number, started: record.add(Lineage(number, started, time.time(), True))
        lineage = self.begin_lineage(*working)
        if source:
            self._note_opening(source, Session(working[0] if working else 0, self.branch, PATIENCE_S))
        self._clients.append(Clients(self.branch))
        return lineage

    def begin_lineage(self, *working: int, heard: bool = True, continues: bool = False) -> Lineage:
        started, working = time.time(), working or tuple(self.site.all)
        while self._before_start:
            self._before_start.pop()()
        self.site.start(*self.site.stopped())
        self.site.started_without_quorum = None  # This lineage is recorded below.
        self.site.await_sending()
        if heard:
            self.site.await_air(*working)
        lineage = Lineage(self.site.status(working[0])["lineage"], started, time.time(), continues)
        Recorder(self.branch.record).add(lineage)
        return lineage

    def _note_opening(self, source: Copy, session: Session) -> None:
        rows: Rows | None = None
        for _ in range(30):
            with contextlib.suppress(Lost):
                if rows := read_batch(session, ALL_KEYS):
                    break
            time.sleep(0.3)
        if not rows:
            raise Stuck("a new branch cannot be read")
        Recorder(source.branch.record).add(ServerRead("copy", 0, source.started, source.ended, rows))
        recorder = Recorder(self.branch.record)
        recorder.add(ServerRead("opening", 0, time.time(), time.time(), rows))
        recorder.add(Market(self.plan).read_sample(session))

    def shut_down(self, *sites: Servers) -> None:
        """Cuts the power under load, and dismisses the clients once they have recorded that."""
        self._switch_off(list(sites) or [self.site], spared=0)

    def abandon(self, overtaken: Servers) -> None:
        self._switch_off([overtaken], spared=1)

    def _switch_off(self, sites: list[Servers], spared: int) -> None:
        started = time.time()
        for site in sites:
            site.kill(*site.all)
        # A report that was heard may not have gone to the link as well, and now nobody will send it again.
        self.recorder.add(Fault("abandon", self.site.all, None, started - 0.25, time.time()))
        time.sleep(1)
        while len(self._clients) > spared:
            clients = self._clients.pop(0)
            for process in clients.writers + clients.readers:
                if not process.is_alive():
                    self.recorder.add(Trouble(f"'{process.name}' ended with {process.exitcode}"))
                process.kill()

    def backup(self, on: int = 0) -> Copy:
        started = time.time()
        self.site.must("backup", path := self.plan.scratch / f"{started}.backup", on=on)
        return Copy(path, self.branch, started, time.time())

    def copy_lone_disk(self) -> Copy:
        started = time.time()
        self.site.kill(0)
        copy_over(self.site.data(0), path := self.plan.scratch / f"{started}.disk")
        copy = Copy(path, self.branch, started, time.time())
        self.begin_lineage(continues=True)
        return copy

    def restore(self, site: Servers, backup: Copy, *options: object, without: str = "", on: int = 0) -> None:
        publishers = ",".join(name for name in PUBLISHER_SETTINGS if name != without)
        options = "--root", self.root_key, "--publishers", publishers, *options
        self._begin_history(site, on, "restore", backup.path, *options)

    def recover(self, site: Servers, on: int) -> None:
        advice = site.command("recover", "--root", self.root_key, on=on)
        if not (version := re.search(r"--accept-loss-after (\d+)", advice.stdout + advice.stderr)):
            raise Stuck(f"recover names no version: {advice}")
        options = "--accept-loss-after", version[1], "--publishers", ",".join(PUBLISHER_SETTINGS)
        self._begin_history(site, on, "recover", "--root", self.root_key, *options)

    def _begin_history(self, site: Servers, on: int, verb: str, *options: object) -> None:
        """Servers with logs must run for the command, so it waits until the next branch has set ports."""
        others = [server for server in site.all if server != on]
        options = *options, "--clear-air"

        def command_running_servers() -> None:
            site.start(*others)
            if not holds_within(60, lambda: all("waiting for" in site.member_state(each) for each in others)):
                raise Stuck("the servers did not read their disks")
            site.must(verb, *options, on=on)

        if any(any(site.data(server).glob("log/etcd-*")) for server in others):
            self._before_start.append(command_running_servers)
        else:
            site.must(verb, *options, *(f"--confirm-off=s{server + 1}" for server in others), on=on)

    def set_clocks(self, offset: float, *machines: str) -> None:
        """A machine is "s0" and so on for a server, and "t0" and so on for a terminal."""
        for machine in machines:
            self.plan.post(f"clock-{machine}", f"{offset:+}")
        self.recorder.add(Fault("clock", [], None, time.time(), time.time()))

    def set_lag(self, seconds: float) -> None:
        for terminal in SCRIPTED_TERMINALS:
            self.plan.post(f"lag-{terminal}", str(seconds))

    def set_loss(self, share: float) -> None:
        for terminal in SCRIPTED_TERMINALS:
            self.plan.post(f"loss-{terminal}", str(share))

    def begin_fade(self, seconds: float) -> None:
        for terminal in SCRIPTED_TERMINALS:
            self.plan.post(f"fade-{terminal}", str(seconds))

    def restart_terminals(self, kind: str) -> None:
        for terminal in SCRIPTED_TERMINALS:
            self.desks.inflict(kind, terminal)

    def await_answers(self, after: str) -> None:
        """From each terminal that has no random faults. The load then goes on for a moment."""
        signs = ["warm", *(f"answer-{terminal}" for terminal in (STEADY_TERMINAL, *SCRIPTED_TERMINALS))]
        time.sleep(0.8)  # An answer in less may be from before.
        for sign in signs:
            self.plan.retract(sign)
        holds_within(150 / self.plan.rate_factor + 20, lambda: all(map(self.plan.reached, signs)))
        missing = [sign for sign in signs if not self.plan.reached(sign)]
        self.recorder.observe(ANSWERS_AGAIN, f"missing after {after}", missing, [])
        time.sleep(self.dice.uniform(1, 2))

    def expect(self, subject: str, found: object, expected: object = True) -> None:
        self.recorder.observe(AS_DOCUMENTED, subject, found, expected)

    def terminal_status(self) -> dict[str, Any]:
        """That of the first scripted terminal."""
        with urllib.request.urlopen(f"http://{HOST}:{daemon_port(SCRIPTED_TERMINALS[0])}/v1/status") as reply:
            return dict(json.load(reply))

    def expect_cause(self, after: str, *causes: str) -> None:
        def cause() -> str:
            with contextlib.suppress(OSError):
                return str(self.terminal_status().get("cause"))
            return "not running"

        held = holds_within(20, lambda: cause() in causes)
        self.expect(f"a terminal says one of {causes} after {after}", held or cause())

    def finish(self) -> None:
        (clients,) = self._clients
        self.plan.announce("quiet")
        self._await_all(clients.writers, 60)
        self.plan.announce("final")
        self._await_all(clients.readers + self.desks.processes, 200)
        self.site.kill(*self.site.all)

    def _await_all(self, processes: list[BaseProcess], seconds: float) -> None:
        deadline = time.time() + seconds
        for process in processes:
            process.join(max(0, deadline - time.time()))
            if process.exitcode != 0:
                fate = "did not finish" if process.exitcode is None else f"ended with {process.exitcode}"
                self.recorder.add(Trouble(f"'{process.name}' {fate}"))
                process.kill()
