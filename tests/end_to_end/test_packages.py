"""What `make package` built, unpacked away from the checkout, running the main job on a real file."""

import csv
import io
import json
import os
import re
import shutil
import subprocess
import sys
import zipfile
from decimal import Decimal

import pytest

from harness import BUILD, DEADLINE_S, ROOT, SHARE_PRICES, kestrel
from rig import programs
from terminal_daemon import Daemon
from test_installed_manual import dead_links

PACKAGES = BUILD / "packages"


def run(*command, **environment):
    words = [str(word) for word in command]
    options = {"env": os.environ | environment, "cwd": "/", "text": True, "timeout": 3 * DEADLINE_S}
    return subprocess.check_output(words, **options)


@pytest.fixture
def installed(tmp_path, monkeypatch):
    if not PACKAGES.is_dir():
        pytest.skip("needs: make package")
    root = tmp_path / "root"
    for package in PACKAGES.glob("*.deb"):
        run("dpkg-deb", "--extract", package, root)
    offline = ["--no-index", "--no-cache-dir", "--target", root / "python"]
    run(sys.executable, "-m", "pip", "install", *offline, *PACKAGES.glob("*.whl"))
    monkeypatch.setattr(programs, "KESTREL", root / "usr/bin/kestrel")
    return root


def test_the_packages_hold_the_manual_the_alerts_and_the_dashboard(installed):
    manual = (installed / "usr/share/doc/kestrel").resolve()
    assert (manual / "README.md").is_file() and list(dead_links(manual)) == []
    shipped = {file.name for file in (installed / "usr/share/kestrel").iterdir()}
    assert shipped == {"server-alerts.yml", "terminal-alerts.yml", "dashboard.json", "layouts"}


def test_the_receivers_package_serves_a_desk_by_itself(feed, tmp_path):
    if not PACKAGES.is_dir():
        pytest.skip("needs: make package")
    (package,) = PACKAGES.glob("receiver/*.deb")
    run("dpkg-deb", "--extract", package, tmp_path / "root")
    assert (tmp_path / "root/lib/systemd/system/kestrel-terminal-upgrade.timer").is_file()
    (holdings := tmp_path / "holdings.csv").write_text("symbol,quantity\nK0002,4\n")
    with programs.using(tmp_path / "root/usr/bin/kestrel"), Daemon(feed, tmp_path / "state") as daemon:
        valued = kestrel("value", holdings, *daemon.options[:4], "--json")
        assert Decimal(json.loads(valued.stdout)["totals"][0]["value"]) == 9
        assert kestrel("files", "list", "--daemon", daemon.options[5]).stdout == ""
        assert "needs the package" in kestrel("upgrade", "--check", feed.folder, check=False).stderr


def test_the_manuals_commands_install_every_package_and_build_the_examples(feed, tmp_path):
    """They run as written, on a copy of this machine's system that ends with the test."""
    if not PACKAGES.is_dir() or os.stat("/etc").st_uid != 0:
        pytest.skip("needs: make package, and root")
    (block,) = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/apis.md").read_text(), re.S)
    page = (ROOT / "docs/install.md").read_text()
    assert [each for each in PACKAGES.glob("*.deb") if f"`{each.name.split('_')[0]}`" not in page] == []
    services = re.findall(r"^ +(apt install .*)$", page, re.M)
    (tmp_path / "build").symlink_to(BUILD)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    script = f"""cd {tmp_path}; mkdir changes; mount -t tmpfs none changes
        for top in etc usr var; do
          mkdir changes/$top changes/$top-work
          mount -t overlay -o lowerdir=/$top,upperdir=changes/$top,workdir=changes/$top-work none /$top
        done
        mount -t tmpfs none /run
        apt() {{ command apt --yes --no-install-recommends "$@"; }}
        {{ {block} (cd build/packages; {"; ".join(services)}) }} >&2
        kestrel --version
        for watcher in ./watch_prices ./poll_prices "venv/bin/python examples/watch_prices.py" \\
            "java -cp /usr/share/java/kestrel.jar:. WatchPrices"; do
          $watcher {feed.terminal_config} K0002 last 1
        done"""
    said = run("unshare", "--mount", "bash", "-ec", script, PATH="/usr/bin:/usr/sbin", PIP_NO_INDEX="1")
    version, *answers = said.splitlines()
    assert len(services) == 2 and version == kestrel("--version").stdout.strip()
    assert [answer.split()[1] for answer in answers] == ["K0002=2.25"] * 4


def test_the_packages_value_500_contracts_of_a_real_exchange_file(
    installed, shared_data, make_feed, tmp_path
):
    records = shared_data / "nse-fo-bhavcopy-20250224.csv.zip"
    with zipfile.ZipFile(records) as archive:
        rows = list(csv.DictReader(io.StringIO(archive.read(archive.namelist()[0]).decode())))
    prices = {row["FinInstrmNm"]: Decimal(row["ClsPric"]) for row in rows[::80][:500]}
    schema = json.loads(kestrel("draft", records, *SHARE_PRICES).stdout)
    feed = make_feed("--overrule", "multiplier", servers=3, schema=schema, records=records, rate=8_000_000)
    changed = next(iter(prices))
    prices[changed] = Decimal("1234.55")
    feed.redis().hset(changed, "ClsPric", "1234.55")

    holdings = tmp_path / "holdings.csv"
    holdings.write_text("symbol,quantity\n" + "".join(f"{key},3\n" for key in prices))
    total = 3 * sum(prices.values())
    valued = kestrel("value", holdings, "--price", "ClsPric", "--config", feed.terminal_config, "--json")
    assert Decimal(json.loads(valued.stdout)["totals"][0]["value"]) == total
    holdings.write_text(f"Instrument,Qty.,Avg. cost,LTP,Cur. val,P&L,Net chg.,Day chg.\n{changed},3,,,,,,\n")
    valued = kestrel("value", holdings, "--price", "ClsPric", "--config", feed.terminal_config, "--json")
    assert json.loads(valued.stdout)["layout"] == "zerodha"

    script = shutil.copy(ROOT / "examples/value_portfolio.py", tmp_path)
    positions = [f"{key}=3" for key in prices]
    said = run(
        sys.executable,
        script,
        feed.terminal_config,
        "ClsPric",
        *positions,
        PYTHONPATH=str(installed / "python"),
    )
    assert Decimal(said.split()[0]) == total

    library = installed / "usr/lib"
    flags = run(
        "pkg-config", "--cflags", "--libs", "kestrel", PKG_CONFIG_PATH=str(library / "pkgconfig")
    ).split()
    run("g++", "-std=c++20", ROOT / "examples/read_prices.cpp", "-o", tmp_path / "read", *flags)
    said = run(tmp_path / "read", feed.terminal_config, "ClsPric", *prices, LD_LIBRARY_PATH=str(library))
    assert {key: Decimal(price) for key, price in map(str.split, said.splitlines()[1:])} == prices
