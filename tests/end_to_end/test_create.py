"""`kestrel create`, `kestrel local`, and the messages for settings that are wrong."""

import json
import re
import shutil
import signal
import stat
import subprocess

import pytest

from harness import DEADLINE_S, KESTREL, SCHEMA, kestrel, wait_until
from rig.feed import Feed


@pytest.fixture
def create(tmp_path):
    schema = tmp_path / "schema.json"
    schema.write_text(json.dumps(SCHEMA))
    return lambda *options: kestrel("create", tmp_path / "feed", "--schema", schema, *options, check=False)


@pytest.fixture(scope="module")
def template():
    return kestrel("create", "--print-config", "--publisher", "desk").stdout


def test_local_runs_every_server_and_stops_them_on_ctrl_c(make_feed):
    feed = make_feed(servers=3, start=False)
    with subprocess.Popen([KESTREL, "local", feed.folder]) as local:
        try:
            wait_until(lambda: kestrel("status", feed.servers[0].config, check=False).returncode == 0)
            assert feed.servers[2].redis().hget("K0007", "bid") == "7.00"
        finally:
            local.send_signal(signal.SIGINT)
        assert local.wait(DEADLINE_S) == 0
    assert not any(server.status() for server in feed.servers)


def test_local_outlives_a_hang_up_under_nohup(make_feed):
    feed = make_feed(start=False)
    with subprocess.Popen(["nohup", KESTREL, "local", feed.folder], stdout=subprocess.DEVNULL) as local:
        try:
            wait_until(feed.healthy)
            local.send_signal(signal.SIGHUP)
            assert "7.00" in kestrel("read", "K0007", "--config", feed.terminal_config).stdout
            assert local.poll() is None
        finally:
            local.send_signal(signal.SIGINT)
        assert local.wait(DEADLINE_S) == 0


def test_local_stops_when_a_server_cannot_start(make_feed):
    feed = make_feed(servers=3, start=False)
    (feed.servers[1].bundle / "signing.key").unlink()
    done = kestrel("local", feed.folder, check=False)
    assert done.returncode == 1 and "signing.key" in done.stderr


def test_a_feed_that_only_sends_unicast_is_told_where_its_air_must_come_back(create):
    created = create("--send-to", "127.0.0.7:7701", "--group", "239.255.77.1:7600")
    assert "refused until the air comes back to 239.255.77.1:7600" in created.stdout


def test_off_loopback_there_is_tls_and_a_credential_and_secrets_are_private(create, tmp_path):
    assert create("--hosts", "192.0.2.1,192.0.2.2,feed.example", "--no-witness").returncode == 0
    feed = tmp_path / "feed"
    for secret in [
        "root.key",
        "authority.key",
        "publisher.credential",
        "s1/server.toml",
        "s3/tls/server.key",
        "s3/tls/servers/server.key",
    ]:
        assert stat.S_IMODE((feed / secret).stat().st_mode) == 0o600
    root_seed = (feed / "root.key").read_bytes().split(b'"')[-2]
    assert [file.name for file in feed.rglob("*") if file.is_file() and root_seed in file.read_bytes()] == [
        "root.key"
    ]

    config = feed / "s1" / "server.toml"
    config.write_text("".join(line for line in config.open() if not line.startswith("tls.")))
    assert "must use TLS" in kestrel("serve", "--config", config, check=False).stderr


def test_off_loopback_a_feed_needs_a_witness_or_the_word_to_do_without(create, tmp_path):
    refused = create("--hosts", "192.0.2.1")
    assert refused.returncode == 1 and "[[witnesses]]" in refused.stderr and "--no-witness" in refused.stderr
    assert not (tmp_path / "feed").exists()


def test_the_files_of_a_witness_go_into_every_bundle(create, tmp_path):
    printed = kestrel("create", "--print-config", "--hosts", "192.0.2.1,192.0.2.2,192.0.2.3").stdout
    example = re.search(r"# \[\[witnesses\]\]\n(# .*\n)+", printed)[0]
    (settings := tmp_path / "feed.toml").write_text(printed.replace(example, example.replace("# ", "")))
    assert "east.pem" in create("--config", settings).stderr
    for name in ("east.pem", "east.token"):
        (tmp_path / name).write_text(name)
    assert "leave out --no-witness" in create("--config", settings, "--no-witness").stderr
    assert "The witness east is at east.example:7843" in create("--config", settings).stdout
    for server in Feed(tmp_path / "feed").servers:
        for name in ("east.pem", "east.token"):
            assert (server.bundle / name).read_text() == name
            assert stat.S_IMODE((server.bundle / name).stat().st_mode) == 0o600


