"""A trader settles how a file is read on the page alone."""

import signal

import kestrel as library
import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from harness import SCHEMA, kestrel, wait_until
from terminal_daemon import Daemon
from test_current_valuations import with_slow_names
from test_traders_page import MARKUP, Page

RECORDS = """symbol,last,currency,name
AAPL,100,USD,Apple Inc
MSFT,200,USD,Microsoft Corp
BRK.B,300,USD,Berkshire Hathaway Inc
USD,40,USD,ProShares Ultra Semiconductors
"""


class Review(Page):
    def open(self, text, words):
        self.choose("#holdings", text)
        return self.wait_for(words)

    def control(self, name):
        """By its accessible name, once the total under the last choice is on the screen."""
        wait_until(lambda: self.find("body").get_attribute("data-state") == "live")
        selector = f'#review [aria-label="{name}"]'
        return wait_until(lambda: self.browser.find_elements(By.CSS_SELECTOR, selector), name)[0]

    def pick(self, name, choice):
        menu = self.control(name)
        self.browser.execute_script("arguments[0].dispatchEvent(new Event('pointerdown'))", menu)
        Select(menu).select_by_value(choice)

    def name(self, name):
        field = self.find("#portfolio-name")
        wait_until(lambda: field.get_attribute("value") == "", "a file with no name")
        field.send_keys(name, Keys.ENTER)

    def is_open(self, name):
        return self.control(name).get_attribute("value") == ""

    def shows(self, total, label=""):
        def summary():
            return self.run("const t = document.getElementById('totals'); return [t.innerText, t.className]")

        wait_until(lambda: (now := summary())[0].startswith(total) and now[1] == label, f"{label} {total}")

    def shows_unconfirmed(self, total):
        self.shows(total, "partial unconfirmed")

    def confirm(self, total):
        self.shows_unconfirmed(total)
        self.run(
            "window.landed = false; document.getElementById('confirm').onclick = () => { landed = true; }"
        )

        def press():
            """The button is off for as long as the feed is stale, which may begin just before the click."""
            if (button := self.find("#confirm")).is_enabled():
                button.click()
            return self.run("return landed")

        wait_until(press, "no open question")
        self.shows(total)


@pytest.fixture(scope="module")
def feed(make_module_feed):
    schema = SCHEMA | {"valuation": SCHEMA["valuation"] | {"name": "name"}}
    return make_module_feed(schema=schema, records=RECORDS)


@pytest.fixture
def daemon(feed, tmp_path):
    with Daemon(feed, tmp_path / "state") as daemon:
        yield daemon


@pytest.fixture
def page(browser, daemon, tmp_path):
    browser.get(daemon.url)
    return Review(browser, tmp_path)


def test_a_side_is_asked_with_nothing_preselected_and_tomorrows_file_needs_no_step(page):
    page.open("Symbol,Qty,Pos Dir\nAAPL,10,Long\nMSFT,2,Short\n", "Check how this file is read")
    assert page.is_open("Pos Dir is “Short”") and not page.find("#confirm").is_enabled()
    page.pick("Pos Dir is “Long”", "count")
    page.pick("Pos Dir is “Short”", "minus")
    page.confirm("600.00")
    page.choose("#holdings", "symbol;qty;pos dir\r\nMSFT;5;Long\r\n\r\nBRK.B;1;Short\r\n")
    page.shows("700.00")
    page.choose("#holdings", "Symbol,Qty,Pos Dir\nAAPL,10,Long\nMSFT,2,Closed\n")
    assert page.is_open("Pos Dir is “Closed”")


def test_two_rows_of_cash_have_a_choice_each(page):
    page.open("Account,Symbol,Quantity\n1001,AAPL,100\n1001,CASH,5000\n1002,CASH,2000\n", "Check how")
    page.pick("Line 3", "cash USD")
    page.pick("Line 4", "owed USD")
    page.pick("Role of Account", "free")
    page.confirm("13,000.00")


def test_a_short_in_one_portfolio_is_a_question_in_another(page):
    page.open("Book\nSymbol,Shares\nAAPL,50\nMSFT,10\n", "Check how")
    page.pick("Line 1", "skip")
    page.pick("Line 4", "minus")
    page.confirm("3,000.00")
    page.choose("#holdings", "Book\nSymbol,Shares\nBRK.B,1\nMSFT,10\n")
    page.shows_unconfirmed("2,300.00")
    assert page.is_open("Line 4")


