# A server that was behind called a good credential wrong

**Found by** a reading of the project's own records.

**How it showed.** A server that was cut off answered `WRONGPASS` to a new credential. One that was starting answered `TRYAGAIN`, and then `NOAUTH` to the commands behind it. Clients take both for lasting errors.

**Cause.** A login was judged by whatever publishers the server had.

**Fix.** It catches up before it refuses a login. If it cannot, the login and the command behind it are refused for now, and the connection closes. Such a try still counts towards the five.

**On the way.** The connection first stayed open. A model tester saw its writes refused for good, since nothing made the client log in again.

**Cost.** A wrong credential takes one read of the log.

**Tests.** `Access.AServerThatIsBehindCallsNoCredentialWrongButCountsTheTries` and `ACommandBehindALoginThatCameTooEarlyIsRefusedForNowAndEndsTheConnection`.
