# Two `rotate-key` at once shared the root key's temporary file

**Found by** a model tester: in 2 of 5 pairs one command failed. By the code, both could also take one serial, and one could
put the other's unfinished file in the place of `root.key`, which cannot be replaced.

**Cause.** Nothing kept a second command out between reading the root key and writing it back.

**Fix.** Whatever takes a serial locks the root key's folder, and a second command is refused. That costs nothing.

**Test.** `test_a_rotation_is_refused_while_another_has_the_root_key`.
