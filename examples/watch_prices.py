"""Watches the keys that start with a prefix under asyncio, for a number of answers.

    python3 watch_prices.py terminal.toml PREFIX FIELD ANSWERS
"""

import asyncio
import sys

import kestrel.aio


async def main(terminal_file: str, prefix: str, field: str, answers: str) -> None:
    left = int(answers)
    async with kestrel.aio.Terminal(terminal_file) as terminal:
        with await terminal.watch(fields=[field], prefix=prefix) as watch:
            async for update in watch:
                if update.answer is None:
                    print(f"{update.progress.cause}: {update.progress.reason}", file=sys.stderr)
                    continue
                cells = [f"{key}={record[field]!s}" for key, record in update.answer.items() if record]
                if update.answer.more:
                    cells.append("and more")
                print(update.answer.stamp.version, *cells, flush=True)
                if (left := left - 1) == 0:
                    return


asyncio.run(main(*sys.argv[1:]))