def test_a_later_file_gets_the_choices_of_its_name_and_inherits_no_name(page):
    page.open("Symbol,Shares\nAAPL,50\nCASH,700\n", "Check how")
    page.pick("Line 3", "cash USD")
    page.name("Fund <b>A")
    page.confirm("5,700.00")
    page.choose("#holdings", "Symbol,Shares\nAAPL,60\nCASH,700\n")
    page.shows_unconfirmed("6,700.00")
    assert page.is_open("Line 3") and page.find("#portfolio-name").get_attribute("value") == ""
    assert page.find("#portfolio-names option").get_attribute("value") == "Fund <b>A"
    page.name("Fund <b>A")
    page.shows("6,700.00")
    page.reload("saved copy")
    page.shows("6,700.00")


def test_two_rows_of_one_symbol_have_an_alias_each(page):
    page.open("Instr,Pos\nBRK.B,1\nSAN,10\nSAN,100\n", "Check how")
    for line, key, total in [(3, "MSFT", "2,300.00"), (4, "AAPL", "12,300.00")]:
        page.control(f"Line {line}")
        page.find(f'input[data-id="alias line {line}"]').send_keys(key, Keys.ENTER)
        page.shows_unconfirmed(total)
    page.confirm("12,300.00")


def test_a_menu_in_use_outlasts_a_name_that_changes_its_row(page, feed):
    feed.redis().hset("LATE", mapping={"last": "10", "currency": "USD", "name": "Late Corp"})
    page.open("Symbol,Name,Quantity\nAAPL,Apple,1\nLATE,Late Corp,2\n", "Check how")
    page.shows_unconfirmed("120.00")
    wait_until(page.find("#confirm").is_enabled, "the names")
    menu = page.control("Line 3")
    page.browser.execute_script("arguments[0].dispatchEvent(new Event('pointerdown'))", menu)
    feed.redis().hset("LATE", "name", "Another Company")
    page.wait_for("1 question is open")
    Select(menu).select_by_value("minus")
    page.confirm("80.00")


def test_a_file_that_is_opened_again_keeps_its_options(page):
    page.open("Symbol,Quantity\nAAPL,5\n", "Read as the standard format")
    page.find("#options summary").click()
    page.find("[name=currency]").send_keys("USD", Keys.TAB)
    page.reload("saved copy")
    page.choose("#holdings", "Symbol,Quantity\nAAPL,5\n")
    wait_until(lambda: "saved copy" not in page.find("#read-at").text, "the new copy")
    assert page.find("#options summary").text == "Options (1)"


def test_short_cash_is_owed_and_a_count_on_a_short_row_is_not_ignored(page):
    page.open("Symbol,Pos Dir,Units\nAAPL,Long,100\nMSFT,Short,20\nUSD,Short,5000\n", "Check how")
    page.pick("Pos Dir is “Short”", "minus")
    page.pick("Line 4", "cash USD")
    page.pick("Line 3", "count")
    page.wait_for("conflicts with")
    page.pick("Line 3", "")
    page.confirm("1,000.00")


def test_a_confirmed_alias_can_be_removed(page):
    page.open("Book\nSymbol,Quantity\nAAPL,1\n", "Check how")
    page.pick("Line 1", "skip")
    page.control("The feed's key for AAPL").send_keys("MSFT", Keys.ENTER)
    page.confirm("200.00")
    page.find("#reading").click()
    page.control("The feed's key for AAPL").send_keys(Keys.BACKSPACE * 4, Keys.TAB)
    page.confirm("100.00")


def test_an_answer_moves_no_question_and_replaces_no_other_menu(page):
    page.open("Symbol,Qty,Code\nAAPL,10,X\nMSFT,2,Y\nBRK.B,1,Z\n", "Check how")
    page.pick("Code is “Z”", "skip")
    page.shows_unconfirmed("1,400.00")
    order = "return [...document.querySelectorAll('#questions select')].map((menu) => menu.dataset.id)"
    before, menu = page.run(order), page.control("Line 3")
    page.pick("Code is “X”", "skip")
    page.shows_unconfirmed("400.00")
    assert page.run(order) == before and page.control("Line 3") == menu


