# Lesser faults of the operator's tools and of the upgrade

**Open.** A model tester found these on real processes. No fix was tried. They have no tests.

| How it shows | Cause |
|---|---|
| `kestrel load --replace` of 0.3.0 fails on a feed of 0.4.0 with only "a number is out of range", in 4 of 4 runs. The upgrade's steps now say to upgrade loaders. | Not traced |
| Once the programs are upgraded and while the old servers still run, `load` fails with "the piece must be a whole number". `status` and `members` say that nobody broadcasts and that there is no quorum. | Not traced |

The tester's runs were made before the last changes to loads and lineages, and were not repeated.
