# The scripts of earlier bugs, on 0.6.0

A model that wrote none of the code ran the 176 scripts that once showed a bug of 0.4.0 or 0.5.0, and the contract's programs. Those of accepted limits were left out.
Most ran on d1060bd1, 17 on the fix below, and 8 only on a build that was 20 minutes older. Up to twelve shared ten cores, where each asks for four. The host's withheld time was not noted.

| Kind | Run | Clean | Showing |
|---|---|---|---|
| 0.4.0: wrong answers | 51 | 51 | 0 |
| Holes | 15 | 15 | 0 |
| Crashes | 23 | 22 | 1 |
| Hangs | 30 | 29 | 1 |
| Others | 23 | 23 | 0 |
| 0.5.0: wrong answers | 16 | 15 | 1 |
| Faults | 4 | 4 | 0 |
| Deployment | 14 | 13 | 1 |

One found a regression, which is fixed: [a replay filled the heap](bugs/bug-replay-beside-a-lagging-copy.md). These four count as showing:

| What shows | On 0.5.0 |
|---|---|
| A report to the leader got no reply while the other two nodes were frozen for 15 s, and was then present with an age of 341 ms. It showed in 3 runs of 25, on crowded cores. [A fix](bugs/bug-a-write-outlives-a-stall.md) followed. | Shows, after `unknown` |
| Marks that expire together left results stale for 5.1 s. No node ended. | Known to show |
| With 1,180,000 ids followed, some new watches had no result for 25 s, in two runs of four. | Shows, at 1,120,000 |
| A node on one core now has the optimizing compiler, by design (f450e0fe). The script expects it off. | Shows, and its young generation was too large |

**Changed set-ups.** Every seed got its `init`, in two scripts also after it was emptied. Four copies give a release its key, and one replaces the connections that the node closes.
Two give each node one host, since nine nodes with two are now all gateways. No verdict was changed.

**Run again with more CPU.** Six scripts failed their set-up on crowded cores, and then showed nothing. Three showed their bug there, and not later:
a rollout beside a lost pod, copies behind a broken link (then whole after 34 s), and names under a Java agent (19.6, 6.4 and then 3.5 s, against a limit of 5 s and 11.1 s for 0.5.0).
The first two had no control on 0.5.0 under the same shortage.

**The contract.** All 20 cases and 8 sequences passed. The heavy neighbours ask for eight quiet cores and had seven shared ones, so their waits decide little. No node died.

| Case | 0.6.0 | 0.5.0 | 0.6.0 again |
|---|---|---|---|
| `star`, `many-outlines`, `new-ids` | Held | Not run | Not run |
| `islands` | 0.53 s, 8 stale lines | A write failed or never showed | Held |
| `city-wide-watches` | 2 stale lines | Just over 0.5 s | Held |
| `streams` | 2 stale lines | 14 stale lines | 7 stale lines |
| `fat-tags` | 4 stale lines | Held | 1 stale line |
