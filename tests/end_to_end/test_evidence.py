"""A write is acknowledged only on evidence that its channel can reach terminals."""

import contextlib
import secrets
import shutil
import signal
import subprocess
import time
import tomllib

import pytest
import redis

from harness import KESTREL, kestrel, wait_until
from rig.programs import running
from terminal_daemon import Daemon
from test_cut_link import ip, machines  # noqa: F401
from test_failing_destinations import router, volumes  # noqa: F401
from test_known_faults import known_fault
from test_links import set_air, terminal_file
from test_seats import seats, write_list

CHANNELS = "--channel", "options=K01", "--channel", "futures=K02"
NEAR, FAR, DESK = "127.0.0.1:9101", "127.0.0.1:9102", "127.0.0.1:9103"
SITE_GROUP, OTHER_GROUP = "239.254.1.1:9104", "239.253.1.1:9106"
FAR_HAS_OPTIONS = f'relays = [{{ address = "{FAR}", channels = "1" }}]'
CHANNEL_BYTE, FLOW_BYTE = "@th,104,8", "@th,112,8"  # Of a packet of the air, as nft names them.


def write(feed, key="K0001"):
    """Gives the value if it was acknowledged."""
    volume = next(volumes)
    with contextlib.suppress(redis.RedisError):
        feed.servers[0].redis().hset(key, "volume", volume)
        return volume


def arrives(feed, desk, key="K0001"):
    def shows():
        status, answer = desk.call(f"/v1/read?key={key}&timeout_ms=200")
        return status == 200 and int(answer["records"][0]["values"]["volume"] or 0) == volume

    volume = wait_until(lambda: write(feed, key), "an acknowledgement")
    return wait_until(shows, "the acknowledged write")


def refuses(feed, words, key="K0001"):
    """Waits until the status says so."""
    wait_until(lambda: words in " ".join((feed.servers[0].status() or {}).get("problems", [])), words)
    return [write(feed, key) for _ in range(3)] == [None] * 3


def relay(listen, *options):
    return running(KESTREL, "relay", "--listen", listen, *options)


def way_through_relays(way):
    """Gives the servers' destinations, and the outputs of the relay at NEAR. The way ends at FAR."""
    ways = {"to the only relay": [FAR], "to one of two": [NEAR, FAR], "to a further relay": [NEAR]}
    return ways[way], ("--to", OTHER_GROUP, "--interface", "lo") if FAR in ways[way] else ("--to", FAR)


def desk_on(address, feed, folder):
    interface = 'interface = "lo"\n' if address == SITE_GROUP else ""
    return Daemon(feed, folder / "desk", terminal_file(feed, folder, f'address = "{address}"\n{interface}'))


def add_witness(feed, desk, more=""):
    for server in feed.servers:
        with server.config.open("a") as settings:
            settings.write(f'[[witnesses]]\nname = "east"\naddress = "127.0.0.1:{desk.port}"\n{more}')


@contextlib.contextmanager
def dropping(match, hook="input"):
    rules = f"table ip evidence {{ chain c {{ type filter hook {hook} priority 0; {match} drop; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "evidence"], check=True)


@pytest.fixture
def card():
    """The interface card0, which takes packets and drops them once the far end of its cable is down."""
    ip("link add card0 up type bridge mcast_snooping 0; address add 198.51.100.1/24 dev card0")
    ip("link add near0 up master card0 type veth peer far0; link set far0 up")
    yield
    ip("link delete near0; link delete card0")


def test_a_destination_that_nothing_watches_must_be_declared(make_feed, tmp_path):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{DESK}"]')
    with desk_on(DESK, feed, tmp_path) as desk:
        feed.servers[0].start()
        assert refuses(feed, "list it in `unwatched`")
        feed.servers[0].stop()
        set_air(feed, f'unwatched = ["{FAR}"]')
        assert f"found {FAR}" in kestrel("serve", feed.servers[0].config, check=False).stderr
        set_air(feed, f'unwatched = ["{DESK}"]')
        assert arrives(feed.start(), desk)


def test_a_relay_answers_from_the_address_that_it_was_sent_to(make_feed):
    feed = make_feed(start=False)
    set_air(feed, 'destinations = ["127.0.0.50:9101"]')
    with relay("0.0.0.0:9101", "--to", SITE_GROUP, "--interface", "lo"):
        with dropping("udp sport 9101 ip saddr != 127.0.0.50"):
            wait_until(lambda: write(feed.start()), "an acknowledgement")


