# The feed's health

## The problem

In 0.1.0 each server's page judged that server alone, and `kestrel status` had rules of its own. So every page stayed green with
one server of three down, and a standby's was green while the broadcaster refused every write. `status` said healthy while a
restarted member was still a learner, which is the one moment when the next restart of a rolling restart stops the log.

## Where the facts come from

| Option | Verdict |
|---|---|
| Add the refusal, the cycle and the member's state to heartbeats | Not built. `kestrel status` hears no heartbeats, so the rules would have two kinds of input. |
| Ask the other servers when the status port is asked | Not built. A hung server would add its timeout to every scrape, and an open port would drive calls between servers. |
| Each server polls the others' reports twice a second | Chosen. One function then takes the same reports everywhere. It can be 1.5 s late. |

## What counts

Scripts wait on `status` between restarts, so a rule may fail it only for what makes a restart unsafe or terminals stale.
A silent publisher, a full air and one full disk therefore do not. Nor does one wrong clock: feed time follows the majority,
and restarting that server may be the cure. The limit of 5 s on feed time is half of the least age at which terminals stop
answering. If every server's clock is wrong by the same amount, no server can tell.
