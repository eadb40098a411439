"""The operator's commands for the log's members, on real servers."""

import re
import shutil
import signal
import time

import pytest
import redis

from harness import kestrel, wait_until
from server_rig import edit_settings, members
from test_known_faults import known_fault
from test_old_disks import copy, log_of


def wait_for_words(server, words):
    wait_until(lambda: any(words in each["state"] for each in members(server)["members"]), words)


def publish(server, volume):
    def attempt():
        try:
            server.redis().hset("K0001", "volume", volume)
        except redis.RedisError:
            return False
        return True

    wait_until(attempt, "an acknowledgement")


def volumes(feed):
    return {server.redis().hget("K0001", "volume") for server in feed.servers}


def test_a_server_is_replaced_by_an_empty_one(make_feed):
    feed = make_feed(servers=3)
    first, _, lost = feed.servers
    assert [each["seat"] for each in members(first)["members"]] == ["voter"] * 3
    assert "is running" in kestrel("replace", "--config", first.config, lost.name, check=False).stderr
    assert "no server called" in kestrel("replace", "--config", first.config, "s9", check=False).stderr
    lost.kill()
    shutil.rmtree(lost.data)
    publish(first, 11)
    table = kestrel("members", first.config, check=False).stdout
    assert table.split()[:2] == ["SERVER", "VOTE"] and "does not answer" in table
    assert (
        "nothing can be lost" in kestrel("replace", "--config", first.config, lost.name, check=False).stdout
    )
    assert "have a quorum" in kestrel("recover", lost.config, check=False).stderr
    feed.start()
    assert volumes(feed) == {"11"}


def test_two_of_three_go_on_when_one_crashes_after_another_and_the_first_is_back(make_feed):
    feed = make_feed(servers=3)
    first, second, third = feed.servers
    first.kill()
    time.sleep(5)
    publish(third, 12)
    second.kill()
    first.start()
    wait_until(lambda: first.status().get("ready"), "its return")
    assert first.redis().hget("K0001", "volume") == "12"
    publish(first, 13)
    assert volumes(feed.start()) == {"13"}


def test_one_gone_and_one_restarted_waits_for_confirmation(make_feed):
    feed = make_feed(servers=3)
    first, restarted, gone = feed.servers
    publish(first, 12)
    gone.kill()
    restarted.lose_power()
    restarted.start()
    wait_for_words(first, f"waiting for {gone.name} to answer")
    wait_until(lambda: not members(first)["quorum"], "the loss of the quorum")
    refused = kestrel("replace", "--config", first.config, gone.name, check=False)
    assert refused.returncode == 1 and "Nothing has been changed" in refused.stdout
    assert not members(first)["quorum"]

    kestrel("replace", "--config", first.config, gone.name, "--confirm-off")
    wait_until(lambda: restarted.status().get("ready"), "the restarted server")
    assert restarted.redis().hget("K0001", "volume") == "12"
    publish(restarted, 13)
    assert volumes(feed.start()) == {"13"}


def test_replace_succeeds_only_with_a_quorum_though_it_has_only_just_gone(make_feed):
    feed = make_feed(servers=3)
    first, restarted, gone = feed.servers
    gone.kill()
    publish(first, 12)
    restarted.lose_power()
    restarted.start()
    kestrel("replace", "--config", first.config, gone.name, "--confirm-off")
    wait_until(lambda: restarted.status().get("ready"), "the restarted server")
    assert restarted.redis().hget("K0001", "volume") == "12"


def test_two_of_three_go_on_when_one_dies_just_as_a_pause_of_another_ends(make_feed):
    dead, other, paused = make_feed(servers=3).servers
    paused.signal(signal.SIGSTOP)
    time.sleep(8)
    dead.kill()
    paused.signal(signal.SIGCONT)
    publish(other, 12)


@pytest.mark.parametrize("leads", [True, False])
def test_a_planned_restart_beside_a_paused_server_needs_no_operator(make_feed, leads):
    feed = make_feed(servers=3)
    leaders = [each["name"] for each in members(feed.servers[0])["members"] if each["leads"]]
    leader, follower, paused = sorted(feed.servers, key=lambda server: server.name not in leaders)
    paused.signal(signal.SIGSTOP)
    time.sleep(6)
    publish(leader, 11)
    restarted = leader if leads else follower
    restarted.stop()
    restarted.start()
    publish(restarted, 12)


