# What still fed a stall after flow control

## The problem

With CPU at 45% of the need, a first squeeze applied under a tenth of the reports ([477](477-what-takes-a-short-cpu.md)). On nearly full links, results were stale for 7 to 15 s after a pause.
This time every node's metrics and wire counters were sampled each second, beside the bench's trace.

## What the samples showed

| Seen | Cause | Change |
|---|---|---|
| Short of CPU, 11 cuts a second, acks of 350 ms, and a sixth of the usual writes | A window shrinks whenever a write takes longer than its credit. Slow rounds make it take that long however few writes there are, and the credit followed them by only 2% of the time. | The credit follows the present round trip, up to a quarter of a lease. |
| 2.8 MB/s of questions about debts, and a tenth of the CPU, while all was stale | Only the leader's audit rested. | The sieve rests too. |
| Tens of thousands of writes ended as unknown | Presumably a lease lapsed for a moment, which gave up all batches. | They keep their chance while cuts still commit that log. |
| Stale for 0.5 s after the last late write had applied | A gateway's word on held writes had to lapse. | It is withdrawn. This was also why seed 3600230 was stale for over a second. `TwoMachinesTest` has that case: 995 ms before, 659 after. |
| Streams took 7% more of a full link when hosts were slightly late | Each host's snapshot got a progress with a bit for every query, in every turn. | The later a host is, the larger its step must be. A test counts 120 a second in place of 500. |
| At 5 Mbit/s, feeds took 1.8 to 4.2 s to catch up (simulated, eight seeds) | Hosts turned from one late copy to another, and got the same changes twice. | The other copy's lead must be 16 times its own lag, not twice: 1.1 to 2.6 s. |
| A Java client on starved cores sent nothing for 40 s, to a cluster that was idle | Its thread was over 150 ms behind, so all writes were overdue. To drop one costs more than to send it. | It sends whenever it has credit, and takes in a bounded number in each turn. |
| A log was sealed as a squeeze began | The other gateways were on time for a moment. | Their lateness is remembered while this one moves. |

## Real processes

Five nodes and the bench shared ten cores. Each row is one fault in one run, without retries. No checked answer was wrong. The targets are 36% applied, and fresh within 3 s.
The changes were not timed one by one on real processes.

The rows of 2b4bb6ea come from the old trace, which counted a write as failed if it had no outcome a second later. That understates them by up to a fifth. The bench's probe for late tags also gave its writes up then,
which alone can keep results stale for 10 s. It now retries. So part of the gain is the instrument's.

| Build; withheld | Short of | Scale | Fault | Applied | Fresh after, s |
|---|---|---|---|---|---|
| 2b4bb6ea; 19 and 13 s | CPU | 0.15 | Squeeze to 45%, 6 and 10 s | 17%, 39% | 8.5, 4.5 |
| 13e28f98; 1 s | CPU | 0.2 | The same for 6 s, twice, after other faults | 76%, 56% | 2.0, 2.2 |
| The same; 0 s | CPU | 0.2 | A process's first squeeze, 8 s | 69% | 1.6 |
| | | | Squeeze to 90%; a pause; 8 s each | 100% | 0, 0 |
| 2b4bb6ea; 26 s | Links | 0.2 | Pause; squeeze; 5 s each | 100%, 33% | 2.4, 3.9 |
| Before 655600d0, on cores shared with builds; 28 s | Links | 0.2 | The leader's pause; squeeze; 6 s each | 99%, 37% | Over 12, 8.9 |
| | CPU | | Squeeze, 6 s, twice | 46%, 70% | 6.1, 2.4 |
| The same on cores of its own; 9 s | Links | 0.2 | The leader's pause; squeeze; a kill; 6 s each | 98%, 39%, 100% | 2.9, 3.8, over 14 |
| 655600d0; 26 s | Links | 0.2 | Pauses of 4 and 10 s | 100% | 3.3, 4.5 |
| | | | Squeezes of 4 and 10 s | 36%, 35% | 2.9, 4.9 |
| 13e28f98; 1 s | Links | 0.2 | Pause, 5 s | 100% | 2.0 |
| | | | Squeezes of 3, 10 and 26 s | 57%, 42%, 35% | 2.4, 3.1, 4.0 |
| Just before 2b2972bf, on cores shared with builds; 85 s | Disks | 0.12 | Squeeze; pause; 8 s each | 60%, 100% | 2.1, 0 |

Three more runs with capped disks are left out, since other work starved their cores so that the bench itself was a second late. Next to nothing applied while their need was measured, in two of them with the change to the client.
Whether a better build could do more there is not known. The last then held each node still for 20 to 180 ms at a time, an eighth of 25 s in all. 98% applied, but results were mostly stale, and were so for 7 s more.

The killed node was still reading its disk when that run ended, so four nodes carried the load and the repair.

## What is still missed

**Links that stay at 45% carry about 29% of the reports.** The first seconds of a squeeze raise the averages above. With a third of the reports, results still took half of their usual bytes. Presumably vehicles cross
the same borders however seldom they report, and new and one-shot queries do not shrink at all. Each byte of results crosses two links.

Letting the credit grow while results stay stale (9a9d4089) did not help, and is gone. Writes would win only if hosts held results back for many seconds. Those would have to be sent afterwards from the fifth of the link that is spare,
which by calculation takes 5 s or more. So this target and the 3 s pull against each other. It was not built.

For feeds, never leaving a copy that still sends took 3.8 to over 5 s. Leaving it only for the host's own node was best, at 0.8 to 1.8 s, but would keep a host on a slow node.
