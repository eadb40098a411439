# Many batches in flight on one connection

**The problem.** A version commits every 25 ms, and a write is acknowledged only once it has been heard on the air.
A publisher that waits for each reply made 40 writes a second. The target is 200,000, from stock Redis clients, which
expect replies in order and reads that see their own earlier writes.

Figures are from a shared machine with a load average between 60 and 180, and differ by a quarter between runs.

## Order

| For a read behind unanswered writes | |
|---|---|
| Wait for the writes, then read the store | The first plan, never built: alternating writes and reads would take a version a pair. |
| Send the read down the same ordered stream, as a batch | Shipped in 0.2.0. The pairs share versions, but every row read passes through the replicated log. |
| Wait, but let later writes to other keys go ahead | Not built. A read could see another publisher's reaction to a write that was sent after it. |
| **Use the stream for 512 bytes of rows a write, and wait beyond that** | Chosen. Order stays strict, and a write with one ordinary record read back still shares a version. |

Two connections sent one small write before every 50 reads of 8,000 bytes, for 20 s, on a busy machine. In the stream they read 283 MB and
added 567 MB to the log, and another publisher waited up to 0.8 s. With the allowance they read 80 MB and added 0.2 MB, and it waited 0.1 s.
Reads inside a `MULTI` that writes always pass through the log, at most 4 MiB a version, since they are part of the batch's receipt.

A read with nothing before it goes to the store, up to 1,024 keys for one trip through the log.

## The window

| Unanswered commands allowed | 2 million plain writes |
|---|---|
| 32 MiB a connection, about 55,000 (df5fbfa) | 122,000 a second |
| 72 MiB | 149,000 a second |
| 64 MiB a connection (6bdcece), on four connections | Hundreds of thousands of refusals |
| **64 MiB, shared among busy connections** | 134,000 a second on four connections, and no refusal |

The first guess was that parsing held it back. The front door took 2.2 µs a plain write and 0.8 µs inside a
`MULTI`, and no thread was busy even half the time. Under load an acknowledgement takes about 400 ms, so the window was
the limit. Widening it was half right: four wide windows overran the server's queue of 250,000 batches, which refused
what could simply have been read later. It was found by a benchmark, since no test had flooded several connections
with small writes. One does now.

Plain writes still miss 200,000 a second, which `MULTI`s of 20 pass. Joining neighbouring plain writes into one batch
would close the gap. It was not built, because a record that grows past its limit is found only when the batch is
planned, and would then take its innocent neighbours with it. Preloading jemalloc cut the times from 16 to 19 s down
to 13 s in one pair of trials, since batches are freed on other threads than the one that made them.

## SCAN's cursor

Redis promises every key that stays throughout a walk, and clients want the cursor to be a number. Our records move
between pages, and keys share prefixes far longer than 64 bits.

| Cursor | Why not |
|---|---|
| The record's id | A split moves a record behind the cursor, and it is missed. |
| The key's first bytes | Whole markets share them. |
| An index into a table on the server | Lost in a failover. |
| **The next key's id and 28 bits of its hash, with the table as a fallback, and a fresh start as the last resort** | Chosen. A fresh start repeats keys, which Redis allows. |

It can miss keys only if the slot is refilled by a key with the same 28 bits. Redis's default `COUNT` of 10 gave
`redis-cli --scan` 4,000 keys a second, because each call passes through the log. That was the worst gap in the
timings. At 1,000 it gives 330,000.

## A refusal that no client misreports

go-redis reported `TRYAGAIN` for a write that had committed. Its source shows two ways. It resends a command after a
lost connection or a timeout, on any connection of its pool. And when a pipeline's first reply is `TRYAGAIN`, it resends
the whole pipeline, with the commands that committed. ioredis, Lettuce and redis-py 6 have the first way only, on a new
connection. Jedis resends nothing by default.

| Option | Why not |
|---|---|
| Spell the refusal so that go-redis does not know it | Ends the second way only. The first misreports any refusal, whatever its code. |
| Remember the writes that may have committed, by their contents | The usual resend follows a crash, which loses that memory, or goes to another server. |
| Close the connection in place of `TRYAGAIN`, for libraries known from `CLIENT SETINFO` | Shipped in 0.2.0, and wrong. ioredis before 5.8 and iovalkey resend without naming themselves, and reported `TRYAGAIN` for a stored write. Any list fails in the unsafe direction. |
| Close the connection for every plain write | A publisher never learns the cause, and a library that resends would spin on a full link. |
| Say `TRYAGAIN` once a connection has settled | go-redis resends on any connection of its pool, however old. |
| **Another error, `REFUSED`, for every plain write** | Chosen. It is true for every client, keeps the cause, and needs no list and no timer. |

We first dropped the new error because a program that retries on `TRYAGAIN` stops at it. That is a real cost, and the changelog has the
step. Numbered batches keep `TRYAGAIN`, since their publisher must send them until they are acknowledged in any case.

## What the clients' sources showed

- ioredis carries on after a needless `AUTH` only if the error holds certain words, so ours does.
- ioredis 6 opens with `HELLO 3 AUTH default PASSWORD`, so the name `default` means "whoever has this credential".
- ioredis resends unanswered commands by itself, and drops the tail of a half-answered pipeline with an error.
- redis-py sends a whole pipeline before it reads. So the server holds 64 MiB of replies before it stops reading.
