# Mending a schema

## The problem

A feed's id and root key were drawn by `create`, so any change beyond a new field meant a new file on every terminal.

## Rules and options

Valuation rules and import options code no data, so they commit as the next schema with no new field. Terminals already took
that. The valuer did not: it looked at the rules before its read, so a read that waited through a rebuild met the new
records with the old rules. In the test it ended with a refusal, since the price field had been renamed. It now looks again
after each read.

## A rebuild takes the next signing key

A higher lineage alone is not enough, because an old lone server begins a higher one still whenever it starts. Reusing the old
key's serial would also give two keys one serial.

The first version took the next key and left the first checkpoint's committed serial at zero, as in a new feed. A test that restarted the
old server after `create` showed the rebuilt feed giving way to it, retired key and all. The checkpoint now holds the new serial.

Carrying the live records over was not built. A finer scale or a new key needs the source files anyway.
