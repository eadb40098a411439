"""The traders' page, in headless Chromium."""

import contextlib
import http.client
import random
import resource
import signal

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from harness import SCHEMA, wait_until
from lines import carrying_air, terminal_on
from terminal_daemon import Daemon

MARKUP = "<img src=x onerror=document.title='run'>"


class Page:
    def __init__(self, browser, folder):
        self.browser, self.folder = browser, folder

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def choose(self, selector, text):
        file = self.folder / f"{selector[1:]}.csv"
        file.write_text(text)
        self.find(selector).send_keys(str(file))

    def run(self, script):
        return self.browser.execute_script(script)

    def symbols(self):
        """Of the rows that are drawn, from the top."""
        return self.run(
            "return [...document.querySelectorAll('#rows .row')].map(r => r.firstChild.textContent)"
        )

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


@pytest.fixture
def page(browser, daemon, tmp_path):
    browser.get("about:blank")
    browser.execute_cdp_cmd("Storage.clearDataForOrigin", {"origin": daemon.url[:-1], "storageTypes": "all"})
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    browser.get(daemon.url)
    browser.execute_script("sessionStorage.clear()")
    browser.refresh()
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
    assert "“Decimal mark” under Options" in page.wait_for("could be 1000 or 1.000")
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


def test_heavy_loss_is_named_with_the_wait_that_it_causes(page, make_feed, tmp_path):
    def lose_a_third(packet, out):
        if packet and chance.random() >= 1 / 3:
            out.sendto(packet, line)

    chance, line = random.Random(1), ("127.0.0.1", 7803)
    rows = "".join(f"K{number},1.00,USD,{chance.randbytes(100).hex()}\n" for number in range(20_000))
    schema = SCHEMA | {"valuation": SCHEMA["valuation"] | {"name": "name"}}
    # A cache that held the market could be full before the browser had asked, and then nothing would wait.
    feed = make_feed("--cache-bytes", 800_000, schema=schema, records="symbol,last,currency,name\n" + rows)
    config = terminal_on([line], feed, tmp_path / "lossy")
    with carrying_air(feed, lose_a_third), Daemon(feed, tmp_path / "lossy", config) as lossy:
        page.browser.get(lossy.url)
        page.choose("#holdings", "".join(f"K{number},1\n" for number in range(0, 20_000, 40)))
        text = page.wait_for("slowly, because packet loss is spoiling")
        assert "of 500 instruments in hand" in text and "s to go" in text
        wait_until(lambda: "packet loss" in str(lossy.call("/v1/status")[1]["warnings"]), "the warning")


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


def test_one_files_options_do_not_apply_to_the_next(page):
    page.choose("#holdings", 'symbol,quantity\nK0010,"1,500"\n')
    page.wait_for("could be 1500")
    page.find("summary").click()
    Select(page.find("[name=decimal_mark]")).select_by_value(",")
    page.wait_for("15.38")
    page.choose("#holdings", 'symbol,quantity\nK0010,"1,200"\n')
    page.wait_for("could be 1200")


def test_options_and_aliases_last_until_they_are_removed(page):
    page.choose("#holdings", "code,held\nten,2\n")
    page.wait_for("“Symbol column” under Options")
    page.find("summary").click()
    page.find("[name=key_column]").send_keys("code", Keys.TAB, "held", Keys.TAB)
    page.choose("#aliases", "this is no alias file\n")
    page.wait_for("of the aliases")
    page.find("summary").click()
    page.find("#remove-aliases").click()
    page.wait_for("not in the feed")
    page.choose("#aliases", "ten,K0010\n")
    page.wait_for("20.50")
    page.browser.get("about:blank")
    page.browser.back()
    page.wait_for("20.50")
    page.browser.refresh()
    page.wait_for("20.50")
    page.find("#close").click()
    page.browser.refresh()
    page.wait_for("Open a portfolio")