def test_a_filter_that_an_earlier_release_saved_outlasts_another_option(page):
    page.open("Book,Symbol,Quantity\nMine,AAPL,1\nHers,MSFT,1\n", "Check how")
    earlier = "{...JSON.parse(sessionStorage.own), options: {only: 'Book=Mine'}}"
    page.run(f"sessionStorage.own = JSON.stringify({earlier})")
    page.reload("Options (1)")
    page.find("#options summary").click()
    page.find("[name=currency]").send_keys("USD", Keys.TAB)
    page.wait_for("Options (2)")
    page.shows_unconfirmed("100.00")


def test_the_same_file_opened_again_keeps_its_choices(page):
    page.open("Book\nSymbol,Quantity\nAAPL,5\nMSFT,1\n", "Check how")
    page.pick("Line 4", "minus")
    page.reload("saved copy")
    page.choose("#holdings", "Book\nSymbol,Quantity\nAAPL,5\nMSFT,1\n")
    wait_until(lambda: "saved copy" not in page.find("#read-at").text, "the new copy")
    page.shows_unconfirmed("300.00")


def test_a_column_is_subtracted(page):
    page.open("Symbol,Buy Qty,Sell Qty\nAAPL,10,4\nMSFT,3,1\n", "Check how this file is read")
    assert page.is_open("Role of Sell Qty")
    page.pick("Role of Buy Qty", "quantity")
    page.pick("Role of Sell Qty", "subtract")
    page.confirm("1,000.00")


def test_one_of_two_quantities_is_chosen(page):
    page.open("Symbol,Trade Date Quantity,Settled Quantity\nAAPL,10,8\nMSFT,3,3\n", "Check how")
    page.pick("Role of Trade Date Quantity", "free")
    page.pick("Role of Settled Quantity", "quantity")
    page.confirm("1,400.00")


@pytest.mark.parametrize("title", ["EOD Positions", "Main book"])
def test_a_title_and_a_trailer_are_skipped(page, title):
    page.open(f"{title}\nSymbol,Quantity\nAAPL,1\nMSFT,1\nBRK.B,1\nTRAILER,3\n", "Check how")
    page.pick("Line 1", "skip")
    page.pick("Line 6", "skip")
    page.name("Book")
    page.confirm("600.00")
    page.choose("#holdings", f"{title}\nSymbol,Quantity\nAAPL,2\nMSFT,1\nTRAILER,2\n")
    page.name("Book")
    page.shows("400.00")


def test_opening_a_lines_menu_selects_nothing_else(page):
    page.open("Symbol,Quantity\nAAPL,1\nLeerverkäufe\nMSFT,1\n", "Check how")
    for name, choice in [("Line 2", "count"), ("Line 3", "")]:
        menu = page.control(name)
        page.browser.execute_script("arguments[0].focus()", menu)
        assert len(Select(menu).options) > 1 and menu.get_attribute("value") == choice


def test_aliases_are_typed_or_taken_from_the_near_matches(page):
    page.open("Symbol,Quantity\nBRK/B,1\naapl,1\nMSFT US Equity,1\nmine,5\n", "Nothing valued")
    if not page.find("#review").get_attribute("open"):
        page.find("#reading").click()
    for key, total in [("BRK.B", "300.00"), ("AAPL", "400.00"), ("MSFT", "600.00")]:
        wait_until(lambda: page.browser.find_elements(By.CSS_SELECTOR, f'button[value="{key}"]'))[0].click()
        page.shows_unconfirmed(total)
    page.control("The feed's key for mine").send_keys("AAPL", Keys.ENTER)
    page.name("Mine")
    page.confirm("1,100.00")
    page.choose("#holdings", "Symbol,Quantity\nBRK/B,2\nmine,1\n")
    page.name("Mine")
    page.shows("700.00")


def test_cash_is_not_taken_for_the_fund_of_its_name(page):
    page.choose("#aliases", "CASH,USD\n")
    page.open("Symbol,Quantity\nAAPL,1\nCASH,500\n", "Check how")
    page.pick("Line 3", "cash USD")
    page.confirm("600.00")


def test_a_cold_page_offers_no_confirmation_before_the_names_that_could_undo_it(browser, make_feed, tmp_path):
    feed, names = with_slow_names(make_feed)
    rows = "".join(f"{key},Tesco {key},1\n" for key in list(names)[::1000])
    with Daemon(feed, tmp_path / "state") as daemon:
        browser.get(daemon.url)
        page = Review(browser, tmp_path)
        page.choose("#holdings", "Symbol,Name,Quantity\n" + rows)

        def asks():
            assert page.run("const c = document.getElementById('confirm'); return c.disabled || c.hidden")
            assert page.run("const t = document.getElementById('totals'); return !t.innerText || t.className")
            return page.browser.find_elements(By.CSS_SELECTOR, "#review select.open")

        wait_until(asks, "the question about a name")


