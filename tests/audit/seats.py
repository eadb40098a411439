"""A sold feed's seats. Every terminal has all channels, but for one customer whose grant changes."""
import random
import time
from pathlib import Path

from audit.http_terminal import HttpTerminal
from audit.plan import CUSTOMER_TERMINAL, Plan
from audit.record import Grant, Recorder
from audit.servers import Servers
from audit.values import CHANNELS, EAST, FIELDS, REST, busy_keys_of

FIRST_GRANT = [REST, EAST]


def list_of_seats(plan: Plan, granted: list[int]) -> Path:
    """A seat's number is one above its terminal's. A customer with no channel is left out."""
    lines = ["seat,channels,last_day", *(f"{terminal + 1},*," for terminal in range(plan.terminals))]
    if granted:
        lines.append(f"{CUSTOMER_TERMINAL + 1},{' '.join(list(CHANNELS)[each] for each in granted)},")
    plan.post("seats.csv", "\n".join(lines) + "\n")
    return plan.scratch / "seats.csv"


def issue_seats(plan: Plan, site: Servers) -> None:
    started, folder = time.time(), plan.scratch / "seats"
    site.must("seats", "apply", list_of_seats(plan, FIRST_GRANT))
    Recorder(plan.record).add(Grant(FIRST_GRANT, started, time.time()))
    site.must("seats", "issue", *(terminal + 1 for terminal in plan.dishes), "--out", folder)
    for terminal in plan.dishes:
        file = plan.terminal_file(terminal)
        file.write_text(f'seat = "{folder}/{terminal + 1}/seat.key"\n{file.read_text()}')


def read_as_customer(plan: Plan) -> None:
    """Asks for one channel or several, whatever it has paid for, and announces those that it can read."""
    terminal = HttpTerminal(plan, CUSTOMER_TERMINAL, Recorder(plan.record))
    dice = random.Random(f"{plan.seed} customer")
    while not plan.reached("final"):
        channels = dice.sample(range(len(CHANNELS)), dice.randint(1, len(CHANNELS)))
        answer = terminal.answer(
            "read", [key for each in channels for key in busy_keys_of(each)], FIELDS, 0.3
        )
        for channel in channels:
            if answer and busy_keys_of(channel)[0] in answer.rows:
                plan.announce(f"customer-{channel}")
        time.sleep(0.05)
    terminal.close()
