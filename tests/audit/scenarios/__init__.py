"""What befalls a feed in one run. The load, the record and the checks are the same in all."""
import time
from collections.abc import Callable
from dataclasses import dataclass

from audit.feed import Feed
from audit.plan import LEAVER
from audit.scenarios import absence, access, clocks, disks, interfaces, keys, publishing, sites, weather


@dataclass
class Scenario:
    script: Callable[[Feed], None]
    servers: int | None = 3
    fakes_clocks: bool = False
    stormy: bool = False
    cache_factor: float | None = None


def faults(feed: Feed) -> None:
    feed.faults.run(time.time() + feed.plan.seconds)


def tour(feed: Feed) -> None:
    """The shortest way through a revocation, a late link, a change of key and a restore at a second site."""
    interfaces.page_through_a_long_prefix(feed)
    backup = feed.backup()
    access.revoke_behind_a_servers_back(feed)
    key = keys.rotate(feed)
    keys.install(feed.site, key, *feed.site.all, reload=True)
    clocks.rewind_the_link(feed)
    first, second = feed.site, sites.second_site(feed)
    keys.install(second, key, *second.all)
    feed.restore(second, backup, without=LEAVER)
    sites.take_over(feed, second, backup)
    feed.abandon(first)


SCENARIOS = {
    "faults": Scenario(faults, servers=None),
    "tour": Scenario(tour),
    "storm": Scenario(weather.weather_a_storm, stormy=True),
    "crowded": Scenario(weather.crowd_the_cache, stormy=True, cache_factor=0.7),
    "keys": Scenario(keys.change_keys),
    "sites": Scenario(sites.move_between_sites),
    "access": Scenario(access.revoke),
    "interfaces": Scenario(interfaces.use_interfaces),
    "loads": Scenario(publishing.load_files),
    "flood": Scenario(publishing.overfill_the_air),
    "five": Scenario(disks.replace_two_of_five, servers=5),
    "reboots": Scenario(disks.reboot_machines, servers=None),
    "lone": Scenario(disks.roll_back_a_lone_server, servers=1),
    "old-disks": Scenario(disks.roll_back_every_disk),
    "damage": Scenario(disks.damage_one_disk_at_a_time),
    "absence": Scenario(absence.change_behind_a_paused_server),
    "late-link": Scenario(clocks.delay_the_link),
    "clocks": Scenario(clocks.set_clocks_wrong, fakes_clocks=True),
    "lone-clock": Scenario(clocks.start_alone_an_hour_ahead, servers=1, fakes_clocks=True),
    "slow-majority": Scenario(clocks.leave_two_clocks_slow, fakes_clocks=True),
    "clock-glitch": Scenario(clocks.jump_ahead_for_a_moment, fakes_clocks=True),
    "small-glitch": Scenario(clocks.jump_a_little_ahead, fakes_clocks=True),
}
