"""A site takes later releases from the air. All is installed in the test's own folder."""

import contextlib
import os
import subprocess
import sys
import threading
import time

import pytest

from harness import DEADLINE_S, kestrel, wait_until
from lines import carrying_air, terminal_on
from rig import programs
from terminal_daemon import Daemon
from test_files import file_at, lossy_line, sending
from test_server_machine_faults import with_wall_clock

# A packet of format 5, after its checksum.
OTHER_FORMAT = bytes.fromhex("c8ea79f7") + b"\5" + bytes(20)


def own_release():
    return kestrel("--version").stdout.split()[1]


def later_release(step):
    """It is as long as this one's number."""
    return str(int(own_release()[0]) + step) + own_release()[1:]


def package(folder, release, script='exec "$program" "$@"'):
    """Its program is a script, so that it airs quickly. `$program` is this build, as that release."""
    program, tree = folder / f"kestrel-{release}", folder / release
    name = f"kestrel {own_release()}\0".encode()
    program.write_bytes(programs.KESTREL.read_bytes().replace(name, f"kestrel {release}\0".encode()))
    program.chmod(0o755)
    (tree / "usr/bin").mkdir(parents=True)
    (tree / "usr/bin/kestrel").write_text(f"#!/bin/sh\nprogram={program}\n{script}\n")
    (tree / "usr/ballast").write_bytes(os.urandom(200_000))
    (tree / "DEBIAN").mkdir()
    architecture = programs.run("dpkg", "--print-architecture").stdout.strip()
    control = f"Package: kestrel\nVersion: {release}\nArchitecture: {architecture}\n"
    (tree / "DEBIAN/control").write_text(control + "Maintainer: A\nDescription: a\n")
    programs.run("dpkg-deb", "--build", tree, folder / f"kestrel_{release}.deb")
    return folder / f"kestrel_{release}.deb"


class Site(Daemon):
    """Stands in for systemd: it restarts the daemon when that ends, and when the file `restart` appears."""

    def __init__(self, feed, folder, config):
        super().__init__(feed, folder / "state", config)
        self.state, self.releases, self.wish = folder / "state", folder / "releases", folder / "restart"
        self.environment = os.environ | {"KESTREL_RELEASES": str(self.releases)}
        self.environment |= {"HOME": "/", "XDG_CONFIG_HOME": ""}  # As the packaged service has no home.
        self.upgrading = [*self.options[:4], "--daemon", self.options[5], "--releases", self.releases]
        self.upgrading += ["--restart", f"touch {self.wish}; while [ -e {self.wish} ]; do sleep 0.05; done"]
        self.upgrading += ["--probation", 1]

    def __enter__(self):
        self.stop = threading.Event()
        self.keeper = threading.Thread(target=self.keep)
        self.keeper.start()
        return self

    def __exit__(self, *failure):
        self.stop.set()
        self.keeper.join()

    def keep(self):
        while not self.stop.is_set():
            process = subprocess.Popen([programs.KESTREL, "terminal", *self.options], env=self.environment)
            self.wish.unlink(missing_ok=True)
            while not self.stop.wait(0.1) and not self.wish.exists() and process.poll() is None:
                pass
            process.terminate()
            process.wait(DEADLINE_S)

    def call(self, *request):
        def attempt():
            with contextlib.suppress(ConnectionError):
                return Daemon.call(self, *request)

        return wait_until(attempt, "the daemon")

    def release(self):
        return self.call("/v1/files")[1]["release"]

    def await_file(self, file):
        wait_until(lambda: file_at(self, file.name).get("state") == "whole", file.name)

    def upgrade(self, *options):
        done = kestrel("upgrade", "install", *self.upgrading, *options, check=False)
        print(done.stderr, file=sys.stderr)
        return done

    def value(self):
        status, answer = self.call("/v1/value?portfolio=main")
        return status == 200 and (answer["totals"][0]["value"], answer["version"])


