"""The traders' page, in headless Chromium."""

import contextlib
import gzip
import http.client
import json
import random
import re
import resource
import signal

import pytest
from selenium.common.exceptions import ElementNotInteractableException
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from harness import SCHEMA, kestrel, wait_until
from lines import carrying_air, terminal_on
from rig.programs import Failure
from terminal_daemon import Daemon

MARKUP = "<img src=x onerror=document.title='run'>"


class Page:
    def __init__(self, browser, folder):
        self.browser, self.folder = browser, folder

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def choose(self, selector, text, name=None):
        file = self.folder / (name or f"{selector[1:]}.csv")
        file.write_text(text)
        self.find(selector).send_keys(str(file))

    def click_if_shown(self, selector):
        with contextlib.suppress(ElementNotInteractableException):
            self.find(selector).click()
            return True

    def run(self, script):
        return self.browser.execute_script(script)

    def resize(self, width):
        screen = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)

    def wait_until_restored(self):
        """The page's script ends once it has taken up the saved portfolio, or found none."""
        self.browser.execute_async_script("import('/page.js').then(() => arguments[0]())")

    def reload(self, words):
        self.browser.refresh()
        self.wait_until_restored()
        return self.wait_for(words)

    @contextlib.contextmanager
    def other_tab(self):
        url, first = self.browser.current_url, self.browser.current_window_handle
        self.browser.switch_to.new_window("window")
        try:
            self.browser.get(url)
            self.wait_until_restored()
            yield
        finally:
            self.browser.close()
            self.browser.switch_to.window(first)

    def symbols(self):
        """Of the rows that are drawn, from the top."""
        return self.run(
            "return [...document.querySelectorAll('#rows .row')].map(r => r.firstChild.textContent)"
        )

    def wait_for(self, words):
        """Gives all the text that can be seen once it has these words."""
        try:
            return wait_until(lambda: words in (text := self.find("body").text) and text, repr(words))
        except Failure as failure:
            raise Failure(f"{failure}, and the page shows {self.find('body').text[:2000]!r}") from None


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


def choose_decimal_mark(page, mark):
    menu = wait_until(lambda: page.browser.find_elements(By.CSS_SELECTOR, '[data-id="decimal mark"].open'))[0]
    Select(menu).select_by_value(mark)


def test_an_unclear_file_is_settled_by_a_choice_and_aliases(page):
    page.choose("#holdings", 'symbol,quantity\nfour,"1,000"\n')
    choose_decimal_mark(page, ".")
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


def test_one_files_choices_do_not_apply_to_the_next(page):
    page.choose("#holdings", 'symbol,quantity\nK0010,"1,500"\n')
    choose_decimal_mark(page, ",")
    page.wait_for("15.38")
    page.choose("#holdings", 'symbol,quantity\nK0010,"1,200"\n')
    choose_decimal_mark(page, ".")
    page.wait_for("12,300.00")


def test_options_and_aliases_last_until_they_are_removed(page):
    page.choose("#holdings", "symbol,quantity\nten,2\n")
    page.wait_for("not in the feed")
    page.find("summary").click()
    page.find("[name=price]").send_keys("ask", Keys.TAB)
    page.choose("#aliases", "this is no alias file\n")
    page.wait_for("an alias is a spelling")
    page.find("summary").click()
    page.find("#remove-aliases").click()
    page.wait_for("not in the feed")
    page.choose("#aliases", "ten,K0010\n")
    page.wait_for("21.00")
    page.browser.get("about:blank")
    page.browser.back()
    page.wait_for("21.00")
    page.browser.refresh()
    page.wait_for("21.00")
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
        feed.redis().pipeline().delete("EURUSD").hset("USDEUR", "last", "0.5").execute()
        assert "58.00" in page.wait_for("24.00 EUR at 2 (1 / USDEUR)")


