"""What every end-to-end test needs: the rig in tests/rig, and a small market."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from rig.feed import Feed, Server  # noqa: E402, F401
from rig.programs import BUILD, DEADLINE_S, KESTREL, KESTREL_LAB, ROOT  # noqa: E402, F401
from rig.programs import vouching as kestrel  # noqa: E402, F401
from rig.programs import wait_until  # noqa: E402, F401

SHARED_DATA = ROOT.parent / "shared" / "data"

SCHEMA = {
    "key": "symbol",
    "fields": [
        {"name": "symbol", "type": "text", "width": 12},
        {"name": "bid", "type": "decimal", "scale": 2, "width": 8},
        {"name": "ask", "type": "decimal", "scale": 2, "width": 8},
        {"name": "last", "type": "decimal", "scale": 2, "width": 8},
        {"name": "currency", "type": "text", "width": 3},
        {"name": "volume", "type": "int", "width": 8},
        {"name": "name", "type": "text", "width": 24},
    ],
    "groups": [["bid", "ask", "last", "currency"]],
    "valuation": {"price": ["last", "bid"], "currency": "currency", "default_multiplier": 1},
}
# What `kestrel draft` must be told of a file of shares.
SHARE_PRICES = ("--multiplier", 1, "--currency", "as-given", "--no-price", 0)
RECORDS = "symbol,bid,ask,last,currency,volume,name\n" + "".join(
    f"K{n:04},{n}.00,{n}.50,{n}.25,USD,{n * 100},Company {n}\n" for n in range(1, 1001)
)