def test_a_feed_is_never_created_over_another(create, tmp_path):
    create()
    key = (tmp_path / "feed" / "root.key").read_text()
    assert "already in use" in create().stderr
    assert (tmp_path / "feed" / "root.key").read_text() == key


def test_bad_records_leave_nothing_behind(create, tmp_path):
    records = tmp_path / "records.csv"
    records.write_text("symbol,bid\nA,1\nB,2\nA,3\n")
    assert "line 4" in create("--records", records).stderr
    assert not (tmp_path / "feed").exists()


def test_a_settings_file_keeps_its_comments_however_it_was_saved(create, template, tmp_path):
    settings = tmp_path / "feed.toml"
    settings.write_text("# Ours\n" + template.replace("64000000", "1_000_000"), "utf-8-sig", newline="\r\n")
    assert create("--config", settings).returncode == 0
    assert "# Ours" in (tmp_path / "feed" / "s2" / "server.toml").read_text()
    assert "cache_bytes = 1000000" in (tmp_path / "feed" / "terminal.toml").read_text()


@pytest.mark.parametrize(
    "right, wrong, message",
    [
        ("ttl = 1", "tll = 1", "air.tll: no such setting"),
        ("max_packet_bytes = 1500", "max_packet_bytes = 100", "from 576 to 9000, found 100"),
        ("design_loss = 0.01", 'design_loss = "1%"', "from 0 to 0.3, found '1%'"),
        ("port = 7410", "port = 7402", "127.0.0.1:7402 is used twice"),
        ('name = "s2"', 'name = "s1"', '"s1" is used twice'),
        ('name = "s2"', 'name = "../s2"', "letters, digits"),
        ('group = "239.255.77.1:7700"', 'group = "239.255.77.1"', "wanted host:port"),
        ('group = "239.255.77.1:7700"', 'group = "192.0.2.1:7700"', "wanted a multicast address"),
        ("ttl = 1", "ttl = ", "expected value"),
    ],
)
def test_a_wrong_setting_is_named_with_its_line(create, template, tmp_path, right, wrong, message):
    settings = tmp_path / "feed.toml"
    settings.write_text(template.replace(right, wrong))
    error = create("--config", settings).stderr
    assert f"feed.toml:{template.splitlines().index(right) + 1}: " in error and message in error


def test_a_publishers_fields_must_be_in_the_schema(create, template, tmp_path):
    settings = tmp_path / "feed.toml"
    settings.write_text(template + 'fields = ["bid", "offer"]\n')
    assert "'offer', which the schema does not have" in create("--config", settings).stderr


def test_two_publishers_may_not_share_a_credential(create, template, tmp_path):
    credential = next(line for line in template.splitlines() if line.startswith("credential = "))
    settings = tmp_path / "feed.toml"
    settings.write_text(f'{template}[[publishers]]\nname = "twin"\n{credential}\n')
    assert "is another publisher's too" in create("--config", settings).stderr
    assert not (tmp_path / "feed").exists()


def test_a_server_moves_to_a_new_address_with_a_fresh_certificate(make_feed):
    feed = make_feed("--tls", servers=3)
    moved = feed.servers[1]
    tls = {"ssl": True, "ssl_ca_certs": str(feed.folder / "authority.pem"), "ssl_check_hostname": True}
    moved.redis(**tls).hset("NEW", "bid", "1.00")
    for server in feed.servers:
        server.stop()
        old = '"s2"\nhost = "127.0.0.1"'
        server.config.write_text(server.config.read_text().replace(old, old.replace("0.1", "0.2")))
    moved.host = "127.0.0.2"
    shutil.rmtree(moved.bundle / "tls")
    kestrel("certify", moved.host, "--authority", feed.folder, "--out", moved.bundle / "tls")
    feed.start()
    assert moved.redis(**tls).hget("NEW", "bid") == "1.00"


def test_a_bad_popularity_file_is_refused_before_any_server_reads_it(create, tmp_path):
    popularity = tmp_path / "popularity.csv"
    popularity.write_text("symbol,weight\nA,2\nB,heavy\n")
    assert "popularity.csv" in create("--popularity", popularity).stderr
    assert not (tmp_path / "feed").exists()