def test_a_lossy_site_ends_on_the_later_release_and_goes_back_from_a_broken_one(make_feed, tmp_path):
    feed = make_feed(rate=8_000_000)
    signing = ["--root", feed.folder / "root.key", "--release"]
    state = tmp_path / "state"
    # The package of 0.7.0 keeps its copy there, and leaves it to the release on trial.
    inner = f"mkdir -p {state}/before-trial; printf {later_release(1)} >{state}/before-trial/release"
    good = package(
        tmp_path, later_release(1), f'test -z "$KESTREL_ON_TRIAL" || {{ {inner}; }}; exec "$program" "$@"'
    )
    broken = package(
        tmp_path, later_release(2), f"rm -rf {state}/layouts; truncate -s 9 {state}/*.floor; exit 1"
    )
    with lossy_line(feed, tmp_path / "desk", 9182) as config:
        site = Site(feed, tmp_path, config)
        with sending(feed, good, *signing):
            with site:
                wait_until(lambda: file_at(site, good.name).get("received_bytes", 0) > 50_000, "a part")
            with site:
                site.await_file(good)
        with site:
            assert site.call("/v1/value?portfolio=main&save=1", "symbol,quantity\nK0002,4\n")[0] == 200
            total, version = wait_until(site.value)
            assert site.upgrade().returncode == 0
            assert not (site.releases / "before-trial").exists()
            wait_until(lambda: not (state / "before-trial").exists(), "the copy of the state to go")
        with site, sending(feed, broken, *signing):
            assert site.release() == later_release(1)
            assert wait_until(site.value)[0] == total
            site.await_file(broken)
            done = site.upgrade("--patience", 8)
            assert done.returncode == 1 and f"Release {later_release(1)} is back" in done.stderr
            assert site.release() == later_release(1)
            assert wait_until(site.value) > (total, version) and site.value()[0] == total
            assert not [each for each in site.call("/v1/status")[1]["warnings"] if "floor" in each]
            assert "has failed here" in site.upgrade().stderr
            asked = kestrel("read", "K0002", *site.options[:4], "--json", env=site.environment)
            assert '"2.25"' in asked.stdout


@pytest.mark.parametrize("ending", ["exit 1", 'exec "$program" "$@"'], ids=["fails", "reads on"])
def test_a_release_that_deletes_the_state_and_the_home_loses_nothing(make_feed, tmp_path, ending):
    feed = make_feed(rate=8_000_000)
    site = Site(feed, tmp_path, feed.terminal_config)
    site.environment["XDG_CONFIG_HOME"] = str(tmp_path / "home")
    broken = package(tmp_path, later_release(1), f"rm -rf {site.state} {tmp_path}/home; {ending}")
    with site, sending(feed, broken, "--root", feed.folder / "root.key", "--release"):
        assert site.call("/v1/value?portfolio=main&save=1", "symbol,quantity\nK0002,4\n")[0] == 200
        assert list((tmp_path / "home").rglob("saved/*"))
        total, _ = wait_until(site.value)
        site.await_file(broken)
        assert f"Release {own_release()} is back" in site.upgrade("--patience", 15).stderr
        assert site.release() == own_release() and wait_until(site.value)[0] == total


def test_a_withdrawn_release_is_not_installed_and_a_restart_does_not_offer_it(make_feed, tmp_path):
    feed = make_feed(rate=8_000_000)
    signing = ["--root", feed.folder / "root.key", "--release"]
    bad, good = package(tmp_path, later_release(2)), package(tmp_path, later_release(1))
    site = Site(feed, tmp_path, feed.terminal_config)
    with site, sending(feed, bad, *signing):
        site.await_file(bad)
    with sending(feed, good, *signing), Site(feed, tmp_path / "other", feed.terminal_config) as other:
        other.await_file(good)
    aired = []
    with carrying_air(feed, lambda packet, _: aired.append(packet or b"")):
        again = kestrel("files", "send", bad, *signing, "--config", feed.servers[0].config, check=False)
        heard = len(aired)
        wait_until(lambda: len(aired) > heard + 100, "more air")
    assert not any(bad.name.encode() in packet for packet in aired), "a site of 0.7.0 would act on it"
    assert again.returncode != 0 and "has withdrawn this release" in again.stderr
    with site:  # It was off for the whole of the later signing.
        assert site.upgrade().returncode == 0 and site.release() == own_release()
        wait_until(lambda: not file_at(site, bad.name), "the withdrawn package to go")
        with sending(feed, good, *signing):
            site.await_file(good)
        assert site.upgrade().returncode == 0 and site.release() == later_release(1)


