"""One multiplier for all is asked about, once, where records look like bonds or contracts."""

import pytest

from harness import kestrel
from rig.programs import Failure

SHARES = "symbol,last,name\nAAA,10.00,Alpha Inc\nSGV,100.00,Short Treasury ETF\n"
BOND = "US912828ZZ01,98.50,Treasury 4% 2030\n"
OPTION = "AAA270618C00010000,2.00,Alpha Jun27 10 Call\n"


def test_create_asks(make_feed):
    with pytest.raises(Failure, match="1 like bonds, such as 'US912828ZZ01', and 1 like contracts"):
        make_feed(records=SHARES + BOND + OPTION, start=False)
    make_feed("--overrule", "multiplier", records=SHARES + BOND + OPTION, start=False)


def test_a_load_asks_about_each_kind_once(make_feed, tmp_path):
    def load(text, *options):
        (tmp_path / "next.csv").write_text(text)
        return kestrel(
            "load", tmp_path / "next.csv", "--config", feed.servers[0].config, *options, check=False
        )

    feed = make_feed(records=SHARES)
    assert "1 like bonds" in load(SHARES + BOND).stderr
    assert not feed.redis().exists("US912828ZZ01")
    assert load(SHARES + BOND, "--overrule", "multiplier").returncode == 0
    bonds = BOND + "US912828ZY02,99.50,Treasury 5% 2031\n"
    assert load(SHARES + bonds).returncode == 0
    assert "another: 1 like contracts" in load(SHARES + bonds + OPTION).stderr
