"""Runs `kestrel terminal`, asks it over HTTP, and records what it says."""
import http.client
import itertools
import json
import string
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import closing
from typing import Any
from urllib.parse import quote

from audit.plan import HOST, Plan, daemon_port
from audit.record import Answer, NoAnswer, Readings, Recorder, Rows, Trouble
from audit.values import FIELDS, Naming, tags_of
from audit.whole_scan import Piece


def as_url(request: dict[str, Any]) -> str:
    """Escapes only what the manual says must be, and what is not ASCII."""
    pairs = [("key", key) for key in request.get("keys", [])]
    pairs += [("field", field) for field in request.get("fields", [])]
    pairs += [(name, str(value)) for name, value in request.items() if name not in ("keys", "fields")]
    plain = "".join(set(string.punctuation) - set("%&+#"))
    return "/v1/read?" + "&".join(f"{name}={quote(value, safe=plain)}" for name, value in pairs)


class HttpTerminal:
    def __init__(self, plan: Plan, number: int, recorder: Recorder) -> None:
        self._number, self._recorder, self._port = number, recorder, daemon_port(number)
        self._by_url = itertools.cycle([True, False, False])
        self._read_command = [plan.kestrel, "read", "--json", "--config", str(plan.terminal_file(number))]
        self._cache_bytes = plan.link["terminal_cache_bytes"]
        settings = str(plan.terminal_file(number))
        with (plan.logs / f"terminal-{number}.log").open("a") as log:
            command = [plan.kestrel, "terminal", "--config", settings, "--listen", f"{HOST}:{self._port}"]
            self._daemon = subprocess.Popen(
                [*plan.with_clock(f"t{number}"), *command], stdout=log, stderr=log
            )
        while self._daemon.poll() is None:
            try:
                return self.note_status()
            except ConnectionError:
                time.sleep(0.05)
        raise RuntimeError(f"terminal {number} did not start")

    def close(self) -> None:
        self._daemon.terminate()
        if self._daemon.wait() != 0:
            self._recorder.add(Trouble(f"terminal {self._number} exited with {self._daemon.returncode}"))

    def note_status(self) -> None:
        with self._get("/v1/status") as connection:
            status = json.load(connection.getresponse())
        cycle = status["cycle_ms"] / 1000 if status["state"] == "live" else 0
        self._recorder.add(Readings(self._number, time.time(), status["readings"], self._cache_bytes, cycle))

    def read(
        self, kind: str, keys: list[str], fields: list[str], timeout: float, naming: Naming = tags_of
    ) -> bool:
        return self.answer(kind, keys, fields, timeout, naming) is not None

    def answer(
        self, kind: str, keys: list[str], fields: list[str], timeout: float, naming: Naming = tags_of
    ) -> Answer | None:
        request = {"keys": keys} if kind == "final" else {"keys": keys, "fields": fields}
        return self._ask(kind, request, fields, timeout, naming=naming, asked=keys)

    def read_by_command(self, keys: list[str]) -> None:
        started = time.time()
        options = [f"--daemon={HOST}:{self._port}", "--timeout=5", f"--fields={','.join(FIELDS)}"]
        result = subprocess.run([*self._read_command, *options, "--", *keys], capture_output=True, text=True)
        if result.returncode == 0:
            self._note("read", started, json.loads(result.stdout), FIELDS, asked=keys)
        elif result.returncode != 3:  # No answer in time.
            raise RuntimeError(result.stderr)

    def scan(
        self, prefix: str, limit: int, fields: list[str], timeout: float, after: str = ""
    ) -> Answer | None:
        request = {"prefix": prefix, "limit": limit, "fields": fields} | ({"after": after} if after else {})
        return self._ask("scan", request, fields, timeout, prefix=prefix, limit=limit, after=after)

    def pin(self, at_ns: int, steps: Iterable[list[str]], pause: float) -> None:
        """The daemon reads a snapshot in one step."""
        keys = sorted({key for step in steps for key in step})
        request = {"keys": keys, "fields": FIELDS, "at_ns": str(at_ns)}
        self._ask("pin", request, FIELDS, 200, asked=keys, opened=time.time(), at_ns=at_ns)

    def scan_all(self, prefix: str, fields: list[str], pause: float) -> Iterator[Piece | None]:
        """The daemon pins only as it scans, so the pause comes first."""
        time.sleep(pause)
        started = time.time()
        with self._get(as_url({"all": 1, "prefix": prefix, "fields": fields})) as connection:
            for reply in (json.loads(line) for line in connection.getresponse() if line.strip()):
                if reply["state"] != "live":
                    self._note("piece", started, reply, fields)
                    return
                values = {record["key"]: [record["values"][f] for f in fields] for record in reply["records"]}
                yield self._answer("piece", started, reply, fields, {}), values
                if not reply["more"]:
                    yield None

    def watch(self, keys: list[str], changes: bool) -> None:
        """A line may have waited in the socket, so all that is known is that it came after the request."""
        opened = time.time()
        records: dict[str, Any] = {}
        request = {"keys": keys, "fields": FIELDS, "interval_ms": 100, "changes": int(changes)}
        with self._post("/v1/watch", request) as connection:
            for reply in (json.loads(line) for line in connection.getresponse() if line.strip()):
                records = records if reply.get("changes_only") else {}
                records |= {record["key"]: record for record in reply.get("records", [])}
                reply["records"] = records.values()
                self._note("watch", opened, reply, FIELDS, asked=keys, opened=opened)

    def _post(self, path: str, request: dict[str, Any]) -> "closing[http.client.HTTPConnection]":
        connection = http.client.HTTPConnection(HOST, self._port)
        connection.request("POST", path, json.dumps(request), {"Content-Type": "application/json"})
        return closing(connection)

    def _get(self, url: str) -> "closing[http.client.HTTPConnection]":
        connection = http.client.HTTPConnection(HOST, self._port)
        connection.request("GET", url)
        return closing(connection)

    def _ask(
        self, kind: str, request: dict[str, Any], fields: list[str], timeout: float, **more: Any
    ) -> Answer | None:
        started, request = time.time(), request | {"timeout_ms": round(timeout * 1000)}
        with self._get(as_url(request)) if next(self._by_url) else self._post(
            "/v1/read", request
        ) as connection:
            return self._note(kind, started, json.load(connection.getresponse()), fields, **more)

    def _note(
        self,
        kind: str,
        started: float,
        reply: dict[str, Any],
        fields: list[str],
        naming: Naming = tags_of,
        **more: Any,
    ) -> Answer | None:
        ended, state = time.time(), reply["state"]
        if state not in ("live", "waiting", "stale", "aborted"):
            raise RuntimeError(f"terminal {self._number} said {reply}")
        if state != "live":
            why = state, more.get("opened", 0), reply["reason"], reply.get("cause", "")
            self._recorder.add(NoAnswer(self._number, kind, started, ended, *why))
            return None
        rows: Rows = {}
        more["withheld"] = {each["key"]: each["status"] for each in reply["records"] if "values" not in each}
        for record in (each for each in reply["records"] if "values" in each):
            key, values = record["key"], record["values"]
            rows[key] = None if values is None else naming(key, fields, [values[field] for field in fields])
        answer = self._answer(kind, started, reply, fields, rows, **more)
        answer.ended = ended
        self._recorder.add(answer)
        return answer

    def _answer(
        self, kind: str, started: float, reply: dict[str, Any], fields: list[str], rows: Rows, **more: Any
    ) -> Answer:
        stamp = reply["lineage"], reply["version"], int(reply["time_ns"]), reply["age_ms"] / 1000
        more |= {"more": reply["more"], "route": reply["route"], "unfinished_load": reply["unfinished_load"]}
        return Answer(
            self._number, kind, started, time.time(), *stamp, reply["silent_publishers"], fields, rows, **more
        )
