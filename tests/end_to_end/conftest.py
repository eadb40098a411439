"""Fixtures for end-to-end tests. Every test runs in a network namespace that has only loopback."""

import contextlib
import itertools
import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

import surroundings
from harness import BUILD, RECORDS, SCHEMA, SHARED_DATA, Feed
from rig.network import enter_mount_namespace, enter_network_namespace
from rig.programs import run

sys.path.append(str(BUILD / "python"))
_feed_numbers = itertools.count()
QUIET = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
# These start first, so that they do not end last.
LONGEST_FILES = """audit plan machines_trial importing traders_page supervisor_model membership daemon_replies
    current_valuations demo layering publisher_access library_use""".split()
# tests/pytest.ini explains the marks. A test that needs `quiet_disk` keeps real time too.
MARKED_FILES = {
    "real_time": """audit bench closed_connections crowded_ports everything_at_once failing_destinations
        takeover witnesses""".split(),
    "packaged": ["library_use", "packages"],
    "computing": "check layering stages supervisor_model surroundings tidy".split(),
    "on_disk": """audit damaged_promise data_folders hung_disk library_use packages server_restarts
        state_folder""".split(),
}


def pytest_configure(config):
    config.pluginmanager.register(surroundings)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    places = {f"test_{name}.py": place for place, name in enumerate(LONGEST_FILES)}
    items.sort(key=lambda item: places.get(item.path.name, len(places)))
    for item in items:
        name = item.path.stem.removeprefix("test_")
        for mark, files in MARKED_FILES.items():
            if name in files:
                item.getparent(pytest.Module).add_marker(mark)
        if "quiet_disk" in item.fixturenames:
            item.add_marker("real_time")
        if _shares_a_fixture(item):
            item.add_marker(pytest.mark.xdist_group(name))


def _shares_a_fixture(item):
    """With `--dist loadgroup` one worker runs such tests of a file, in order. Any worker may run the rest."""
    fixtures = item._fixtureinfo.name2fixturedefs
    return any(each[-1].scope == "module" for name, each in fixtures.items() if name != "folder_of_the_file")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if not _failed_as_expected(item, call, report):
        _refuse_skip_in_ci(report)


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    _refuse_skip_in_ci((yield).get_result())


def _failed_as_expected(item, call, report):
    """Whether a test with a strict `xfail` mark ran and failed, which pytest reports as a skip."""
    return (
        hasattr(report, "wasxfail")
        and call.when == "call"
        and any(mark.kwargs.get("strict") for mark in item.iter_markers("xfail"))
        and not (call.excinfo and call.excinfo.errisinstance(pytest.xfail.Exception))
    )


def _refuse_skip_in_ci(report):
    if report.skipped and os.environ.get("CI") == "true":
        report.outcome = "failed"
        report.longrepr = f"in CI a skipped test is a failure: {report.longrepr}"
        vars(report).pop("wasxfail", None)


@pytest.fixture(scope="session", autouse=True)
def network_namespace():
    enter_network_namespace()


@pytest.fixture(scope="session", autouse=True)
def sanitizer_reports():
    """The folder where every sanitized program reports, since a test may ignore its output and its status."""
    folder = Path(tempfile.mkdtemp(prefix="sanitizers-"))
    # Otherwise the allocator reads the clock, and libfaketime's clock allocates.
    os.environ["ASAN_OPTIONS"] = f"log_path={folder}/report:allocator_release_to_os_interval_ms=-1"
    os.environ["ASAN_OPTIONS"] += ":handle_sigill=1"  # Undefined behaviour traps.
    os.environ["UBSAN_OPTIONS"] = f"log_path={folder}/report:print_stacktrace=1"
    os.environ["TSAN_OPTIONS"] = f"log_path={folder}/report:{os.environ.get('TSAN_OPTIONS', '')}"
    yield folder
    _fail_on_reports(folder)
    shutil.rmtree(folder)


@pytest.fixture(autouse=True)
def no_sanitizer_report(sanitizer_reports):
    yield
    _fail_on_reports(sanitizer_reports)


def _fail_on_reports(folder):
    reports = [file.rename(folder / f"seen-{file.name}") for file in list(folder.glob("report.*"))]
    if reports:  # Not by `pytest.fail`, which would pass for a known fault.
        raise AssertionError("\n".join(file.read_text(errors="replace") for file in reports))


@pytest.fixture(autouse=True)
def private_state_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))


@pytest.fixture
def quiet_disk(tmp_path_factory, monkeypatch):
    """A folder in memory, also for temporary files, where no other work on the machine holds up a sync."""
    folder = tmp_path_factory.mktemp("quiet")
    enter_mount_namespace()
    run("mount", "-t", "tmpfs", "none", folder)
    monkeypatch.setenv("TMPDIR", str(folder))
    yield folder
    run("umount", "--lazy", folder)


@pytest.fixture
def shared_data():
    if not SHARED_DATA.is_dir():
        pytest.skip("the sample market files are not beside the checkout")
    return SHARED_DATA


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    options = webdriver.ChromeOptions()
    profile = f"--user-data-dir={tmp_path_factory.mktemp('profile')}"
    for flag in ["--headless", "--window-size=1280,800", profile, *QUIET] + ["--no-sandbox"] * (
        os.geteuid() == 0
    ):
        options.add_argument(flag)
    options.ignore_local_proxy_environment_variables()
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as opened:
        yield opened


def _as_file(source, path):
    if isinstance(source, Path):
        return source
    path.write_text(source if isinstance(source, str) else json.dumps(source))
    return path


@contextlib.contextmanager
def _feed_maker(tmp_path_factory):
    feeds = []

    def make(*options, servers=1, schema=SCHEMA, records=RECORDS, rate=2_000_000, start=True, place=None):
        """`options` go to `kestrel create`. `schema` and `records` are paths or contents."""
        place = place or tmp_path_factory.mktemp("feed")
        number = next(_feed_numbers)
        arguments = ["--schema", _as_file(schema, place / "schema.json")]
        if records is not None:
            arguments += ["--records", _as_file(records, place / "records.csv")]
        if "--config" not in options:
            arguments += ["--servers", servers, "--rate", rate, "--port", 10_000 + 50 * number]
            arguments += ["--group", f"239.255.77.1:{7700 + number}"]
        feeds.append(Feed.create(place / "feed", *arguments, *options))
        return feeds[-1].start() if start else feeds[-1]

    try:
        yield make
    finally:
        for feed in feeds:
            feed.kill()
            for server in feed.servers:
                shutil.rmtree(server.data, ignore_errors=True)  # etcd takes 128 MB however little it holds.
        for server in (server for feed in feeds for server in feed.servers if server.log.exists()):
            print(f"--- {server.log}\n{server.log.read_text(errors='replace')[-4000:]}")


@pytest.fixture
def make_feed(tmp_path_factory):
    """Creates and starts feeds that end with the test."""
    with _feed_maker(tmp_path_factory) as make:
        yield make


@pytest.fixture(scope="module")
def make_module_feed(tmp_path_factory):
    """The same, for feeds that a file's tests share."""
    with _feed_maker(tmp_path_factory) as make:
        yield make


@pytest.fixture(scope="module")
def feed(make_module_feed):
    """One running server with the records K0001 to K1000, shared by a file's tests."""
    return make_module_feed()
