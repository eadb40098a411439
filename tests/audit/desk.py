"""What a trader's desk asks of its terminal, through the Python package or through the daemon."""
import functools
import itertools
import os
import random
import signal
import string
import threading
import time
import traceback
from collections.abc import Callable

from audit.http_terminal import HttpTerminal
from audit.library_terminal import LibraryTerminal
from audit.market import ONE_IN, Market
from audit.plan import ATTACHED_PROGRAMS, SHARED_TERMINAL, SOLITARY_TERMINAL, STEADY_TERMINAL, Plan
from audit.record import Recorder, Trouble
from audit.servers import holds_within
from audit.values import ALL_KEYS, BUSY_KEYS, FIELDS, LISTING_KEYS, LISTING_PREFIX, NEVER_LISTED
from audit.values import CHANNELS, PRICE_FIELDS, QUIET_KEYS, busy_keys_of
from audit.whole_scan import WholeScans

PIN_EVERY_S = 10
MOST_SCANNED = 100_000  # More would keep the desk's other threads waiting.


class Desk:
    def __init__(self, plan: Plan, number: int, program: int) -> None:
        self._plan, self._number = plan, number
        self._recorder = Recorder(plan.record)
        self._dice = random.Random(f"{plan.seed} desk {number}" + " attached" * program)
        self._closing = threading.Event()
        self._steady = number == STEADY_TERMINAL
        # P1 is judged on the steady terminal's watch, so that holds a part of every batch.
        self._watched = BUSY_KEYS + QUIET_KEYS[: None if self._steady else 12] + NEVER_LISTED
        self._watches_changes = (number + program) % 4 >= 2
        self._sign = f"program-{program}" if program else f"answer-{number}"
        place = plan, number, self._recorder
        by_http = plan.fakes_clocks or (number % 2 and number != SOLITARY_TERMINAL)
        self._terminal: HttpTerminal | LibraryTerminal = (
            HttpTerminal(*place) if by_http and not program else LibraryTerminal(*place, bool(program))
        )

    def run(self) -> None:
        signal.signal(signal.SIGTERM, lambda *_: self._closing.set())
        terminal = self._terminal
        if self._number == SOLITARY_TERMINAL and isinstance(terminal, LibraryTerminal):
            transact = terminal.transact_around_a_snapshot
            self._repeat(0.05, lambda: transact(self._dice.sample(QUIET_KEYS, 3)))
        else:
            self._ask_everything()
        while not self._closing.wait(0.1):
            # A late link may rightly give an answer from before the last batch.
            is_due = self._plan.reached("final") and not self._plan.reached(f"late-{self._number}")
            if is_due and terminal.read("final", ALL_KEYS, FIELDS, 100):
                break
        self._closing.set()
        self._outlast_attached_programs()
        terminal.close()

    def _outlast_attached_programs(self) -> None:
        """Their last reads need the daemon."""
        plan = self._plan
        if plan.is_sold and self._number == SHARED_TERMINAL and plan.reached("final"):
            plan.announce(f"{self._sign}-done")
            holds_within(110, lambda: all(plan.reached(f"program-{n}-done") for n in ATTACHED_PROGRAMS))

    def _ask_everything(self) -> None:
        terminal = self._terminal
        # Short timeouts pin down the instant of each answer.
        self._repeat(0.05, self._read_busy_prices)
        self._repeat(0.1, lambda: terminal.read("read", self._some_keys(), PRICE_FIELDS, 0.3))
        self._repeat(0.2, lambda: terminal.read("read", self._some_keys(), FIELDS, 90))
        self._repeat(0.1, lambda: terminal.read("read", BUSY_KEYS[:6], FIELDS, 0.2))
        self._repeat(0.3, self._scan_in_parts)
        self._repeat(1, lambda: terminal.scan(*self._some_prefix(), FIELDS, 90))
        self._repeat(0.1, lambda: terminal.watch(self._watched, changes=self._watches_changes))
        self._repeat(1, terminal.note_status)
        for channel in range(len(CHANNELS) * self._plan.is_sold):
            self._repeat(0.2, functools.partial(terminal.read, "read", busy_keys_of(channel), FIELDS, 0.2))
        self._read_the_market()
        self._scan_wholly()
        if self._steady:
            self._repeat(0.5, self._announce_warmth)
        self._repeat(0, self._pin_with_the_other_desks)
        if isinstance(terminal, LibraryTerminal):
            transact, follow = terminal.transact, terminal.follow_in_a_snapshot
            self._repeat(0.3, lambda: follow(self._dice.choice(BUSY_KEYS)))
            self._repeat(0.3, lambda: transact(self._dice.choice(BUSY_KEYS)))
            self._repeat(1, lambda: terminal.pin(0, [self._some_keys() for _ in range(3)], 1))
            self._repeat(1, lambda: terminal.pin(0, itertools.repeat(self._some_keys()), 1))
        else:
            read_by_command = terminal.read_by_command
            self._repeat(1, lambda: read_by_command(self._some_keys()))

    def _announce_warmth(self) -> None:
        if self._terminal.read("read", self._watched, FIELDS, 100):
            self._plan.announce("warm")

    def _read_busy_prices(self) -> None:
        if self._terminal.read("read", BUSY_KEYS[:6], PRICE_FIELDS, 0.2):
            self._plan.announce(self._sign)

    def _scan_in_parts(self) -> None:
        (prefix, limit), after = self._some_prefix(), ""
        for _ in range(4):
            part = self._terminal.scan(prefix, limit, PRICE_FIELDS, 30, after)
            if part is None or not part.more:
                return
            after = list(part.rows)[-1]
            time.sleep(0.1)

    def _read_the_market(self) -> None:
        market = Market(self._plan)
        sample = market.sample()
        unread, count = itertools.cycle(self._dice.sample(sample, len(sample))), max(2, len(sample) // 1000)

        def read(fields: list[str]) -> None:
            self._terminal.read("first", list(itertools.islice(unread, count)), fields, 90, market.digests_of)

        self._repeat(0.5, lambda: read(["bid", "ask", "last"]))
        self._repeat(0.5, lambda: read(market.fields))
        if isinstance(terminal := self._terminal, LibraryTerminal):
            pin, draw = terminal.pin_the_market, self._dice.sample
            self._repeat(
                0, lambda: pin([draw(sample, 20) for _ in range(4)], market.fields, market.digests_of)
            )

    def _scan_wholly(self) -> None:
        market = Market(self._plan)
        scans = WholeScans(market, self._recorder)
        prefixes = [""] if len(market.sample()) * ONE_IN < MOST_SCANNED else list(string.ascii_uppercase)

        def scan(prefix: str, fields: list[str], pause: float) -> None:
            scans.record(prefix, lambda: self._terminal.scan_all(prefix, fields, pause))

        self._repeat(8, lambda: scan(self._dice.choice(prefixes), ["bid"], 0))
        self._repeat(1, lambda: scan(self._some_prefix()[0], FIELDS, 2))

    def _some_keys(self) -> list[str]:
        sample = self._dice.sample
        return sample(BUSY_KEYS, 8) + sample(QUIET_KEYS, 20) + sample(LISTING_KEYS, 8) + NEVER_LISTED[:2]

    def _some_prefix(self) -> tuple[str, int]:
        tail = self._dice.choice(["", f"{self._dice.randrange(12):02}"])
        return LISTING_PREFIX + tail, self._dice.choice([7, 150])

    def _pin_with_the_other_desks(self) -> None:
        at = (int(time.time()) // PIN_EVERY_S + 1) * PIN_EVERY_S
        steps = [self._some_keys(), self._some_keys()]
        self._start(lambda: self._terminal.pin(at * 10**9, steps, 2))
        time.sleep(at + 0.01 - time.time())

    def _repeat(self, pause: float, action: Callable[[], object]) -> None:
        def loop() -> None:
            while not self._closing.wait(pause):
                action()

        self._start(loop)

    def _start(self, action: Callable[[], object]) -> None:
        def guarded() -> None:
            try:
                action()
            except Exception:
                if not self._closing.wait(0.5):
                    self._recorder.add(Trouble(f"a desk's call failed: {traceback.format_exc()}"))

        threading.Thread(target=guarded, daemon=True).start()


def run_desk(plan: Plan, number: int, program: int = 0) -> None:
    """Program 0 runs the terminal, and any other attaches to it."""
    os.setsid()
    Desk(plan, number, program).run()
    os._exit(0)  # Other threads are still inside their calls.