def test_the_air_passes_a_hop_that_drops_what_it_may_not_fragment(make_feed, tmp_path):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
        with dropping("udp dport { 9101, 9104, 10104 } ip frag-off & 0x4000 != 0"):
            assert arrives(feed.start(), desk)


def test_a_relay_vouches_only_for_its_own_channels(make_feed, tmp_path):
    feed = make_feed(*CHANNELS, start=False)
    set_air(feed, f'destinations = ["{NEAR}", "{FAR}"]', FAR_HAS_OPTIONS)
    to_site = "--to", SITE_GROUP, "--interface", "lo"
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(NEAR, *to_site, "--channels", "0,2"):
        with relay(FAR, *to_site, "--channels", "1"):
            assert arrives(feed.start(), desk, "K0100")
        assert refuses(feed, f"cannot send the air to {FAR}", "K0100")
        assert arrives(feed, desk, "K0200")


def test_a_relay_tells_of_the_relay_after_it(make_feed, tmp_path):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    outputs = "--to", FAR, "--to", SITE_GROUP, "--interface", "lo"
    with desk_on(DESK, feed, tmp_path) as desk, relay(NEAR, *outputs):
        with relay(FAR, "--to", DESK) as far:
            assert arrives(feed.start(), desk)
            far.send_signal(signal.SIGSTOP)
            try:
                assert refuses(feed, "cannot pass the air on")
            finally:
                far.send_signal(signal.SIGCONT)
            assert arrives(feed, desk)
        assert refuses(feed, "cannot pass the air on")