def test_a_converted_total_shows_its_parts_and_stays_selected(make_feed, browser, tmp_path):
    schema = SCHEMA | {"valuation": SCHEMA["valuation"] | {"rate_key": "{from}{to}"}}
    feed = make_feed(schema=schema, records="symbol,last,currency\nA,8,EUR\nB,1,USD\nEURUSD,1.25,USD\n")
    with Daemon(feed, tmp_path / "state") as daemon:
        browser.get(daemon.url)
        page = Page(browser, tmp_path)
        page.find("summary").click()
        page.find("[name=currency]").send_keys("usd", Keys.TAB)
        page.choose("#holdings", "A,3\nB,5\n")
        assert "35.00" in page.wait_for("5.00 USD + 24.00 EUR at 1.25")
        page.find("#totals span").click()
        feed.redis().hset("B", "last", "2")
        wait_until(lambda: page.run("return String(getSelection())") == "40.00")


def test_a_busy_terminal_is_tried_again(browser, feed, tmp_path):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with Daemon(feed, tmp_path / "state") as daemon, contextlib.ExitStack() as watches:
        browser.get(daemon.url)
        page = Page(browser, tmp_path)
        statuses = set()
        while 429 not in statuses:
            connections = [http.client.HTTPConnection("127.0.0.1", daemon.port) for _ in range(100)]
            for connection in connections:
                watches.callback(connection.close)
                connection.request("GET", "/v1/watch?key=K0001&interval_ms=10000")
            statuses = {watches.enter_context(connection.getresponse()).status for connection in connections}
        page.choose("#holdings", "K0666,1\n")
        page.wait_for("The terminal is busy")
        watches.close()
        page.wait_for("666.25")


CUT_OFF = """
    return [...document.querySelectorAll('#badge, #totals p, #cautions li, #rows .row > :nth-child(n+4)')]
        .filter(cell => cell.scrollWidth > cell.clientWidth + 1
            || cell.getBoundingClientRect().right > document.documentElement.clientWidth)
        .map(cell => cell.textContent);
"""


@pytest.mark.parametrize("width", [390, 900, 1280])
def test_a_large_portfolio_is_sorted_searched_and_kept(page, feed, daemon, tmp_path, width):
    screen = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    lines = [f"K{100 + n % 500:04},{n + 1}" for n in range(1997)] + [
        "K0700,-9000000",
        "K07,1",
        "BBB 21 JUN 24 190 C,",
    ]
    page.choose("#holdings", "\n".join(["symbol,quantity", *lines]))
    assert "no quantity: 'BBB 21 JUN 24 190 C'" in page.wait_for("1998 of 2000")
    wait_until(lambda: page.symbols()[:1] == ["K0700"], "the largest position")
    page.wait_for("−6,302,250,000.00 USD")
    assert page.run(CUT_OFF) == []
    page.browser.save_screenshot(str(tmp_path / "page.png"))

    page.find("#filter").send_keys("k07")
    wait_until(lambda: page.symbols() == ["K07", "K0700"], "the exact symbol first")
    page.find("[name=symbol]").click()
    page.find("#filter").send_keys(Keys.BACKSPACE * 2)
    page.run("document.getElementById('table').scrollTop = 30000")
    rows = wait_until(lambda: "K0100" not in (symbols := page.symbols()) and symbols)

    feed.servers[0].signal(signal.SIGSTOP)
    try:
        page.wait_for("The numbers are hidden")
        page.browser.save_screenshot(str(tmp_path / "stale.png"))
    finally:
        feed.servers[0].signal(signal.SIGCONT)
    page.wait_for("1998 of 2000")
    daemon.__exit__()
    try:
        page.wait_for("not answering")
    finally:
        daemon.__enter__()
    wait_until(lambda: page.symbols() == rows, "the same rows")
    assert page.run(
        "return [document.activeElement.id, document.getElementById('table').scrollTop, scrollY]"
    ) == ["filter", 30000, 0]

    page.browser.refresh()
    wait_until(lambda: page.symbols()[:2] == ["K07", "K0100"], "the same order")
