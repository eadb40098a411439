"""The traders' page, in headless Chromium."""

import os
import shutil
import signal

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from harness import SCHEMA, wait_until
from terminal_daemon import Daemon

MARKUP = "<img src=x onerror=document.title='run'>"
QUIET = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


class Page:
    def __init__(self, browser, folder):
        self.browser, self.folder = browser, folder

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def choose(self, selector, text):
        file = self.folder / f"{selector[1:]}.csv"
        file.write_text(text)
        self.find(selector).send_keys(str(file))

    def wait_for(self, words):
        """Gives all the text that can be seen once it has these words."""
        return wait_until(lambda: words in (text := self.find("body").text) and text, repr(words))


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed(schema=SCHEMA | {"valuation": SCHEMA["valuation"] | {"name": "name"}})


@pytest.fixture(scope="module")
def daemon(feed, tmp_path_factory):
    with Daemon(feed, tmp_path_factory.mktemp("state")) as running:
        yield running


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


@pytest.fixture
def page(browser, daemon, tmp_path):
    browser.get(daemon.url)
    return Page(browser, tmp_path)


def test_the_value_follows_the_feed_and_record_text_stays_text(page, feed):
    feed.redis().hset("K0002", "name", MARKUP)
    page.choose("#holdings", f"symbol,quantity\nK0001,100000000000000000\nK0002,0.1\n{MARKUP},1\n")
    text = page.wait_for("125,000,000,000,000,000.23")
    assert "1 of 3 positions could not be valued" in text and "not in the feed" in text
    wait_until(lambda: page.find("#rows").text.count(MARKUP) == 2)
    assert not page.browser.find_elements(By.TAG_NAME, "img")
    feed.redis().hset("K0001", "last", "2")
    page.wait_for("200,000,000,000,000,000.23")


def test_an_unclear_file_is_settled_by_options_and_aliases(page):
    page.choose("#holdings", 'symbol,quantity\nfour,"1,000"\n')
    page.wait_for("could be 1000 or 1.000")
    page.find("summary").click()
    Select(page.find("[name=decimal_mark]")).select_by_value(".")
    page.choose("#aliases", "four,K0004\n")
    assert "4,250.00" in page.wait_for("Company 4")


@pytest.mark.parametrize("stopped", ["feed", "terminal"])
def test_stale_hides_every_number_until_recovery(page, feed, daemon, stopped):
    send = feed.servers[0].signal if stopped == "feed" else daemon.process.send_signal
    page.choose("#holdings", "K0777,1\n")
    page.wait_for("777.25")
    send(signal.SIGSTOP)
    try:
        page.wait_for("The numbers are hidden")
        assert "777.25" not in page.browser.page_source
    finally:
        send(signal.SIGCONT)
    page.wait_for("777.25")


def test_more_tabs_than_a_browser_has_connections_are_all_live(page, feed, daemon):
    browser, first = page.browser, page.browser.current_window_handle
    try:
        for _ in range(8):
            browser.switch_to.new_window("window")
            browser.get(daemon.url)
            page.choose("#holdings", "K0888,1\n")
            page.wait_for("888.25")
        feed.redis().hset("K0888", "last", "888.75")
        for window in set(browser.window_handles) - {first}:
            browser.switch_to.window(window)
            page.wait_for("888.75")
    finally:
        for window in set(browser.window_handles) - {first}:
            browser.switch_to.window(window)
            browser.close()
        browser.switch_to.window(first)


def test_a_file_past_the_limit_is_refused(page):
    page.choose("#holdings", "K0001,1\n" * (17 << 17))
    page.wait_for("too large")