def test_a_signing_that_was_refused_for_its_time_is_withdrawn_by_its_correction(make_feed, tmp_path):
    feed = make_feed(rate=8_000_000)
    signing = ["--root", feed.folder / "root.key", "--release"]
    bad, good = package(tmp_path, later_release(2)), package(tmp_path, later_release(1))
    (tmp_path / "offset").write_text("+1d")
    programs.run(*with_wall_clock(tmp_path / "offset"), programs.KESTREL, "files", "sign", bad, *signing)
    command = "files", "send", bad, "--config", feed.servers[0].config
    assert "ahead of the feed's time" in kestrel(*command, check=False).stderr
    with sending(feed, good, *signing), Site(feed, tmp_path, feed.terminal_config) as site:
        site.await_file(good)
    assert "has withdrawn this release" in kestrel(*command, check=False).stderr


def test_nothing_is_installed_where_another_user_could_replace_it(make_feed, tmp_path):
    feed = make_feed(start=False)
    releases = tmp_path / "above/releases"
    releases.mkdir(parents=True)
    (tmp_path / "link").symlink_to(releases)

    def complaint(folder):
        options = "--config", feed.terminal_config, "--state", tmp_path / "state", "--releases", folder
        return kestrel("upgrade", "install", *options, check=False).stderr

    for opened, mode in (releases, 0o1777), (releases.parent, 0o775):
        opened.chmod(mode)
        for name in releases, f"{releases}/", tmp_path / "link":
            assert "can be changed by another user" in complaint(name)
        opened.chmod(0o755)
    releases.parent.chmod(0o1777)
    assert "another user" not in complaint(releases)


def test_no_release_runs_that_another_user_could_have_written(tmp_path):
    releases, number = tmp_path / "releases", later_release(1)
    (releases / number).mkdir(parents=True)
    (releases / number / "kestrel").write_text("#!/bin/sh\necho launched\n")
    (releases / "current").symlink_to(number)
    for path in releases, releases / number, releases / number / "kestrel":
        path.chmod(0o755)

    def read(*options):
        return kestrel("read", *options, "--help", env=os.environ | {"KESTREL_RELEASES": str(releases)})

    assert read().stdout == "launched\n"
    assert "launched" not in read("--archive", tmp_path).stdout
    releases.chmod(0o777)
    done = read()
    assert "launched" not in done.stdout and "can be changed by another user" in done.stderr
    (releases / number / "kestrel").rename(tmp_path / "elsewhere")
    (releases / number / "kestrel").symlink_to(tmp_path / "elsewhere")
    assert "launched" not in read().stdout


def test_a_daemon_spans_the_day_on_which_the_air_changes(make_feed, tmp_path):
    """Only a line can change the format here. So the later release has a second one, which undoes that."""
    feed = make_feed(rate=8_000_000)
    config = terminal_on([("127.0.0.1", 9183)], feed, tmp_path / "desk")
    other = terminal_on([("127.0.0.1", 9184)], feed, tmp_path / "other")
    later = package(tmp_path, later_release(1), f'shift 3; exec "$program" terminal --config {other} "$@"')
    has_changed = threading.Event()

    def carry(packet, out):
        if packet:
            out.sendto(packet, ("127.0.0.1", 9184 if has_changed.is_set() else 9183))
            out.sendto(OTHER_FORMAT, ("127.0.0.1", 9183 if has_changed.is_set() else 9184))

    with carrying_air(feed, carry), Site(feed, tmp_path, config) as site:
        with sending(feed, later, "--root", feed.folder / "root.key", "--release", "--air-format", 5):
            site.await_file(later)
        assert "No other for its air" in site.upgrade().stderr
        with programs.running(programs.KESTREL, "upgrade", "follow", *site.upgrading):
            for change, release in (has_changed.set, later_release(1)), (has_changed.clear, own_release()):
                change()
                began = time.monotonic()
                wait_until(lambda: site.release() == release, "the other release")
                assert site.call("/v1/read?key=K0002&field=last")[1]["state"] == "live"
                print(f"answered {time.monotonic() - began:.1f} s after the change")
                wait_until(lambda: not (site.releases / "trial").exists(), "the trial's end")
                assert os.readlink(site.releases / "current") == release
