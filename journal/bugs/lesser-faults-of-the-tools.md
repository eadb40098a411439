# Lesser faults of the operator's tools and of the upgrade

**Open.** A model tester found these on real processes. No fix was tried. Only the first has a test, the expected failure
`test_a_rotation_through_a_link_leaves_no_copy_of_the_root_key`.

| How it shows | Cause |
|---|---|
| `rotate-key --root` on a symbolic link leaves a local copy of the secret in the link's place. The real file keeps its old serial, which is given out again. | `next_signing_key` replaces the path that it is given. |
| `restore --publishers q` exits with 0 and says nothing if the disk knows `q` as revoked. | Not traced |
| A `backup` that gets SIGINT or SIGTERM leaves its folder `kestrel-XXXXXX` beside the target. | Not traced |
| `kestrel load --replace` of 0.3.0 fails on a feed of 0.4.0 with only "a number is out of range", in 4 of 4 runs. The upgrade's steps now say to upgrade loaders. | Not traced |
| Once the programs are upgraded and while the old servers still run, `load` fails with "the piece must be a whole number". `status` and `members` say that nobody broadcasts and that there is no quorum. | Not traced |
| The sample status in the manual shows "lineage 1". | A new feed no longer has that number. |

The tester's runs were made before the last changes to loads and lineages, and were not repeated.
