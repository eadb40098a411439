# A watch through a daemon ended after Ctrl-Z

**Found by** a model tester. `kestrel read --watch` with lines of about 12 MB was stopped for 14 s, and in one run of two then exited with "the daemon is not answering".

**Cause.** The daemon hangs up on a reader that takes nothing. The command connected again only if a whole line had shown it that it was behind, and here none had come.

**Fix.** It also connects again if it has had a SIGCONT since it last connected.

**Cost.** A watch that was once suspended tries one more connection before it reports a daemon that has really gone.

**Test.** `test_a_watch_connects_again_once_if_it_was_suspended_in_the_middle_of_a_line`.
