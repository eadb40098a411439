# A load amid a roll's parts leaves two files mixed

A model tester found this. A correction with the same keys and columns was loaded while a roll went in parts. Both ended with
status 0, and the feed kept about 17,700 records of one file and 2,300 of the other, with no mark.

Only a load's first batch takes the turn, so a later rival finds it free. It heeds an unfinished load only if their sources are equal, and a
roll's source holds its reach.

**It is open,** and no fix was tried. Every part would have to check the turn, or an unfinished load would have to name its file as well as
its reach. Expected failure: `test_a_load_amid_a_rolls_parts_leaves_one_files_values`.
