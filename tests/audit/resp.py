"""A stock redis-py connection that never resends by itself, so that every try is on the record."""
import contextlib
import time
from collections.abc import Sequence
from typing import Any

import redis  # type: ignore[import]

from audit.plan import CREDENTIAL, HOST, Plan, Stuck

Command = Sequence[str | int]


class Lost(Exception):
    """The connection ended without a reply. Its argument is "closed" or "timeout"."""


class Session:
    def __init__(self, server: int, plan: Plan, patience: float, user: str = "audit") -> None:
        self.server = server % plan.servers
        self._plan = plan
        self._connections = [
            redis.Connection(
                HOST,
                plan.server_port(index),
                username=user,
                password=f"{user}-{CREDENTIAL}",
                socket_timeout=patience,
                decode_responses=True,
            )
            for index in range(plan.servers)
        ]

    def move_on(self) -> None:
        self.server = (self.server + 1) % self._plan.servers

    def send(self, commands: Sequence[Command]) -> None:
        connection = self._connections[self.server]
        connection.host = self._plan.server_host(self.server)
        try:
            connection.send_packed_command(connection.pack_commands(commands))
        except (redis.RedisError, OSError) as error:
            raise self._lost(error) from error

    def receive(self, count: int) -> list[Any]:
        """The next replies. An error reply is given as an exception object."""
        replies = []
        for _ in range(count):
            try:
                replies.append(self._connections[self.server].read_response())
            except redis.ResponseError as refusal:
                replies.append(refusal)
            except (redis.RedisError, OSError) as error:
                raise self._lost(error) from error
        return replies

    def call(self, commands: Sequence[Command]) -> list[Any]:
        self.send(commands)
        return self.receive(len(commands))

    def _lost(self, error: Exception) -> Lost:
        self._connections[self.server].disconnect()
        time.sleep(0.02)
        return Lost("timeout" if isinstance(error, redis.TimeoutError) else "closed")


def atomic(commands: Sequence[Command]) -> list[Command]:
    return [["MULTI"], *commands, ["EXEC"]]


def outcome_of(reply: object) -> str:
    if isinstance(reply, Exception):
        return {"TRYAGAIN": "try_again", "REFUSED": "refused"}.get(str(reply).partition(" ")[0], "error")
    return "nil" if reply is None else "acknowledged"


def open_run(session: Session) -> str:
    return str(_until_acknowledged(session, [["KESTREL.OPEN"]], go_round=True))


def insist(session: Session, commands: Sequence[Command], go_round: bool = False) -> list[Any]:
    """Sends one batch until it is acknowledged, to one server or to each in turn."""
    return list(_until_acknowledged(session, atomic(commands), go_round))


def _until_acknowledged(session: Session, commands: Sequence[Command], go_round: bool) -> Any:
    deadline, reply = time.time() + (300 if go_round else 60), None
    while time.time() < deadline:
        with contextlib.suppress(Lost):
            if outcome_of(reply := session.call(commands)[-1]) == "acknowledged":
                return reply
        if go_round:
            session.move_on()
        time.sleep(0.1)
    raise Stuck(f"a batch was never acknowledged: {reply}")
