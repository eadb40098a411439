# Keys that cannot be withdrawn, and ports without a login

[One part was a bug, and is mended](036-last-publisher-opens-feed.md). The rest are missing features, so they have no expected failures.

| What is missing | What stands in its place |
|---|---|
| A server's certificate never expires, and cannot be revoked. | A new authority, with new certificates for every server |
| The root key cannot be replaced. | A new feed, and a new file on every terminal |
| A terminal's metrics address has no login or TLS. | It is off by default, and serves only metrics. |
| The daemon's HTTP answers are not signed. | [systemd holds its port](stranger-takes-the-daemons-port.md), and commands and libraries ask who runs it. |
