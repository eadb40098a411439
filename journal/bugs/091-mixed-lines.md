# A unicast line kept a multicast line's pages from being read

Found by a model tester. With a perfect multicast line and a unicast one that lost 60%, a read took over 60 s, where the
first line alone took 5 s. Another feed on the reports' port did the like to one line.

**Cause.** If anything but a report came while the reports were drained, the terminal took it that the source had given
everything, and did not drain the rest.

**Fix.** A whole drain always asks for the rest. And where one of two lines brings pages with its reports, the other is
drained too, so that it can fill the holes in time.

**Cost.** One more call on an empty socket in each drain of a unicast line. With mixed lines, a caller's drain takes in
pages, as with two unicast lines.

**Test.** `BufferedAir.PagesAreDrainedWhateverElseComesWithTheReports`.
