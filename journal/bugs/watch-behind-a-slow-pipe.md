# A watch's lines grow old in a slow pipe

Open, with no test. A model tester read a line every 2 s, and saw live lines that were 30 to 41 s old and said under 40 ms.

Each was fresh when it was written, and its `time_ns` is true. The pipe takes 64 KiB before the command can tell that it is behind.
The manual said only that such a command skips ahead, and now says this too. The behaviour is that of 0.3.0, and no fix was tried.
