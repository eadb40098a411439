# Blocks and signatures

**The problem.** A terminal has 2% of a core for everything, and hears 3,333 packets a second, of which it loses
1%. It must repair the losses, let nothing unsigned reach its cache, and merge two lines. Its buffers come out of
its cache. Times below are from a 32-core AMD EPYC virtual machine that was shared with other work. Single calls
were timed in a throwaway loop, and the whole receiver with `kestrel-lab receiver-cost`
(`lab/receiver_cost` in a97ffdc).

## What to sign

| Option | Measured | Share of a core at 40 Mbit/s |
|---|---|---|
| Ed25519 on every packet | 61 µs a packet | 20%, and 4% of the air |
| Ed25519 on a whole 345 KB block | 598 µs | 0.7% for bulk blocks |
| BLAKE2b (libsodium), then Ed25519 on the hash | 522 + 57 µs | 0.7% |
| SHA-256 (libsodium), then Ed25519 | 909 + 57 µs | 1.2% |
| **SHA-256 (OpenSSL), then Ed25519** | 194 + 57 µs | 0.3% |

The first version (2225f04) used BLAKE2b, on the guess that it is the fast hash and with the wish to keep OpenSSL
out of the terminal. The guess was wrong: libsodium's build gave 0.66 GB/s, hardly better than letting Ed25519
hash the block itself. The whole receiver took 1.28% of a core at 1% loss. OpenSSL uses the processor's SHA
instructions, and with it (3d91f28) the receiver took 0.84%. The profile then showed GCC 12 copying shards byte by byte
in `std::ranges::copy`. With `memcpy`, three runs gave 0.70%, 0.80% and 0.85%, so that gain is within the noise.
A processor without SHA instructions will lose the advantage. That was not measured.

What remains is about a third signatures (52 a second), a third hashing, and a third checksums, copies and repair.
Only fewer report blocks would cut the first third.

The price of one signature a block is that a forged packet with a good checksum spoils its whole block, and somebody
who can inject a packet into every block stops the feed. Somebody who can do that can also jam it.

## Repair

The usual way to decode Reed-Solomon inverts the matrix of the k shards in hand. For k = 238 ISA-L takes 39 ms,
which at twelve blocks a second is 46% of a core. Taking the known data out of the parity first leaves a square
as large as the number of losses: 0.1 µs for three. With a Cauchy matrix every such square has an inverse, and a
coefficient depends only on its two indexes, so there are no tables for each block shape. Repair at 1% loss adds
about 0.1% of a core.

## Keeping unverified packets harmless

A sliding window of block numbers is the obvious structure, and one forged packet with a high number or epoch would
move it and deafen the terminal. So there is no window. Open blocks are found by epoch, channel, number and shape,
the idlest goes when memory is full, and a block is remembered as done only after its signature holds. A second line
and a deposed sender then need no code of their own.

Naming a block by its hash was considered, since equal ids would then always mean equal bytes. With the 32 bits that
the header can spare, two live blocks would collide about every two days, for every terminal at once. Numbers
were kept, and each lineage starts them at a different place, because a restored feed may reuse an epoch.

## Memory

Shards are allocated as they arrive. Eight open blocks of 238 packets would take 2.8 MB if allocated whole. Started
in a stagger they peak at 1.96 MB, with the 0.35 MB in which a block is joined. At 20% loss, when no bulk block
completes, the bound of 3,060 packets holds them to 4.7 MB.

The header is 20 bytes, 1.3% of the air. It carries half of the feed's id, since the signature covers all of it.
