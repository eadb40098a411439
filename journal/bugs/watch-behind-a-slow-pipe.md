# A watch's lines grew old in a slow pipe

A model tester read a line every 2 s, and saw live lines that were 30 to 41 s old and said under 40 ms. Each was fresh when it was written,
but the pipe took 64 KiB before the command could tell that it was behind.

Writing only to an empty pipe would still leave one line there for as long as the reader pauses. So the command takes its unread line back, through
the pipe's other end, and writes the new one in its place (`watch_output.cpp`). If the reader began on the line meanwhile, the rest is put back.
Where a line cannot be taken back, as in a socket, no further answer is written until it has been read.

The cost is that a program which collects a watch's pipe only at the end gets just the last line. What has left the pipe, into the reader's own
buffer or another program, is beyond the command's reach, and only `time_ns` shows its age.

Test: `test_a_slow_reader_of_a_pipe_gets_no_line_that_waited_there`.
