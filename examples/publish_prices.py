"""Publishes lines of KEY,PRICE from standard input, each once and in order.

    python3 publish_prices.py PRICE_FIELD HOST:PORT...
"""

import csv
import sys

import kestrel

field, *servers = sys.argv[1:]

with kestrel.Publisher(servers) as publisher:
    for key, price in csv.reader(sys.stdin):
        publisher.send({key: {field: price}})