def test_a_hub_vouches_for_the_channels_that_its_relays_share_out(make_feed, tmp_path):
    feed = make_feed(*CHANNELS, start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    to_site = "--to", SITE_GROUP, "--interface", "lo"
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(NEAR, "--to", FAR, "--to", DESK):
        with relay(DESK, *to_site, "--channels", "0,2"):
            with relay(FAR, *to_site, "--channels", "1"):
                assert arrives(feed.start(), desk, "K0100")
            with relay(FAR, *to_site, "--channels", "2"):
                assert refuses(feed, "Channel options", "K0100")
                assert arrives(feed, desk)


def test_a_relay_tells_that_it_cannot_send_the_keys(make_feed):
    feed = make_feed(*CHANNELS, "--encrypted", start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
        feed.start()
        with dropping("ip daddr 239.254.17.1", hook="output"):
            assert refuses(feed, "cannot pass the air on")
        wait_until(lambda: write(feed), "publishing to resume")


def test_a_relay_tells_that_its_cable_is_out(make_feed, card):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with relay(NEAR, "--to", SITE_GROUP, "--interface", "card0"):
        feed.start()
        ip("link set far0 down")
        assert refuses(feed, "cannot pass the air on")


def test_a_relay_on_a_group_repeats_the_channels_after_an_unheard_one(make_feed, tmp_path):
    feed = make_feed(*CHANNELS)
    group = tomllib.loads(feed.terminal_config.read_text())["lines"][0]["address"]
    options = "--listen-interface", "lo", "--to", SITE_GROUP, "--interface", "lo"
    with dropping("ip daddr 239.255.78.1"), relay(group, *options):
        with desk_on(SITE_GROUP, feed, tmp_path) as desk:
            assert arrives(feed, desk, "K0200")


def test_a_lone_server_is_not_convinced_by_packets_that_never_left(make_feed, card):
    feed = make_feed("--interface", "card0")
    subprocess.run("tc qdisc add dev card0 root pfifo limit 0".split(), check=True)
    assert refuses(feed, "no destination that serves terminals")


@pytest.mark.parametrize("servers, hosts", [(1, 2), (3, 1)])
def test_a_routers_refusal_stands_with_shared_errors(make_feed, router, servers, hosts):  # noqa: F811
    ip(f"route add 203.0.113.0/24 via {router.host}")
    ip("route add blackhole 203.0.113.0/24", *router.wrapper)
    feed = make_feed(servers=servers, start=False)
    addresses = [f"203.0.113.{host + 1}:7701" for host in range(hosts)]
    set_air(feed, f"destinations = {addresses}", f"unwatched = {addresses}")
    feed.start()
    ip("route replace unreachable 203.0.113.0/24", *router.wrapper)
    assert refuses(feed, "cannot send the air")
    for _ in range(30):
        assert write(feed) is None
        time.sleep(0.5)
    ip("route replace blackhole 203.0.113.0/24", *router.wrapper)
    wait_until(lambda: write(feed), "publishing to resume")


@pytest.mark.parametrize("address", [DESK, SITE_GROUP])
def test_neither_silence_nor_a_restart_clears_a_witnesss_doubt(make_feed, tmp_path, address):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{address}"]', f'unwatched = ["{address}"]')
    desk = desk_on(address, feed, tmp_path)
    add_witness(feed, desk, f'behind = "{address}"\n')
    with contextlib.ExitStack() as fault:
        with desk:
            assert arrives(feed.start(), desk)
            fault.enter_context(dropping("udp dport { 9103, 9104, 10104 }"))
            assert refuses(feed, "no witness behind it hears")
        assert refuses(feed, "The witness east does not answer")
        feed.servers[0].stop()
        feed.servers[0].start()
        assert refuses(feed, "no witness behind it hears")
    with desk:
        assert arrives(feed, desk)


def test_nothing_is_acknowledged_while_a_witness_ignores_the_air(make_feed, tmp_path):
    feed = make_feed(start=False)
    server, desk = feed.servers[0], Daemon(feed, tmp_path / "desk")
    add_witness(feed, desk)
    with desk:
        assert arrives(feed.start(), desk)
        server.stop()
        subprocess.run(["cp", "-a", server.config.parent, tmp_path / "old"], check=True)
        kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", tmp_path / "new.key")
        shutil.copy(tmp_path / "new.key", server.config.with_name("signing.key"))
        assert arrives(feed.start(), desk)
        server.stop()
        server.lose_power()
        shutil.rmtree(server.config.parent)
        shutil.move(tmp_path / "old", server.config.parent)
        server.start()
        assert refuses(feed, "a witness ignores the air")


def test_no_write_is_acknowledged_while_one_of_two_sites_is_cut_off(make_feed, tmp_path):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}", "{FAR}"]')
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
        with relay(FAR, "--to", OTHER_GROUP, "--interface", "lo"):
            assert arrives(feed.start(), desk)
        assert refuses(feed, f"cannot send the air to {FAR}")
        assert refuses(feed, f'add "{FAR}" to the list `optional`')
        wait_until(lambda: desk.call("/v1/read?key=K0001&timeout_ms=200")[0] == 200, "the other site to read")
        set_air(feed, f'optional = ["{FAR}"]')
        feed.servers[0].process.send_signal(signal.SIGHUP)
        assert arrives(feed, desk)


@pytest.mark.parametrize("beside", ["another relay", "the group", "a relay before it"])
def test_no_write_is_acknowledged_once_any_relay_has_hung(make_feed, beside):
    feed = make_feed(servers=3, start=False)
    destinations = {"another relay": [NEAR, FAR], "the group": [FAR], "a relay before it": [NEAR]}[beside]
    set_air(feed, f"destinations = {destinations}", f"terminals_on_group = {beside == 'the group'}".lower())
    with relay(NEAR, "--to", SITE_GROUP if FAR in destinations else FAR, "--interface", "lo"):
        with relay(FAR, "--to", OTHER_GROUP, "--interface", "lo") as far:
            feed.start()
            for _ in range(2):  # On a busy machine the silence may be noticed first.
                wait_until(lambda: write(feed), "an acknowledgement")
                far.send_signal(signal.SIGSTOP)
                acknowledged = write(feed)
                far.send_signal(signal.SIGCONT)
                assert acknowledged is None


@pytest.mark.parametrize("port", [9101, 9102])
def test_a_third_lost_on_the_way_to_any_relay_stops_publishing(make_feed, port):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with relay(NEAR, "--to", FAR), relay(FAR, "--to", SITE_GROUP, "--interface", "lo"):
        feed.start()
        with dropping(f"udp dport {port} numgen random mod 100 < 35"):
            wait_until(lambda: refuses(feed, "repeats too little"), "refusals")
        wait_until(lambda: write(feed), "publishing to resume")


def test_no_write_is_acknowledged_once_the_only_witness_is_cut_off(make_feed, tmp_path):
    feed = make_feed(servers=3, start=False)
    set_air(feed, f'destinations = ["{DESK}"]')
    with desk_on(DESK, feed, tmp_path) as desk:
        add_witness(feed, desk, f'behind = "{DESK}"\n')
        assert arrives(feed.start(), desk)
        with dropping("udp dport 9103"):
            assert write(feed) is None
        assert arrives(feed, desk)


def write_much(feed, name=None):
    """Its report is too large for seals, and fills whole rows. Gives the name if it was acknowledged."""
    name = name or secrets.token_urlsafe(11_000)
    with contextlib.suppress(redis.RedisError):
        feed.servers[0].redis().hset("K0001", "name", name)
        return name


def test_a_witness_vouches_for_no_write_of_which_it_lacks_a_group(make_feed, tmp_path):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{DESK}"]')
    with desk_on(DESK, feed, tmp_path) as desk:
        add_witness(feed, desk, f'behind = "{DESK}"\n')
        assert arrives(feed.start(), desk)
        with dropping("udp dport 9103 ip length > 1400"):
            assert write_much(feed) is None
            assert refuses(feed, "has missed reports")
            assert refuses(feed, "no destination that serves terminals carries the air")
        assert arrives(feed, desk)


def test_a_relay_does_not_vouch_for_the_start_of_a_loss(make_feed):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
        feed.start()
        wait_until(lambda: write_much(feed), "an acknowledgement")
        with dropping("udp dport 9101 ip length > 1400"):
            assert write_much(feed) is None


def test_a_report_that_may_pass_a_filter_in_seals_is_held_back_or_read(make_feed, tmp_path):
    def shows(name):
        status, answer = desk.call("/v1/read?key=K0001&field=name&timeout_ms=200")
        return status == 200 and answer["records"][0]["values"]["name"] == name

    def is_held_back():
        if name := write_much(feed, secrets.token_hex(4000)):
            wait_until(lambda: shows(name), "the acknowledged write", deadline_s=10)
        return name is None

    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
        feed.start()
        first = wait_until(lambda: write_much(feed, secrets.token_hex(4000)), "an acknowledgement")
        wait_until(lambda: shows(first), "the first write")
        with dropping("udp dport 9101 ip length > 1400"):
            wait_until(is_held_back, "a write that is not acknowledged")


@pytest.mark.parametrize("way", ["to the only relay", "to one of two", "to a further relay"])
def test_a_filter_before_a_relay_stops_the_channel_that_it_drops(make_feed, tmp_path, way):
    feed = make_feed(
        *CHANNELS, "--channel", "tiny=K0300", "--cap", "tiny=200000", rate=4_000_000, start=False
    )
    destinations, onward = way_through_relays(way)
    set_air(feed, f"destinations = {destinations}")
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(NEAR, *onward):
        with relay(FAR, "--to", SITE_GROUP, "--interface", "lo"):
            assert arrives(feed.start(), desk, "K0300")
            with dropping(f"udp dport 9102 {CHANNEL_BYTE} 3"):
                assert write(feed, "K0300") is None
                assert arrives(feed, desk, "K0100")
            assert arrives(feed, desk, "K0300")


def test_a_filter_before_a_relay_that_drops_the_keys_stops_publishing(make_feed):
    feed = make_feed(*CHANNELS, "--encrypted", start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
        feed.start()
        with dropping(f"udp dport 9101 {CHANNEL_BYTE} 16"):
            assert refuses(feed, "no destination that serves terminals carries the air")
        wait_until(lambda: write(feed), "publishing to resume")


@pytest.mark.parametrize("way", ["to one of two", "to a further relay"])
def test_a_new_sender_acknowledges_nothing_until_every_relay_has_had_keys(make_feed, way):
    feed = make_feed(*CHANNELS, "--encrypted", start=False)
    destinations, onward = way_through_relays(way)
    set_air(feed, f"destinations = {destinations}")
    with relay(NEAR, *onward), relay(FAR, "--to", SITE_GROUP, "--interface", "lo"):
        feed.start()
        wait_until(lambda: write(feed), "an acknowledgement")
        feed.kill()
        with dropping(f"udp dport 9102 {FLOW_BYTE} 8"):
            feed.servers[0].start()
            enough = time.monotonic() + 8
            while time.monotonic() < enough:
                assert write(feed) is None
                time.sleep(0.05)
        wait_until(lambda: write(feed), "publishing to resume")


@pytest.mark.parametrize("way", ["to the only relay", "to one of two", "to a further relay"])
def test_a_filter_before_a_relay_that_drops_rows_and_sums_gets_no_write_acknowledged(make_feed, way):
    feed = make_feed(start=False)
    destinations, onward = way_through_relays(way)
    set_air(feed, f"destinations = {destinations}")
    with relay(NEAR, *onward), relay(FAR, "--to", SITE_GROUP, "--interface", "lo"):
        feed.start()
        wait_until(lambda: write_much(feed), "an acknowledgement")
        with dropping(f"udp dport 9102 {FLOW_BYTE} 2-4"):
            assert write_much(feed) is None
        wait_until(lambda: write_much(feed), "publishing to resume")


@pytest.mark.parametrize("relay_was_down", [False, True])
def test_a_start_of_all_waits_for_the_pages_only_after_an_outage(make_feed, tmp_path, relay_was_down):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}", "{FAR}"]')
    server = feed.servers[0]
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(FAR, "--to", OTHER_GROUP, "--interface", "lo"):
        with relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
            assert arrives(feed.start(), desk)
            if not relay_was_down:
                feed.kill()
        if relay_was_down:
            missed = server.status()["version"] + 200
            wait_until(lambda: server.status()["heard"] > missed, "an outage")
            feed.kill()
        with relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
            assert arrives(feed.start(), desk)
            assert (server.status()["given_up"] > 0) == relay_was_down


def test_a_relay_that_returns_too_late_for_a_replay_waits_for_the_pages(make_feed, tmp_path):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}", "{FAR}"]')
    to_site = "--to", SITE_GROUP, "--interface", "lo"
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(FAR, "--to", OTHER_GROUP, "--interface", "lo"):
        with relay(NEAR, *to_site):
            assert arrives(feed.start(), desk)
        missed = feed.servers[0].status()["version"] + 200
        wait_until(lambda: feed.servers[0].status()["heard"] > missed, "a long outage")
        with relay(NEAR, *to_site):
            assert arrives(feed, desk)
            assert feed.servers[0].status()["given_up"] > missed


