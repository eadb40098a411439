# `create --records -` did not read standard input

**Found by** a model tester. It said that the file does not exist, against the manual. So did `plan -`.

**Cause.** The option demanded an existing file.

**Fix.** Both admit `-`. `plan -` asks for `--schema`, since it would otherwise read twice.

**Cost.** None.

**Test.** `test_create_and_plan_read_standard_input`.
