# What we rely on, checked against its source

**The problem.** Much of the code that calls etcd, ISA-L and libsodium was written from memory of them. Tests show
what they do on a good day, and not what they do at a quota, on another processor or with a short buffer. So each
assumption was read against the source, at Debian 12's version where the repository has it.

No assumption that a promise rests on was wrong. Two sentences of the manual were incomplete, and are mended.

## etcd 3.4.23

From `etcd-io/etcd` at the tag `v3.4.23`. We use no leases, and tell no error from another: every failure means "unknown".

| We assume | Source | Found |
|---|---|---|
| Our copies of the messages have etcd's field numbers | `rpc.proto`, `kv.proto`, `raft_internal.proto`, `raft.proto`, `record.proto` | Right |
| A comparison with the value of a missing key fails, in etcd as in our replay | `etcdserver/apply.go` | Right |
| A transaction of serializable reads is local, and any other goes through raft | `etcdserver/v3_server.go` | Right |
| An error may follow a write that took effect | `apply.go` | Right, and not only on a timeout: the write that passes the quota is applied and then reported as failed |
| A watch that compaction overtakes says `canceled` | `api/v3rpc/watch.go` | Right. A later 3.4 release mends a loss of events at compaction. We take an entry only if it is the next, and read the log otherwise. |
| A learner answers `Status`. There is one at a time, and etcd would promote it with nine tenths of the log. | `api/v3rpc/util.go`, `membership/cluster.go`, `server.go` | Right. It refuses transactions and watches, which we send only after promotion. |
| The strict check refuses a learner while a voter is down | `server.go` | Right |
| `MemberList` may be stale | `api/v3rpc/member.go` | It is local. We count voters only after a write through the same member. |
| 128 operations, 1.5 MiB a request, an election of at least five heartbeats | `embed/config.go` | Right |
| The framing, checksum and torn-write rule of the write-ahead log | `wal/decoder.go` | Right |
| The quota counts the bytes in use | `quota.go`, `mvcc/backend/backend.go` | **It counts the file's size**, free pages included. Past it, etcd raises an alarm that refuses every put, so a trim too. |

We kept bytes in use as the measure for refusing publishers. The file never shrinks, so its size would refuse them for
ever after one bad hour. Refusal at half leaves 2 GB for fragments. If the alarm is raised all the same, every member's
probe fails, and the disk rule starts a new generation in a fresh file. That last step was read and not run.

## ISA-L 2.30

From `intel/isa-l` at `v2.30.0`, and the changes since.

| We assume | Source | Found |
|---|---|---|
| Any length will do | `ec_highlevel_func.c` | Right. The kernels need 16, 32 or 64 bytes, and `ec_encode_data` uses plain C below that. |
| No alignment is needed | `gf_*vect_dot_prod_*.asm` | Right, unless it is built with `EC_ALIGNED_ADDR`, which its makefiles do not set |
| Tables take 32 bytes a coefficient | `erasure_code.h` | Right. 2.31 may write 8, which is harmless since we only hand them back. |
| Our matrix is its Cauchy matrix, so inversion cannot fail | `ec_base.c` | Right. Inversion destroys its input, which we do not use again. |

The notes of 2.31 mention aligned moves that should have been unaligned, so we also ran Debian's library: 135,200 cases of
1 to 260 bytes and 1 to 13 rows, with data and tables at odd addresses. The SSE, AVX and AVX2 kernels and the one that it
picks on a processor with AVX-512 all matched the plain C. Other architectures were not checked.

## libsodium 1.0.18

From `jedisct1/libsodium` at `1.0.18-RELEASE`. `sodium_init` takes a lock and gives 1 on a second call, which we accept
(`core.c`). Verifying refuses a signature that is not canonical and a key of small order (`ed25519/ref10/open.c`). Debian's
one security patch is to the test of a curve point's validity, which we do not call.

## Linux

From copies of `net/ipv4/udp.c`, `include/linux/udp.h` and `net/socket.c` of several versions, and patches to them. The
code for joining multicast groups was not read. The relay tests are its only check.

| We assume | Found |
|---|---|
| `UDP_SEGMENT` takes 64 segments, and refuses with `EIO`, `EINVAL` or `EMSGSIZE` | Right. Older kernels count the header in that limit, and give `EINVAL` for a small MTU where newer ones give `EMSGSIZE`. All three make us send one by one. |
| `UDP_GRO` gives its size as an `int`, and only for a batch | Right |
| `SO_TIMESTAMPNS` makes up a stamp for a packet that missed one, and `SO_TIMESTAMPING` does not | Right |

## Redis clients

| Client | Source | Found |
|---|---|---|
| redis-py 4.3 and 5.2 | Debian's copy, and `client.py` at `v5.2.1` | No retry unless asked |
| redis-py 6 to 8 | `client.py`, `connection.py`, `retry.py`, `_defaults.py` at `v6.0.0` and `v8.1.0` | They resend after a lost connection. **From 8.0 they also do so after 5 s without a reply**, while we may hold one for 10 s. Numbered batches are safe. 8.1 opens with `HELLO 3`, and carries on when we refuse `CLIENT MAINT_NOTIFICATIONS`. These versions were read and not run. |
| ioredis | `RedisOptions.ts`, `event_handler.ts` | It resends unanswered commands, and rejects the tail of a half-answered pipeline or transaction |
| hiredis | Its README and header | It never resends, and a context is dead after an error. The lab uses only its parser. |

## ThreadSanitizer

The unit tests of the threaded parts ran under clang 16's ThreadSanitizer. So did two bench runs of 90 s, with three servers,
three terminals and faults. It found no race in our code. Three things make it cry wolf:

| Reports | Cause | What we did |
|---|---|---|
| Hundreds, on the terminal's core | It does not know `pthread_mutex_clocklock`, which `std::timed_mutex` calls | Linked a stand-in that calls `pthread_mutex_timedlock`. None was left. |
| Thousands, in gRPC and protobuf | Debian's libraries are not instrumented, so their locks are invisible | Set `ignore_noninstrumented_modules=1`. None was left, and a planted race was still caught. |
| Five, between a checkpoint and the store | It does not model the fence in `unshare` | Read the code: the fence pairs with the release of the other owner |

Without that option, printing the reports starved the sender and no read was answered. With it, 43 were. So the terminal's
read path was covered mostly by the unit tests.