def test_a_witness_with_no_seat_does_not_block_the_commands_that_give_it_one(make_feed, tmp_path):
    feed = make_feed("--encrypted", servers=3, start=False)
    set_air(feed, f'destinations = ["{DESK}"]')
    (tmp_path / "1").mkdir()
    desk = desk_on(DESK, feed, tmp_path / "1")
    add_witness(feed, desk, f'behind = "{DESK}"\n')
    with desk:
        for server in feed.servers:
            server.start()
        assert refuses(feed, "no witness behind it hears")
        seats(feed, "apply", write_list(tmp_path, {1: "*"}))
        seats(feed, "issue", 1, "--out", tmp_path)
    with desk:
        assert arrives(feed, desk)


def test_a_witness_of_some_channels_guards_those_of_an_unwatched_site(make_feed, tmp_path):
    feed = make_feed(*CHANNELS, start=False)
    set_air(feed, f'destinations = ["{DESK}"]', "terminals_on_group = true")
    settings = terminal_file(feed, tmp_path, f'address = "{DESK}"\n')
    settings.write_text('channels = ["options"]\n' + settings.read_text())
    with Daemon(feed, tmp_path / "desk", settings) as desk:
        add_witness(feed, desk, f'behind = "{DESK}"\n')
        feed.servers[0].start()
        assert refuses(feed, "list it in `unwatched` instead")
        feed.servers[0].stop()
        set_air(feed, f'unwatched = ["{DESK}"]')
        assert arrives(feed.start(), desk, "K0100")
        wait_until(lambda: write(feed), "an acknowledgement on another channel")
        with dropping("udp dport 9103"):
            assert write(feed, "K0100") is None


