"""What an operator watches: a reference terminal, the alert rules and the dashboard."""

import http.client
import json
import re
import socket
import subprocess

import pytest

from harness import DEADLINE_S, ROOT, wait_until
from rig.programs import run
from server_rig import standbys
from terminal_daemon import Daemon
from test_server_operation import fetch

ADDRESS, PORT = "192.0.2.78", 7801
DASHBOARD = ROOT / "packaging" / "dashboard.json"


def ask(path, method="GET", port=PORT):
    connection = http.client.HTTPConnection(ADDRESS, port, timeout=DEADLINE_S)
    try:
        connection.request(method, path, b"" if method == "POST" else None)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def is_live():
    try:
        return "\nkestrel_terminal_live 1\n" in ask("/metrics")[1]
    except ConnectionRefusedError:
        return False


@pytest.fixture(scope="module")
def reference(feed, tmp_path_factory):
    """A terminal with its metrics on an address that exists only in the tests' own network."""
    run("ip", "address", "add", f"{ADDRESS}/32", "dev", "lo")
    daemon = Daemon(feed, tmp_path_factory.mktemp("state"))
    daemon.options += ["--metrics-listen", f"{ADDRESS}:{PORT}"]
    with daemon:
        wait_until(is_live, "a live terminal's metrics")
        yield daemon
    run("ip", "address", "del", f"{ADDRESS}/32", "dev", "lo")


def test_a_reference_terminal_serves_its_metrics_and_nothing_else_beyond_loopback(reference):
    for path in ["/", "/v1/status", "/v1/feed", "/v1/read?keys=K0001", "/metrics/more"]:
        assert ask(path) == (404, ""), path
    assert ask("/metrics", "POST") == (404, "")
    with pytest.raises(ConnectionRefusedError):
        ask("/metrics", port=reference.port)


def test_the_metrics_take_head_but_no_body_and_hang_up_on_the_silent(reference):
    def exchange(request):
        with socket.create_connection((ADDRESS, PORT), DEADLINE_S) as connection:
            connection.sendall(request)
            return connection.makefile("rb").read()

    head = exchange(b"HEAD /metrics HTTP/1.1\r\n\r\n")
    assert re.fullmatch(rb"HTTP/1.1 200 .*Content-Length: [1-9].*\r\n\r\n", head, re.DOTALL)
    assert exchange(b"GET /metrics HTTP/1.1\r\nContent-Length: 1\r\n\r\nx").startswith(b"HTTP/1.1 413")
    assert exchange(b"GET /metr") == b""


def test_a_terminal_does_not_blame_its_link_when_the_servers_lose_their_majority(make_feed, tmp_path):
    feed, seen = make_feed(servers=3), []
    with Daemon(feed, tmp_path / "state") as daemon:

        def says(words):
            seen.append(json.dumps(daemon.call("/v1/status")[1]))
            return words in seen[-1]

        def version():
            return int(re.search(r"^kestrel_terminal_version (\d+)", metrics(), re.MULTILINE)[1])

        def metrics():
            with daemon.open("/metrics") as response:
                return response.read().decode()

        def hear_versions(count):
            wanted = feed.broadcaster().status()["version"] + count
            wait_until(lambda: says("") and version() >= wanted, "new versions")

        hear_versions(200)
        for server in standbys(feed):
            server.kill()
        wait_until(lambda: says("the servers have stopped sending"), "the cause")
        feed.start()
        hear_versions(40)
    assert [text for text in seen if "is spoiling" in text or "are spoiling" in text] == []


def test_the_rules_and_the_dashboard_name_real_metrics(feed, reference):
    wait_until(lambda: feed.broadcaster().status()["wall_ahead_of_feed_s"] is not None)
    exported = re.findall(r"# TYPE (\w+)", ask("/metrics")[1] + fetch(feed.broadcaster(), "/metrics"))
    for file in [DASHBOARD, ROOT / "packaging" / "terminal-alerts.yml"]:
        named = set(re.findall(r"kestrel_\w+", file.read_text()))
        assert named and named <= set(exported)


def test_the_alerts_fire_when_they_should():
    subprocess.run(["promtool", "test", "rules", ROOT / "tests/end_to_end/alerts_test.yml"], check=True)


def test_prometheus_takes_every_query_of_the_dashboard(tmp_path):
    panels = json.loads(DASHBOARD.read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    rules = [{"record": f"query_{number}", "expr": query} for number, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    said = subprocess.check_output(["promtool", "check", "rules", tmp_path / "rules.yml"], text=True)
    assert queries and f"{len(queries)} rules found" in said
