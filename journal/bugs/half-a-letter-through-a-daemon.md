# A prefix that ended within a letter failed through a daemon

**Found by** a model tester, who compared commands with and without a daemon.

**How it showed.** `read --prefix` with the first byte of `é` printed the JSON library's exception. Without a daemon it gave the keys.

**Cause.** The command put its words in a JSON body, which carries only UTF-8. The same held for `--after`, `--start`, `--end`, keys and fields.

**Fix.** A word that is not UTF-8 goes in the URL, where the daemon already took any bytes. To replace the bad bytes instead would have asked for other keys.

**Cost.** If one key is not UTF-8, all go in the URL to keep their order, so they must fit the daemon's limit on a request's head. No feed has such a key.

**Test.** `test_words_that_are_not_utf8_reach_a_daemon_unchanged` failed without the fix.