def test_a_long_file_shows_its_odd_rows_at_once_and_the_others_when_asked(page):
    page.open("Symbol,Quantity\n" + "AAPL,1\n" * 100 + "Loan,,5\n", "Show 60 more rows")
    assert page.is_open("Line 102")
    page.find("#all-rows").click()
    page.pick("Line 101", "skip")
    page.shows_unconfirmed("9,900.00")


def test_any_row_of_a_very_long_file_can_be_found_and_given_a_choice(page):
    page.open("Symbol,Quantity\n" + "AAPL,1\n" * 900 + "MSFT,5\nAAPL,2\n", "Check how")
    page.pick("A symbol has several rows. Are they added up?", "add")
    page.control("Find a row").send_keys("msft", Keys.ENTER)
    page.pick("Line 902", "minus")
    page.confirm("89,200.00")


def test_a_layout_that_another_tab_has_just_confirmed_is_named_and_can_be_confirmed_again(page):
    page.open("Symbol,Shares,Gain\nAAPL,1,5\nPrices are delayed\n", "Check how")
    first, url = page.browser.current_window_handle, page.browser.current_url
    page.browser.switch_to.new_window("tab")
    try:
        page.browser.get(url)
        page.choose("#holdings", "Symbol,Shares,Gain\nMSFT,1,5\nEnd of the list\n")
        page.confirm("200.00")
    finally:
        page.browser.close()
        page.browser.switch_to.window(first)
    wait_until(page.find("#confirm").is_enabled, "the first tab's total")
    page.find("#confirm").click()
    page.wait_for("just confirmed in another tab")
    page.confirm("100.00")


def test_a_terminal_that_hangs_while_a_layout_is_saved_is_said_not_to_answer(page, daemon):
    page.open("Symbol,Shares,Gain\nAAPL,1,5\n", "Check how")
    # The request waits until the terminal has stopped.
    page.run(
        "const { subtle } = crypto, sign = subtle.sign.bind(subtle);"
        "const gate = new Promise((open) => (window.release = open));"
        "subtle.sign = (...challenge) => gate.then(() => sign(...challenge))"
    )
    wait_until(page.find("#confirm").is_enabled, "no open question")
    page.find("#confirm").click()
    daemon.process.send_signal(signal.SIGSTOP)
    try:
        page.run("release()")
        page.wait_for("is not answering")
    finally:
        daemon.process.send_signal(signal.SIGCONT)
    page.shows("100.00")


def test_the_total_stays_in_view_in_a_low_window(page):
    size = page.browser.get_window_size()
    page.browser.set_window_size(1366, 680)
    try:
        page.open(
            "Symbol,Qty,Code\n" + "".join(f"AAPL,1,{code}\n" for code in "ABCDEFGHIJKLMNOP"), "Check how"
        )
        wait_until(lambda: page.run("scrollTo(0, 10000); return scrollY") > 100, "a page that scrolls")
        assert page.run(
            "const t = document.querySelector('#totals p'), {x, y} = t.getBoundingClientRect();"
            "return t.contains(document.elementFromPoint(x + 5, y + 5))"
        )
    finally:
        page.browser.set_window_size(**size)


def test_a_share_that_has_fallen_stays_in_the_total_when_the_rows_are_shown(page, feed):
    feed.redis().hset("FALL", mapping={"last": "100", "currency": "USD"})
    page.choose("#holdings", "Symbol,Quantity,Price\nFALL,10,100\n")
    page.shows("1,000.00")
    feed.redis().hset("FALL", "last", "55")
    page.shows("550.00")
    page.find("#reading").click()
    page.control("Line 2")
    page.shows("550.00")


def test_a_settled_reading_can_be_changed_and_is_then_unconfirmed(page):
    page.open("AAPL,1\nMSFT,1\n", "Read as the standard format")
    page.find("#reading").click()
    page.pick("Line 2", "minus")
    page.shows_unconfirmed("−100.00")
    page.reload("Check how")
    page.pick("Line 2", "")
    page.shows("300.00")