def test_a_busy_terminal_is_tried_again(browser, feed, tmp_path):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with Daemon(feed, tmp_path / "state") as daemon, contextlib.ExitStack() as watches:
        browser.get(daemon.url)
        page = Page(browser, tmp_path)

        def open_a_hundred():
            connections = [http.client.HTTPConnection("127.0.0.1", daemon.port) for _ in range(100)]
            for connection in connections:
                watches.callback(connection.close)
                connection.request("GET", "/v1/watch?key=K0001&interval_ms=10000")
            return {watches.enter_context(connection.getresponse()).status for connection in connections}

        assert any(429 in open_a_hundred() for _ in range(20))
        page.choose("#holdings", "K0666,1\n")
        page.wait_for("The terminal is busy")
        watches.close()
        page.wait_for("666.25")


def test_closing_or_opening_files_in_one_tab_leaves_another_tabs_portfolio(page):
    page.choose("#holdings", "K0301,1\n")
    page.wait_for("301.25")
    with page.other_tab():
        page.wait_for("301.25")
        page.find("#close").click()
        page.reload("Open a portfolio")
    page.reload("301.25")
    with page.other_tab():
        page.wait_for("301.25")
        for number in range(310, 335):
            page.choose("#holdings", f"K0{number},1\n", f"{number}.csv")
            page.wait_for(f"{number}.25")
        page.reload("334.25")
    page.reload("301.25")


def test_a_replaced_portfolio_does_not_come_back_after_close(page):
    for number in (341, 342):
        page.choose("#holdings", f"K0{number},1\n", f"{number}.csv")
        page.wait_for(f"{number}.25")
    page.find("#close").click()
    page.reload("Open a portfolio")
    with page.other_tab():
        assert page.find("#file-name").text == ""


def test_a_saved_copy_says_when_it_was_read(page):
    page.browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
    page.run("Date.now = () => Date.UTC(2024, 2, 5, 9, 30)")
    page.choose("#holdings", "K0351,1\n")
    assert "saved copy" not in page.wait_for("351.25")
    text = page.reload("351.25")
    assert "saved copy, read 5 Mar 2024, 09:30 UTC" in text and "Open the file again" in text
    page.choose("#holdings", "K0352,1\n")
    text = page.wait_for("352.25")
    assert "saved copy" not in text and "Open the file again" not in text


@pytest.mark.parametrize(
    "selector, wrong, words",
    [
        ("#holdings", "Dear client,\nwe write to you about fees.\n", "Nothing valued"),
        ("#holdings", "apples,3\npears,4\n", "Nothing valued"),
        ("#holdings", "K0001,1\n" * (17 << 17), "too large"),
        ("#aliases", "this is no alias file\n", "an alias is a spelling"),
    ],
    ids=["letter", "unknown", "large", "aliases"],
)
def test_a_wrong_file_does_not_replace_a_good_one(page, selector, wrong, words):
    page.choose("#aliases", "mine,K0361\n")
    page.choose("#holdings", 'symbol,quantity\nmine,"1,000"\n', "good.csv")
    choose_decimal_mark(page, ".")
    page.wait_for("361,250.00")
    page.choose(selector, wrong, "wrong.csv")
    page.wait_for(words)
    with page.other_tab():
        page.wait_for("361,250.00")
    page.reload("361,250.00")
    for name in ("wrong.csv", "worse.csv"):
        page.choose(selector, wrong, name)
        wait_until(lambda: name in (text := page.find("body").text) and "Back to good.csv" in text)
    page.find("#back").click()
    assert "Back to" not in page.wait_for("361,250.00")


def test_a_file_that_is_mostly_unknown_replaces_a_good_one_only_when_kept(page):
    page.choose("#holdings", "K0363,1\n", "good.csv")
    page.wait_for("363.25")
    page.choose("#holdings", "apples,3\nK0364,1\npears,4\n", "wrong.csv")
    page.wait_for("364.25")
    page.reload("363.25")
    page.choose("#holdings", "apples,3\nK0364,1\npears,4\n", "meant.csv")
    page.wait_for("Keep this file instead")
    page.find("#keep").click()
    assert "Back to" not in page.reload("364.25")


