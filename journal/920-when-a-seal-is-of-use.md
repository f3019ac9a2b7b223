# A seal only where it keeps results fresh

**Problem.** The leader sealed the log of any gateway that was about 200 ms behind the others, and the writes that waited there were refused. A sender who does not retry then makes results stale for up to 10 s, which is worse than what the seal was to prevent. On 45 machines with stolen CPU, live gateways were sealed 103 times in 110 s.

**How we knew which seals were needless.** A log line at each seal, in two runs of `mixed` 53525 at a third of the load on twelve cores:

| Of 23 seals | |
|---|---|
| The gateway had been heard within 180 ms | 18 |
| Late writes had made the whole space stale already | 23 |

## Options

| Option | Verdict |
|---|---|
| The gateway sends the writes again in its next log, and acknowledges them | Not built. A seal lets pongs pass those writes, and a pong covers every write that does not end as `refused` or `unknown`. `SealTest` has the oracle's complaint about just this. |
| The same, with the outcome `unknown` | Not built. It heals the results, but gives the sender less than `refused` does. |
| Hold the proof back for a sealed gateway that is heard | That is no different from not sealing it. |
| Always wait 1.5 s | Every lost machine would make results stale. |
| **Wait for up to the lease, 850 ms, where a seal would keep nothing fresh** | Chosen. To wait is always safe. |

`Mercy` spares a gateway in three cases.

- **Its word comes straight to the leader, and says that writes are stuck in it.** Results wait for those tickets anyway. A word by way of a witness does not count: that gateway has lost a link, and only a seal sends its callers elsewhere in time. A test of one-way links found that.
- **Every space that has writers is stale throughout.**
- **Results were stale soon after it last trailed, and it came back.** That is remembered for 30 s, and again from each further gap.

A new leader spares no gateway that it has not heard, since that one's loss may be why results are stale.

Two details were needed. A gateway with writers now lets its agent speak after 160 ms without an echo, where a cluster without subscribers waited 240 and so looked silent. And a write actor that wakes reads its cuts before it gives its tickets to the sieve.

## Figures

| Run | Seals before | After |
|---|---|---|
| 45 machines, 6M reports a second, with 36 and 58 cores stolen | 28 | 11 |
| `mixed` 53525 at a third, with only the first case and an earlier form of the second | 14 | 7, all of silent gateways |

Each is one run, on machines whose steal varied. On five nodes at the full load, each of six runs just before had 4 to 17 seals, and up to 870,000 writes failed in a warm-up. The four runs just after, which met no steal, had neither.

## What it costs, and what is left

- A gateway that dies while it is being spared makes results stale for about half a second. One that is stuck with writes of one space does so to the others too.
- The first gap of a silent gateway, in a cluster whose results are fresh, still refuses its writes (K70). The promise leaves no other way.
