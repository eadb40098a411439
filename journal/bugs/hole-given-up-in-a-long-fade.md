# A terminal gives up its hole in a fade of minutes

**Found by** a model tester, as what remained of [an earlier bug](hole-given-up-in-the-dark.md). Once the fade ends, writes were acknowledged that the terminal showed only when its pages aired again.

**Cause.** A terminal waits for a replay through about a minute of heard reports. The servers keep the reports for longer, and take a heard replay to have reached it.

**Fix.** Servers and terminals share the length of that wait. Once the monitors have been stuck at one hole for 50 s, the servers count the reports up to
the newest heard as given up, as each is heard at last. So publishing is refused until every page has aired again. The replay goes on, for the terminals that still wait.

**Rejected.** A longer wait at terminals only moves the limit, and holds up one that had a fade of its own while the monitors are deaf.

**Cost.** Publishing resumes about a cycle later after such a fade, even if only the monitors had it. Twelve simulated fades lost 60 to 95% for 70 to 300 s, on a feed with the least cycle.
Before, the terminal answered 2.5 to 3.7 s after the first acknowledgement in four of them, and now within 5 ms in all. That acknowledgement came 5.1 to 6.8 s later in eleven.

**Tests.** `FadingUplink.ThatLastsForMinutesLetsNoWriteBeAcknowledgedThatATerminalCannotShow`. It replaces an expected failure which demanded that no hole be given up,
where P1 demands that an acknowledged write be shown.