def test_an_unspent_permit_does_not_hide_the_loss_of_two_disks(make_feed):
    feed = make_feed(servers=3, start=False)
    *lost, unused = feed.servers
    for server in lost:
        server.start()
    kestrel("replace", "--config", lost[0].config, unused.name, "--confirm-off")
    publish(lost[0], 12)
    feed.kill()
    for server in lost:
        shutil.rmtree(server.data)
    for server in feed.servers:
        server.start()
    wait_for_words(unused, "s1 and s2 have lost their logs")
    unused.stop()
    kestrel("recover", unused.config, "--accept-loss-after", 0)
    publish(feed.start().servers[0], 13)


def lose_two_of_five(make_feed):
    feed = make_feed(servers=5)
    kept, lost = feed.servers[:3], feed.servers[3:]
    publish(kept[0], 15)
    for server in lost:
        server.kill()
        shutil.rmtree(server.data)
    publish(kept[0], 16)
    return feed, kept, kept[0].status()["lineage"]


def restart(servers):
    """As after a reboot."""
    for server in servers:
        server.lose_power()
    for server in servers:
        server.start()


def check_goes_on(servers, before, volume, new_lineage):
    """Gives the lineage, which only a start without a running quorum may change."""
    for server in servers:
        wait_until(lambda: server.status().get("ready") and members(server)["quorum"], server.name)
    (lineage,) = {server.status()["lineage"] for server in servers}
    assert lineage > before if new_lineage else lineage == before
    assert servers[0].redis().hget("K0001", "volume") == str(volume)
    publish(servers[0], volume + 1)
    return lineage


def test_three_of_five_restart_by_themselves_once_the_lost_two_are_replaced(make_feed):
    feed, kept, lineage = lose_two_of_five(make_feed)
    kestrel("replace", "--config", kept[0].config, "s4", "s5", "--confirm-off")
    for volume, count in enumerate((1, 3, 2), 16):
        restart(kept[:count])
        lineage = check_goes_on(kept, lineage, volume, new_lineage=count > 1)
    check_goes_on(feed.start().servers, lineage, 19, new_lineage=False)


@pytest.mark.real_time  # They must restart within the 3 s after which the lost two no longer vote.
@pytest.mark.parametrize("count", [1, 3])
def test_three_of_five_that_restart_first_go_on_when_the_lost_two_are_replaced(make_feed, count):
    _, kept, lineage = lose_two_of_five(make_feed)
    restart(kept[:count])
    wait_for_words(kept[0], "waiting for s4, s5 to answer")
    wait_until(lambda: not members(kept[0])["quorum"], "the loss of the quorum")
    kestrel("replace", "--config", kept[0].config, "s4", "s5", "--confirm-off")
    check_goes_on(kept, lineage, 16, new_lineage=True)


def cut_the_power(feed):
    """On a busy machine, one server's end can take so long that the others would remove it."""
    for server in filter(lambda each: each.running(), feed.servers):
        server.signal(signal.SIGKILL)
    for server in feed.servers:
        server.process.wait()
        server.lose_power()


def restart_five_with_two_empty_voters(make_feed):
    feed = make_feed(servers=5)
    publish(feed.servers[0], 16)
    lineage = feed.servers[0].status()["lineage"]
    cut_the_power(feed)
    for server in feed.servers[3:]:
        shutil.rmtree(server.data)
    restart(feed.servers)
    return feed, lineage


def waits_for_fear_of_a_copy(server):
    """Whether it does, or else goes on."""
    wait_until(lambda: "is an old copy" in log_of(server) or server.status().get("ready"), "its verdict")
    return not server.status()["ready"]


@known_fault("the disks look the same if a third is an old copy, which would hide a write")
def test_five_start_with_two_empty_disks(make_feed):
    feed, lineage = restart_five_with_two_empty_voters(make_feed)
    if waits_for_fear_of_a_copy(feed.servers[0]):
        pytest.fail("they wait for an operator")
    check_goes_on(feed.servers, lineage, 16, new_lineage=True)


def test_five_with_two_empty_voters_start_on_the_operators_word(make_feed):
    feed, lineage = restart_five_with_two_empty_voters(make_feed)
    first, _, _, *lost = feed.servers
    wait_for_words(first, "stop s4 and s5 and run `kestrel replace s4 s5 --confirm-off`")
    for server in lost:
        server.kill()
    kestrel("replace", "--config", first.config, "s4", "s5", "--confirm-off")
    check_goes_on(feed.start().servers, lineage, 16, new_lineage=True)