def test_a_gzip_file_is_called_one(page, tmp_path):
    (tmp_path / "held.csv.gz").write_bytes(gzip.compress(b"K0001,1\n"))
    page.find("#holdings").send_keys(str(tmp_path / "held.csv.gz"))
    page.wait_for("gzip file: unpack it")


def test_a_long_valuation_does_not_hide_a_terminal_that_hangs(page):
    """After so long a line the next is allowed minutes, so only the terminal's status can end the wait."""
    states = page.browser.execute_async_script(
        """
        const done = arguments[0], states = [];
        window.fetch = (url, { signal }) => new Promise((_, reject) => (signal.onabort = reject));
        window.WebSocket = class {
          constructor(url) {
            const line = `{"state":"live","positions":[${"0,".repeat(5e6)}0]}`;
            import("/socket.js").then(async ({ proofOf }) => {
              await this.onmessage({ data: await proofOf(url.split("=")[1]) });
              this.onmessage({ data: line });
              setInterval(() => this.onmessage({ data: "" }), 200);
            });
          }
          send() {}
          close() {}
        };
        Promise.all([import("/stream.js"), import("/copies.js")]).then(async ([stream, { copyOf }]) => {
          const holdings = await copyOf(new File(["A,1"], "a.csv"));
          const call = () => stream.valuationCall({ holdings, options: {} });
          new stream.Stream(call, ({ state }) => states.push(state) > 1 && done(states));
        });
    """
    )
    assert states == ["live", "stale"]


def test_a_click_holds_the_page_up_no_longer_for_more_holdings(page):
    """Counts the positions that are looked at before the click returns, which no machine's speed changes."""
    looked_at = page.browser.execute_async_script(
        """
        const done = arguments[0], seen = new Set();
        import("/positions.js").then(({ showPositions }) => {
          const positions = Array.from({ length: 20000 }, (_, line) => ({
            line, key: `K${line}`, quantity: "1", price: "1", value: "1", currency: "USD",
            get symbol() { return seen.add(line), this.key; },
          }));
          const totals = [{ currency: "USD", value: "20000", positions: 20000 }];
          showPositions({ positions, totals, conversions: [] });
          seen.clear();
          document.querySelector("#headings [name=symbol]").click();
          done(seen.size);
        });
    """
    )
    assert looked_at < 10_000


def test_a_long_list_is_sorted_in_the_end_and_always_shows_the_latest_numbers(page):
    meanwhile, finally_ = page.browser.execute_async_script(
        """
        const done = arguments[0];
        import("/positions.js").then(async ({ showPositions }) => {
          const show = (price) => showPositions({
            positions: Array.from({ length: 20000 }, (_, line) => ({
              line, symbol: `K${(line * 7919 + 5) % 20000}`,
              quantity: "1", price, value: "1", currency: "USD",
            })),
            totals: [{ currency: "USD", value: "20000", positions: 20000 }], conversions: [],
          });
          const column = (n) =>
            [...document.querySelectorAll("#rows .row")].map((row) => row.children[n].textContent);
          const until = async (test) => { while (!test()) await new Promise((go) => setTimeout(go, 10)); };
          show("1");
          await until(() => column(0).length > 0);
          document.querySelector("#headings [name=symbol]").click();
          show("2");
          const prices = [...new Set(column(4))];
          await until(() => column(0)[0] === "K0");
          done([prices, column(0).slice(0, 5)]);
        });
    """
    )
    assert meanwhile == ["2"] and finally_ == ["K0", "K1", "K2", "K3", "K4"]


def test_a_file_that_is_still_waiting_outlasts_a_reload(page, feed):
    page.choose("#holdings", "K0371,1\n")
    page.wait_for("371.25")
    feed.servers[0].signal(signal.SIGSTOP)
    try:
        page.wait_for("The numbers are hidden")
        page.choose("#holdings", "K0372,1\n", "new.csv")
        page.wait_for("new.csv")
        page.reload("new.csv")
    finally:
        feed.servers[0].signal(signal.SIGCONT)
    page.wait_for("372.25")


