# A new user's day

A model tester tried 0.5.0 (d11e8012) once, from the packages and the manual, on a throwaway copy of the system. The
records were the Upstox instrument master's 78,715, with a column of ISINs cut from its keys. The next day's file was the
same less 789 rows. systemd did not run: each unit passed `systemd-analyze verify`, and its command was started by hand as
an unprivileged user.

## What passed

- **Operator.** All eight Debian packages and the wheel installed. Three servers with TLS, two channels, two seats, a relay
  and the archive ran. A backup was taken. A killed server was replaced with an empty disk during a roll, which marked the
  789 keys. The feed became healthy again, and the archive had no hole. A seat was not entitled to the channel that it lacked.
- **Publisher.** redis-cli, redis-py and `kestrel.Publisher` wrote in runs, and a repeated batch got its first reply. A halt
  and the close showed in valuations.
- **Trader.** Reads, a watched valuation, a search, Python and a valuation by ISIN worked through the relay. An ISIN on two
  exchanges was called ambiguous. After the price had changed, the archive gave the earlier total, 38,958.50 INR.
- **The changeover from 0.4.0,** on a feed of two records. A desk had two lines, one 6 s late, and was asked up to ten times a
  second. It was killed and restarted three times: before the air changed, just after with only the late line left, and
  with both lines new. No answer's lineage and version fell. The old package was a stand-in around the real program.

## What did not

| Finding | What was done |
|---|---|
| `seat.key` is issued with mode 600, so the terminal's service exits with "Permission denied". | The manual says to install it with mode 644. That shows it to local users, so the unit still needs a better way. |
| The manual's `kestrel states` reads the caller's folder, not the service's, and said that the log had nothing for that time. | The manual gives `--state`. The message still does not name the folder. |
| `create` leaves the terminal's `interface` empty, and a host with no route could not join. | The steps of installing say to set it. |
| The manual did not say that the archive's service needs a bundle in `/var/lib/kestrel`. | It does now. |
| It did not say how to halt a share, or that a publisher that has never written falls silent. | It does now. |

## Not tried

The page opened, but no portfolio was valued on it. Nor were the units' sandboxes, a restore, a real loss of power or the way back to 0.4.0 tried.
