"""Totals in one currency, from the pairs that markets quote."""

from harness import SCHEMA, kestrel, wait_until
from rig.programs import running
from server_rig import answered, wait_for_successor
from terminal_daemon import Daemon, behind_a_relay, next_update

RULES = {"rate_key": "{from}{to}", "cross_currency": "USD", "minor_units": {"GBp": ["GBP", 100]}}
MARKET = (
    "symbol,last,currency\nTOKYO,3000,JPY\nLONDON,800,GBp\nUSDJPY,100,JPY\nGBPUSD,1.25,USD\nEURUSD,2,USD\n"
)
HELD = "TOKYO,1\nLONDON,1\n"


def test_crosses_and_minor_units_are_of_the_prices_version_through_a_failover_and_a_fade(make_feed, tmp_path):
    feed = make_feed(servers=3, schema=SCHEMA | {"valuation": SCHEMA["valuation"] | RULES}, records=MARKET)
    relay = behind_a_relay(feed, config := tmp_path / "terminal.toml")

    def move(server, times):
        """Every price moves, and the total stays."""
        prices = {
            "TOKYO": 3000 * times,
            "USDJPY": 100 * times,
            "LONDON": 800 // times,
            "GBPUSD": 1.25 * times,
        }

        def send():
            batch = server.redis().pipeline()
            for key, price in prices.items():
                batch.hset(key, "last", price)
            return batch.execute()

        answered(send)

    def await_price(lines, price):
        def has_it(update):
            if "totals" not in update:
                return False
            assert update["totals"] == [{"currency": "EUR", "value": "20.00", "positions": 2}]
            return update["positions"][0]["price"] == price

        next_update(lines, has_it)

    with Daemon(feed, tmp_path / "state", config) as daemon, daemon.open(
        "/v1/value/watch?currency=EUR", HELD
    ) as lines:
        with running(*relay):
            await_price(lines, "3000.00")
            (old := feed.broadcaster()).kill()
            move(successor := wait_for_successor(feed, old), 2)
            await_price(lines, "6000.00")
        wait_until(lambda: daemon.call("/v1/status")[1]["state"] == "stale")
        move(successor, 4)
        with running(*relay):
            await_price(lines, "12000.00")
            (tmp_path / "held.csv").write_text(HELD)
            options = ["--config", config, "--state", tmp_path / "state", "--currency", "USD"]
            text = kestrel("value", tmp_path / "held.csv", *options).stdout
    assert text.startswith("Total") and "JPY converted to USD at 0.0025 (1 / USDJPY)" in text
