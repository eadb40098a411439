# Holdings files, and serving them over HTTP

## Refuse or flag, never guess

A valuation that is wrong looks just like one that is right. So each doubt in a file either stops the load, naming the line, or
leaves that line unvalued and the total partial.

- **The decimal mark** is settled by the quantities themselves, not by the separator or the headers' language: the German sample
  has commas for both. If no quantity tells and one could be read both ways, the load stops.
- **Cash** comes from the asset class or a name like `USD CASH`. Both samples price cash at 100.00, so the file's price is no use,
  and the quantity is the amount.
- **A matching ticker is not a matching instrument.** Loading the S&P 500 sample against the synthetic market "valued" 21 lines
  by coincidence, some in Swiss francs. We saw that in a screenshot, and added the check against the file's market currency.
- **Names have a watch of their own.** They sit in a slow group, and one read of names and prices would make the total wait for them.
- **Rates are a dependent read**, since the answer says which currencies are needed. The watch is widened and asked again, so
  prices and rates are always one answer. Inverse rates are left out because division is not exact.
- **Amounts have no size limit.** Quantity × price × multiplier × rate can pass 128 bits.

We tried 188 re-saved forms of three files. The first run had one silent difference (`MARKTWÄHRUNG` in capitals was not
recognised, so a cash line went unvalued) and three needless refusals (a disclaimer outside the first column). Now 171 give the
same holdings, and 17 are refused with a cause: they have no holdings, or a quantity such as `n/a`.

## JSON

Values are strings, because a nanosecond timestamp or an 18-digit price does not survive a JSON number in most readers. The
first version built a tree and printed it (a703ce2). Writing records straight into the text, and calling the library only for
strings that need escapes, was the largest gain outside the core. Thread CPU time, the median of 15, on a busy machine:

| | Tree | Direct (7ea1bc4) |
|---|---|---|
| An answer of 500 records | 0.90 ms | 0.10 ms |
| An answer of 50,000 | 82 ms | 19 ms |
| A valuation of 500 positions | 3.1 ms | 0.32 ms |
| A valuation of 50,000 | 223 ms | 42 ms |

We had expected Python's `Decimal` objects or HTTP to be the worst gap. They were not: when first timed at full size, 500 new
keys took 23 to 26 ms through all three interfaces, and a profile put it in decoding pages. Searching key pages and
decoding only a segment brought the median to 9 to 13 ms at load averages of 40 to 800, which still misses 10 ms.

## What cpp-httplib does by default

The first daemon ran on it. [daemon.md](daemon.md) says why the present one does not.

| Default | Consequence | In 0.1.0 |
|---|---|---|
| A connection stays open after a refusal whose body was not read | The body is read as the next request, with no `Origin`. We had closed it after our own origin check, but an overlong URL is refused before that check, and a test got a second reply that way. | Every such refusal closes the connection. |
| `SO_REUSEPORT` | A second daemon would silently take half the requests. | It is refused. |
| A backlog of 5, and Nagle's algorithm | Stalls on bursts and on small replies. | 128, and off. |
| A thread for each connection | Watches could take every thread. | At most 48 calls on 96 threads, then 429. |
