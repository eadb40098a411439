"""Values positions exactly, at one version.

    python3 value_portfolio.py terminal.toml PRICE_FIELD KEY=QUANTITY...
"""

import sys
from decimal import Decimal

import kestrel

terminal_file, field, *positions = sys.argv[1:]
quantities: dict[str, Decimal] = {}
for position in positions:
    key, quantity = position.rsplit("=", 1)
    quantities[key] = quantities.get(key, Decimal(0)) + Decimal(quantity)

with kestrel.Terminal(terminal_file) as terminal:
    answer = terminal.read(quantities, [field], timeout=120)

total = Decimal(0)
for key, record in answer.items():
    price = record[field] if record is not None else None
    if not isinstance(price, (Decimal, int)):
        sys.exit(f"{key} has no price")
    total += quantities[key] * price
print(f"{total} at version {answer.stamp.version}")