def test_a_file_in_another_language_is_valued_and_its_text_stays_text(page):
    page.open(f"{MARKUP}\nWertpapier;Stück;{MARKUP}\nAAPL;1,5;{MARKUP}\nMSFT;2;x\n", "Check how")
    page.shows_unconfirmed("550.00")
    assert page.find("#file-rows").text.count(MARKUP) >= 3
    assert not page.browser.find_elements(By.TAG_NAME, "img")


CUT_MENUS = """
    const ruler = document.createElement("canvas").getContext("2d");
    return [...document.querySelectorAll("#review select")].filter((menu) => {
        ruler.font = getComputedStyle(menu).font;
        return ruler.measureText(menu.selectedOptions[0].text).width > menu.clientWidth - 30;
    }).map((menu) => menu.ariaLabel);
"""


def test_the_review_needs_no_sideways_scroll_on_a_phone_and_cuts_no_menu(page):
    page.resize(390)
    page.open(
        "Instr,Description of the security,Pos,Avg\nAAPL,Apple Inc,1000000,90\nCASH,,5000,\n", "Confirm"
    )
    page.pick("Role of Avg", "unit cost")
    wait_until(lambda: "Take back" in page.control("Role of Avg").text)
    assert page.run(CUT_MENUS) == []
    table = page.find("#file-table")
    assert table.get_property("scrollWidth") == table.get_property("clientWidth") and "1000000" in table.text


def test_a_confirmed_layout_keeps_its_encoding_and_a_file_its_currency(page, feed, tmp_path):
    def choose(name, quantity):
        (file := tmp_path / name).write_bytes(f"Papier,Stück\nAAPL,{quantity}\nMSFT,1\n".encode("cp1252"))
        page.find("#holdings").send_keys(str(file))

    def set_option(name, text):
        page.run("document.getElementById('options').open = true")
        page.find(f"[name={name}]").send_keys(text, Keys.TAB)
        page.run("document.getElementById('options').open = false")

    choose("monday.csv", 1)
    page.wait_for("is not UTF-8")
    set_option("encoding", "cp1252")
    page.confirm("300.00")
    choose("tuesday.csv", 2)
    page.shows("400.00")
    assert page.find("[name=encoding]").get_attribute("value") == ""
    set_option("currency", "USD")
    choose("tuesday.csv", 3)
    page.shows("500.00")
    assert page.find("[name=currency]").get_attribute("value") == "USD"
    options = ["--config", feed.terminal_config, "--state", tmp_path / "state"]
    assert kestrel("value", tmp_path / "tuesday.csv", *options).stdout.startswith("Total 500.00")
    with library.Terminal(feed.terminal_config, state_folder=tmp_path / "state") as terminal:
        assert not terminal.portfolio((tmp_path / "tuesday.csv").read_bytes()).value().partial
        with pytest.raises(library.Refused, match="not UTF-8"):
            terminal.portfolio("Titre,Quantité\nAAPL,1\n".encode("cp1252"))


def test_a_name_that_is_given_after_confirming_keeps_the_choices(page):
    page.open("Named,Late\nAAPL,50\nCASH,700\n", "Check how")
    page.pick("Line 3", "cash USD")
    page.pick("Role of Late", "quantity")
    page.confirm("5,700.00")
    page.name("Late")
    page.shows_unconfirmed("5,700.00")
    assert not page.is_open("Line 3")
    page.confirm("5,700.00")


def test_confirm_takes_a_name_that_was_just_typed(page):
    page.open("Typed,Shares\nAAPL,50\nCASH,800\n", "Check how")
    page.pick("Line 3", "cash USD")
    page.shows_unconfirmed("5,800.00")
    wait_until(page.find("#confirm").is_enabled)
    page.find("#portfolio-name").send_keys("Typed")
    page.find("#confirm").click()
    page.shows("5,800.00")
    assert page.find("#portfolio-names option").get_attribute("value") == "Typed"


def test_a_skipped_row_is_named_and_asked_about_once_it_is_traded(page):
    page.open("Traded,Shares\nAAPL,50\nMSFT,10\n", "Check how")
    page.pick("Line 3", "skip")
    page.name("Skips")
    page.wait_for("Skipped: 10 of MSFT")
    page.confirm("5,000.00")
    page.choose("#holdings", "Traded,Shares\nAAPL,50\nMSFT,20\n")
    page.wait_for("Same portfolio: keep the name “Skips”")
    page.find("#same-portfolio").click()
    page.wait_for("whose row has changed")
    assert page.is_open("Line 3")
