# Three promises that no program can keep

Three known issues stood as expected failures that no program could pass. Each proof gives two runs that look the same to whoever must act,
and need opposite acts. They assume only that servers hear nothing from terminals, and terminals nothing but the air.

## Old disks after a fast clock

In run A, the servers start at time T from some disks, for the first time. They must acknowledge writes.
In run B, copies of those disks ran earlier under clocks that were ahead by d, terminals heard that lineage, and the disks were put back.
At T the servers have the same disks and clocks in both runs, and hear nothing. So they choose their lineage alike, and acknowledge in both.

Terminals must keep one order of lineages, or a replay of old air would take them back. Whichever of the two starts that order puts first,
the runs could have happened the other way round, so in one of them terminals ignore servers that acknowledge. Chance does not help: of two lineages drawn by one rule from one disk,
each is the lower in some order of the runs. Only a memory outside the disks helps, such as a terminal with a line back.

What holds: no answer is wrong, the next start passes the forgotten lineage once a server has heard it or its time has come, and `--above-lineage` cures it at once.

## A restore that terminals ignore

In run A, a backup is restored on empty disks, and must acknowledge. In run B, other servers aired a later key or lineage first, and are now silent.
The command and the servers have the same inputs in both, so they acknowledge in B, where terminals refuse them. To refuse in both would make every restore useless.

What holds: terminals give no answer and say why, and a restore of a fresh backup, above the lineage that they name or with a new key, brings them back with all that was acknowledged meanwhile.

## Clocks that are wrong alike

In run A, the clocks are right and the link is punctual, so a terminal must answer. In run B, the servers' clocks are ahead by d and the link is late by d.
A version that commits at true time t - d is stamped t and arrives at t. The terminal gets the same bytes at the same readings of its clock, so it answers, with values d older than it says.
A terminal's clock that is slow by d does the same. A reference terminal beside the servers does not share that link, so it shows nothing.

What holds: either error alone gives no old answer.

## Terminals of 0.3.0

They know a lineage only by its number. Two starts from one copy of a short run, under clocks set back, can draw one number, since a larger step would pass what a right clock gives later.
This one can be mended, but not in programs that have shipped. Later terminals go by a random name of 64 bits, so support for 0.3.0 has ended.
