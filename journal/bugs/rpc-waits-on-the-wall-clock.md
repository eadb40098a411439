# gRPC's waits followed the wall clock

**Found by** a model tester, as a lead: a server with a fast clock was slow to end on SIGTERM.

**How it showed.** With its clock a day ahead by a preloaded library, a server of three had not ended 15 s after SIGTERM, with either of two such libraries.
That did not happen every time. `kestrel members` beside a paused server hung in 3 runs of 3, and now takes 1 s.

**Cause.** Its main thread was in `gpr_cv_wait`, within the 100 ms that the peer server allows for a stop. gRPC turns each deadline into a time of day, and Abseil hands
that to the kernel, whose clock was a day behind. A real clock that is steadily fast does no harm. But one that steps back does the same to every wait in progress, and gRPC's timer
thread is always in one. That was the open part of [bug 17](017-wrong-server-clocks.md).

**Fix.** The linker replaces gRPC's five calls for condition variables with ones that wait on the monotonic clock. To cancel each call from a timer of our own would have
left gRPC's pings and its reconnections on the wall clock.

**Cost.** One allocation or two for each condition variable. It needs gRPC to be linked statically, as it is in `kestrel` except under ThreadSanitizer. The timers of gRPC's event engine still use Abseil directly.

**Test.** `test_calls_and_stops_end_though_the_kernels_clock_is_far_behind_its_last_reading`. No test steps the kernel's own clock.
