"""A terminal behind a relay, and the air as `kestrel inspect` sees it."""

import json
import signal
import subprocess

import pytest

from harness import DEADLINE_S, KESTREL, kestrel, wait_until

RELAY = "127.0.0.1:9100"
SITE_GROUP = "239.255.78.1:9101"


@pytest.fixture(scope="module")
def relayed(make_module_feed, tmp_path_factory):
    """A feed that is sent as unicast to a relay, and the settings of a terminal at the relay's site."""
    feed = make_module_feed("--send-to", RELAY, start=False)
    settings = feed.terminal_config.read_text()
    group = next(word.strip('",') for word in settings.split() if word.startswith('"239.255.77.1:'))
    site = tmp_path_factory.mktemp("site") / "terminal.toml"
    site.write_text(settings.replace(group, SITE_GROUP))
    command = [KESTREL, "relay", "--listen", RELAY, "--to", SITE_GROUP, "--to", group, "--interface", "lo"]
    log = site.with_name("relay.log")
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as relay:
        try:
            yield feed.start(), site, relay, log
        finally:
            relay.terminate()
            assert relay.wait(DEADLINE_S) == 0, log.read_text()


def test_a_terminal_behind_a_relay_reads_a_new_value(relayed):
    feed, site, _, _ = relayed
    feed.redis().hset("K0007", "name", "Through the relay")
    assert "Through the relay" in kestrel("read", "K0007", "--config", site).stdout


def test_a_recording_gives_the_same_figures_as_the_live_air(relayed, tmp_path):
    _, site, _, _ = relayed
    live = kestrel("inspect", "--config", site, "--seconds", 6, "--record", tmp_path / "air", "--json").stdout
    assert kestrel("inspect", "--from", tmp_path / "air", "--json").stdout == live
    figures = json.loads(live)
    assert figures["announced"]["records"] == 1000
    assert sum(figures["shares"].values()) == pytest.approx(1)
    assert {"reports", "repair", "pages", "report_parity", "bulk_parity"} <= figures["shares"].keys()
    assert "group 1, pages 0 to" in kestrel("inspect", "--from", tmp_path / "air").stdout


def test_a_paused_relay_drops_what_queued(relayed):
    _, site, relay, log = relayed
    relay.send_signal(signal.SIGSTOP)
    try:
        silence = kestrel("inspect", "--config", site, "--seconds", 1, check=False)
    finally:
        relay.send_signal(signal.SIGCONT)
    assert silence.returncode == 1 and "no packets arrived" in silence.stderr
    wait_until(lambda: "too old to repeat" in log.read_text(), "the relay's warning")


@pytest.mark.parametrize(
    "options, message",
    [
        (["--to", "127.0.0.1:9200"], "its own output"),
        (["--to", "239.255.78.2:9201", "--interface", "sat0"], "lo (127.0.0.1)"),
        (["--to", "239.255.78.2"], "not a host and a port"),
    ],
)
def test_a_relay_refuses_bad_settings(options, message):
    refusal = kestrel("relay", "--listen", "127.0.0.1:9200", *options, check=False)
    assert refusal.returncode == 1 and message in refusal.stderr


def test_inspect_refuses_a_file_that_is_no_recording(tmp_path):
    (tmp_path / "notes").write_text("some other kind of file")
    assert (
        "not a Kestrel Feed recorded air"
        in kestrel("inspect", "--from", tmp_path / "notes", check=False).stderr
    )