def test_no_write_is_acknowledged_once_the_only_relay_has_hung(make_feed):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with relay(NEAR, "--to", SITE_GROUP, "--interface", "lo") as only:
        feed.start()
        for _ in range(3):  # On a busy machine the silence may be noticed first.
            wait_until(lambda: write(feed), "an acknowledgement")
            only.send_signal(signal.SIGSTOP)
            acknowledged = write(feed)
            only.send_signal(signal.SIGCONT)
            assert acknowledged is None


@pytest.mark.parametrize("with_the_server", [False, True])
def test_a_relays_restart_does_not_hide_that_the_next_has_hung(make_feed, with_the_server):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with relay(FAR, "--to", SITE_GROUP, "--interface", "lo") as far, contextlib.ExitStack() as fault:
        with relay(NEAR, "--to", FAR):
            feed.start()
            far.send_signal(signal.SIGSTOP)
            fault.callback(far.send_signal, signal.SIGCONT)
            assert refuses(feed, "cannot pass the air on")
        if with_the_server:
            wait_until(lambda: any(feed.folder.glob("*/data/further-relays")), "the server to note the relay")
            feed.servers[0].stop()
            feed.servers[0].start()
        with relay(NEAR, "--to", FAR):
            assert refuses(feed, "a further relay that it feeds has yet to answer")
            for _ in range(20):
                assert write(feed) is None
                time.sleep(0.5)
            fault.close()
            wait_until(lambda: write(feed), "an acknowledgement")


