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

## Where that led

Five machines then carried `--density 1.5` with 0.03% stale and a p99 of 194 ms, and none of 18,957 answers was wrong. Most of that gain is from hosts that use all their cores, and from a mended cap on late sessions.

On 15, these are single runs of unchecked answers. Their builds logged what held each gateway back, and took constants from flags.

| Change, each on top of the last | `--density` | Result |
|---|---|---|
| Roles grow | 4 | All 15 had both roles after 100 s. About half of the reports applied, on 50 cores. |
| Lag is judged for each copy | 4 | About 80% applied |
| Only a standing lag of hosts counts | 4 | About 70% applied, with a change of leader |
| Batches of 1 MB, more threads for a step, and links that allow 100 ms of queue | 4 | All applied from 60 s on, on 61 to 70 cores, but results stayed stale |
| The same | 3 | Copies had moved after 35 s. From 70 s on all applied, on 48 cores, with a p99 of 220 to 400 ms and 0 to 39% stale. |
| The same with the usual links | 3 | Refusals until 75 s, and then 0 to 42% stale |

- **Writes waited at the gateways while the ledger idled.** A node with one new copy that was catching up counted as late for all its shards, which is mended.
  And a host's lag came 200 to 400 ms late, so all windows drained and then let 10 MB go at once. Writes now follow the hosts' speed instead.
- **Links took pauses for queues.** Receipts took 1 to 3 ms at least, 6 to 14 on average and often 100, on links that were not full. Repair then moved 0.4 MB/s from each node.
- **Spreading the ledger has a price.** At density 3, 15 ledger threads took 0.45 of a core each, where six had taken 0.6. Only 17% of their Java time went on applying, and 27% on encoding feeds, whose pieces get smaller.
  The servers took 48 cores in place of 40. So the role now grows at 2.5 million rows a second or a thread that is 70% busy, and not at 1.5 million and 50% as first tried.
- Larger batches showed no gain in that thread's time, and were not kept.
- Density 4 takes six of each machine's eight hardware threads, with the tunnels. It needs a cheaper report, and no spreading gives that.