def test_a_portfolio_that_the_browser_cannot_hold_says_so_and_leaves_no_older_one(page):
    page.choose("#holdings", "K0375,1\n")
    page.wait_for("375.25")
    chance = random.Random(1)
    rows = "".join(f"K0376,1,{chance.randbytes(1000).hex()}\n" for _ in range(5000))
    page.choose("#holdings", "symbol,quantity,note\n" + rows)
    assert "a reload will lose it" in page.wait_for("1,881,250.00")
    page.reload("Open a portfolio")


SAVE_AS_RELEASE_0_2 = """
    const [done, bytes] = [arguments[0], (text) => new TextEncoder().encode(text).buffer];
    const request = indexedDB.open("kestrel");
    request.onupgradeneeded = () => {
        const store = request.result.createObjectStore("portfolios", { autoIncrement: true });
        const aliases = { name: "aliases.csv", bytes: bytes("mine,K0381\\n") };
        const holdings = bytes('symbol,quantity\\nmine,"1,000"\\n');
        store.add({ name: "mine.csv", holdings, aliases, options: { decimal_mark: "." } });
        store.add({ name: "other.csv", holdings: bytes("K0382,1\\n"), options: {} });
    };
    request.onsuccess = () => done(request.result.close());
    sessionStorage.clear();
    sessionStorage.portfolio = 1;
"""


def test_a_portfolio_that_an_earlier_release_saved_is_taken_over(page):
    page.wait_until_restored()
    page.browser.execute_async_script(SAVE_AS_RELEASE_0_2)
    assert "saved copy, read at an unknown time" in page.reload("381,250.00")
    page.find("#close").click()
    page.reload("Open a portfolio")


def apply_rules(feed, folder, rules):
    (folder / "rules.json").write_text(json.dumps({"valuation": rules}))
    kestrel("schema", "--config", feed.servers[0].config, "--apply", folder / "rules.json")


def test_currencies_are_grouped_and_the_page_says_how_to_get_one_total(make_feed, browser, tmp_path):
    records = "symbol,last,currency\n7203,2500,JPY\nAAPL,165.03,USD\nF,12,USD\nSAP,150,EUR\nJPYUSD,0.01,USD\n"
    feed = make_feed(records=records)
    with Daemon(feed, tmp_path / "state") as daemon:
        browser.get(daemon.url)
        page = Page(browser, tmp_path)
        page.choose("#holdings", "7203,100\nF,1\nNONE,1\nSAP,2\nAAPL,1000\n")
        text = page.wait_for("4 of 5")
        assert page.symbols() == ["AAPL", "F", "7203", "SAP", "NONE"]
        assert re.findall(r"(?m)^\w+ · .*", text) == [
            "USD · 2 positions · 165,042.00 USD",
            "JPY · 1 position · 250,000.00 JPY",
            "EUR · 1 position · 300.00 EUR",
        ]
        assert page.find("#totals p").text.startswith("165,042.00")
        assert "operator adds a rate_key" in text
        for _ in range(2):
            page.find("[name=value]").click()
        assert page.symbols() == ["F", "AAPL", "7203", "SAP", "NONE"]
        page.find("[name=weight]").click()

        page.find("summary").click()
        page.find("[name=currency]").send_keys("USD", Keys.TAB)
        page.wait_for("No rate from EUR, JPY to USD: the feed's schema has no rate_key")
        page.find("[name=currency]").send_keys(Keys.BACKSPACE * 3, Keys.ESCAPE)
        apply_rules(feed, tmp_path, SCHEMA["valuation"] | {"rate_key": "{from}{to}"})
        page.wait_for("For one total")
        page.find("#currencies [value=USD]").click()
        text = page.wait_for("USD · 3 positions · 167,542.00 USD")
        assert "No rate from EUR to USD: the feed has no price for 'EURUSD'" in text
        assert page.symbols() == ["AAPL", "7203", "F", "SAP", "NONE"]