def test_sighup_names_what_it_cannot_apply(make_feed):
    feed = make_feed()
    server = feed.servers[0]
    cap = 'caps = [{ channel = "opitons", rate_bits_per_s = 1000000 }]'
    set_air(feed, 'uplink = "silent"', f'destinations = ["{DESK}"]', "terminals_on_group = false", cap)
    with server.config.open("a") as settings:
        settings.write(f'[[witnesses]]\nname = "east"\naddress = "{DESK}"\n')
    server.process.send_signal(signal.SIGHUP)
    for name in "air.uplink", "air.terminals_on_group", "witnesses":
        wait_until(lambda: f"{name} has changed, but needs a restart" in server.log.read_text(), name)
    wait_until(lambda: "opitons" in " ".join(server.status()["problems"]), "the misspelt channel")


@known_fault("nothing comes back from there")
def test_no_write_is_acknowledged_that_is_lost_beyond_the_last_relay(make_feed, tmp_path):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}"]')
    with desk_on(DESK, feed, tmp_path) as desk, relay(NEAR, "--to", DESK):
        assert arrives(feed.start(), desk)
        with dropping("udp dport 9103"):
            if any(write(feed) or time.sleep(0.5) for _ in range(60)):
                pytest.fail("no terminal can get this write")


def test_a_dead_relay_stops_only_its_own_channel_after_a_restart(make_feed):
    feed = make_feed(*CHANNELS, start=False)
    set_air(feed, f'destinations = ["{NEAR}", "{FAR}"]', FAR_HAS_OPTIONS)
    with relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
        with relay(FAR, "--to", OTHER_GROUP, "--interface", "lo", "--channels", "1"):
            feed.start()
        feed.servers[0].stop()
        feed.servers[0].start()
        assert refuses(feed, f'add "{FAR}" to the list `optional`', "K0100")
        assert any(write(feed) or time.sleep(0.5) for _ in range(20)), "a channel that it never carried"


def test_a_silent_relay_is_not_excused_from_a_channel_that_it_once_left_out(make_feed):
    feed = make_feed(*CHANNELS, start=False)
    set_air(
        feed, f'destinations = ["{NEAR}", "{FAR}"]', 'relays = [{ address = "' + FAR + '", channels = "16" }]'
    )
    assert "such as" in kestrel("serve", feed.servers[0].config, check=False).stderr
    set_air(feed, "relays = []")
    with relay(NEAR, "--to", SITE_GROUP, "--interface", "lo"):
        with relay(FAR, "--to", OTHER_GROUP, "--interface", "lo", "--channels", "1") as far:
            wait_until(lambda: write(feed.start()), "an acknowledgement")
            far.send_signal(signal.SIGSTOP)
            try:
                assert refuses(feed, "the relay does not answer", "K0200")
            finally:
                far.send_signal(signal.SIGCONT)


def test_a_relay_that_restarts_is_sent_what_it_missed(make_feed, tmp_path):
    feed = make_feed(start=False)
    set_air(feed, f'destinations = ["{NEAR}", "{FAR}"]', "repair_window_s = 1")
    server, to_site = feed.servers[0], ("--to", SITE_GROUP, "--interface", "lo")
    with desk_on(SITE_GROUP, feed, tmp_path) as desk, relay(FAR, "--to", OTHER_GROUP, "--interface", "lo"):
        with relay(NEAR, *to_site):
            assert arrives(feed.start(), desk)
        time.sleep(1.2)  # The first packets are then too old to be sent again.
        with relay(NEAR, *to_site):
            assert arrives(feed, desk)
            assert server.status()["given_up"] == 0