def test_five_start_with_two_empty_disks_that_no_longer_voted(make_feed):
    feed, kept, lineage = lose_two_of_five(make_feed)
    wait_until(lambda: [each["seat"] for each in members(kept[0])["members"][3:]] == ["none"] * 2, "removals")
    publish(kept[0], 16)
    feed.kill()
    check_goes_on(feed.start().servers, lineage, 16, new_lineage=True)


def stop_five_of_which_one_is_long_off(make_feed):
    feed = make_feed(servers=5)
    first = feed.servers[0]
    feed.servers[4].kill()
    wait_until(lambda: members(first)["members"][4]["seat"] == "none", "its removal")
    for volume in (15, 16):  # The second tells every disk that the removal is committed.
        publish(first, volume)
    lineage = first.status()["lineage"]
    cut_the_power(feed)
    return feed.servers, lineage


def test_four_of_five_with_an_empty_disk_go_on_by_the_command_that_they_name(make_feed):
    (*voters, _), lineage = stop_five_of_which_one_is_long_off(make_feed)
    shutil.rmtree(voters[3].data)
    restart(voters)
    wait_for_words(voters[0], "`kestrel replace s5 --confirm-off`")
    kestrel("replace", "--config", voters[0].config, "s5", "--confirm-off")
    check_goes_on(voters, lineage, 16, new_lineage=True)


def test_an_empty_disk_a_copy_and_a_silent_server_of_five_hide_no_write(make_feed, tmp_path):
    (*away, copied, emptied, silent), lineage = stop_five_of_which_one_is_long_off(make_feed)
    copy(copied.data, tmp_path / "copy")
    restart(holders := [copied, emptied, silent])
    wait_for_words(copied, "waiting for s1, s2 to answer")
    kestrel("replace", "--config", copied.config, "s1", "s2", "--confirm-off")
    check_goes_on(holders, lineage, 16, new_lineage=True)
    for server in holders:
        server.kill()
    copy(tmp_path / "copy", copied.data)
    shutil.rmtree(emptied.data)
    restart([*away, copied, emptied])
    assert waits_for_fear_of_a_copy(copied), copied.redis().hget("K0001", "volume")


def test_a_double_loss_needs_confirmation_and_starts_a_new_lineage(make_feed):
    feed = make_feed(servers=3)
    survivor, *lost = feed.servers
    publish(survivor, 14)
    lineage = survivor.status()["lineage"]
    for server in lost:
        server.kill()
        shutil.rmtree(server.data)
    for server in lost:
        server.start()
    wait_for_words(survivor, f"run `kestrel recover` on {survivor.name}")
    wait_until(lambda: not members(survivor)["quorum"], "the loss of the quorum")
    assert "in use" in kestrel("recover", survivor.config, check=False).stderr
    survivor.kill()

    version = int(
        re.search(r"--accept-loss-after (\d+)", kestrel("recover", survivor.config, check=False).stdout)[1]
    )
    assert (
        kestrel("recover", survivor.config, "--accept-loss-after", version + 1, check=False).returncode == 1
    )
    kestrel("recover", survivor.config, "--accept-loss-after", version)
    assert volumes(feed.start()) == {"14"}
    assert all(server.status()["lineage"] > lineage for server in feed.servers)


def test_members_names_the_best_disk_while_a_server_is_off(make_feed):
    feed = make_feed(servers=3)
    behind, best, off = feed.servers
    assert "best disk" not in kestrel("members", best.config, check=False).stdout
    behind.kill()
    publish(best, 17)
    feed.kill()
    behind.start()
    best.start()
    wait_until(lambda: all(each["version_on_disk"] for each in members(best)["members"][:2]), "the disks")
    assert members(off)["best_disk"] == best.name
    assert f"{best.name} has the best disk" in kestrel("members", best.config, check=False).stdout


def test_status_says_when_its_settings_and_the_servers_list_different_servers(make_feed):
    feed = make_feed(servers=5)
    first, last = feed.servers[0], feed.servers[-1]
    edit_settings(first, rf'^\[\[servers\]\]\nname = "{last.name}"\nhost = .*\nport = .*\n', "")
    edit_settings(first, r'^\[\[servers\]\]\nname = "s4"\nhost = .*\nport = .*\n', "")
    status = kestrel("status", first.config, check=False)
    assert status.returncode == 1 and "s1 runs with s4, s5, which these settings lack" in status.stdout
