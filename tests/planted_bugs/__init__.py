"""Plants each bug of tests/planted_bugs in a copy of the tree, and shows that its test catches it."""
