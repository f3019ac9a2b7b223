# Roles on separate machines

## The question

0.5.0 was 80% stale on five machines of 8 cores, and on 15 it gave way at three times the full load, since six ledger nodes' links were full.
A report now takes 185 bytes and not 473, and links have flow control. One machine of 32 cores cannot carry twice the full load, so only separate ones can tell:

1. Do five such machines carry 1.5 times the full load, and 15 four times?
2. Which thread or link of which role gives way first?

The smallest cluster for that is 15 servers and four machines for the bench.

## What the first runs showed

One run each, of c04aeb6a, in three zones about 3 ms apart. Traffic goes through tunnels that take a core of each machine, and hosts withheld up to 1.2 cores from some. No answers were checked in the second run, whose records took too long to merge.

| Servers | `--density` | Applied | Stale | Server cores | Most that a node sent |
|---|---|---|---|---|---|
| 5 | 1.5 | All | 78% | 20 of 40 | 76 MB/s |
| 15 | 3 | All, until a profiler was attached and the leader changed | 70 to 85% for 8 s of every 30 | 40 of 120 | 103 MB/s |

- **Links are no longer the limit.** A ledger node took in 35 MB/s, where 0.5.0 took 240. Gateways now carry the most.
- On five, each host's own thread was full while half of its machine idled.
- On 15, six ledger threads took 0.6 of a core each, and the role could not grow past a third of the nodes.
- Checkpoints were a wrong guess for the stale spells: they run all the time.

## The change

| Option | Result |
|---|---|
| Count a node's bytes against an assumed link | Not built. Rows and writes a second are reported already, and bytes follow them. |
| Grow by those rates, and also when links or disks are full, up to all large nodes | Kept |

The next question is whether 15 machines then carry four times the load, and what gives way next.