def test_a_refusal_by_the_feeds_rules_ends_when_they_are_restored(make_feed, browser, tmp_path):
    feed = make_feed()
    with Daemon(feed, tmp_path / "state") as daemon:
        browser.get(daemon.url)
        page = Page(browser, tmp_path)
        page.choose("#holdings", "K0391,1\n")
        page.wait_for("391.25")
        apply_rules(feed, tmp_path, None)
        assert "391.25" not in page.wait_for("does not say which field is the price")
        apply_rules(feed, tmp_path, SCHEMA["valuation"])
        page.wait_for("391.25")


def test_the_list_of_unknown_symbols_folds_and_stays_as_it_was_left(page, feed):
    page.choose("#holdings", "K0401,1\nNONE,1\n")
    page.wait_for("NONE: not in the feed")
    page.find("#cautions summary").click()
    feed.redis().hset("K0401", "last", "401.75")
    for text in (page.wait_for("401.75"), page.reload("401.75")):
        assert "1 of 2 positions could not be valued" in text and "not in the feed" not in text
    page.choose("#holdings", "K0402,1\n" + "".join(f"NONE{number},1\n" for number in range(40)))
    assert "not in the feed" not in page.wait_for("40 of 41 positions could not be valued")
    page.find("#cautions summary").send_keys(Keys.ENTER)
    feed.redis().hset("K0402", "last", "402.75")
    assert "NONE0: not in the feed" in page.wait_for("402.75")


def test_options_close_on_escape_and_on_a_click_elsewhere(page):
    page.choose("#holdings", "K0411,1\n")
    page.wait_for("411.25")
    page.find("summary").click()
    page.find("[name=price]").send_keys("volume", Keys.ESCAPE)
    assert not page.find("#option-form").is_displayed()
    assert page.browser.switch_to.active_element.text == "Options (1)"
    page.find("summary").click()
    assert page.find("#option-form").is_displayed()
    page.find("h1").click()
    assert not page.find("#option-form").is_displayed()


CUT_OFF = """
    return [...document.querySelectorAll('#badge, #totals p, #cautions li, #rows .row > :nth-child(n+4)')]
        .filter(cell => cell.scrollWidth > cell.clientWidth + 1
            || cell.getBoundingClientRect().right > document.documentElement.clientWidth)
        .map(cell => cell.textContent);
"""


CUT_NAMES = """
    return [...document.querySelectorAll('#file-name, #rows .row > :nth-child(-n+3)')]
        .filter(cell => cell.scrollWidth > cell.clientWidth + 1).map(cell => cell.textContent);
"""


def test_names_and_numbers_can_be_read_at_every_width(page, feed):
    feed.redis().hset("K0421", "name", "Toyota Motor")
    holdings = "symbol,name,quantity\nK0421,Toyota Motor,25000\nK0422,Apple Inc,-1000\n"
    page.choose("#aliases", "ten,K0010\n")
    page.choose("#holdings", holdings, "Portfolio_Positions_Jan-06.csv")
    page.wait_for("Company 422")
    for width in [*range(360, 1401, 20), 761, 1101]:
        page.resize(width)
        assert (page.run(CUT_NAMES), page.run(CUT_OFF)) == ([], []), width
        assert page.run("return document.documentElement.scrollWidth") <= width


@pytest.mark.parametrize("width", [390, 900, 1280])
def test_a_large_portfolio_is_sorted_searched_and_kept(page, feed, daemon, tmp_path, width):
    page.resize(width)
    lines = [f"K{100 + n % 500:04},{n + 1}" for n in range(1997)] + [
        "K0700,-9000000",
        "K07,1",
        "BBB 21 JUN 24 190 C,",
    ]
    page.choose("#holdings", "\n".join(["symbol,quantity", *lines]))
    assert "'BBB 21 JUN 24 190 C': skip" in page.wait_for("1998 of 1999")
    wait_until(lambda: page.click_if_shown("#reading"), "the panel, which a stale moment hides")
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
    page.wait_for("1998 of 1999")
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
