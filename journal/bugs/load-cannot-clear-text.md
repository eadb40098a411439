# A load could not clear a text

**Found by** a model developer, with variants of a sample file.

**How it showed.** An empty cell over a live text stopped the loader with `std::get: wrong index for variant`.

**Cause.** The estimate of a change's size took the old value for a number.

**Fix.** A cleared field has a size of its own.

**Cost.** None.

**Test.** `test_an_empty_cell_clears_a_text`.
