# A series from an earlier release never learnt its columns or its trailer

A model tester found this. On an upgraded feed, a file that had lost its trailer deleted 150 keys however many good rolls came
before it, and a load with other columns joined the master file's series.

A roll kept the old id for ever. It now moves its keys to an id with its columns and trailer, and the old number. The deletes move first, and
the number lets a rerun know the keys that have not moved. That roll writes the ledger once more. It is itself still unguarded, as are
loads before it, since nothing has recorded what the source's files look like.

Test: `test_a_series_from_an_earlier_release_learns_its_columns_and_trailer`.
