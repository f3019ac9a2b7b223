# The compiler and the heap

## The compiler

A node's optimizing compiler took 23 s of CPU in its first 50 s under load, and lagged meanwhile. Its log showed no culprit: 2,400 methods, the dearest at 3% of the time.
The index had a quarter, the query gateway 15% and the wire's messages 10%.

The machine was too noisy to compare runs. So each of five nodes got other flags in one run, at `--scale 0.15`:

| Flags | Compiler's CPU in 50 s | The node's own work in the last 10 |
|---|---|---|
| `InlineSmallCode=1000`, `MaxInlineLevel=9`, as before | 22.8 s | 3.3 s |
| 500 and 6, with `FreqInlineSize=120` (chosen) | 12.6 | 3.7 |
| `MaxInlineLevel=3`, `FreqInlineSize=60`, few loop passes, no escape analysis | 11.2 | 3.9 |
| No optimizing of the wire and the control plane, and thresholds at 0.3 | 24.8 | 3.5 |
| Fewer loop passes, and no traps for branches not yet taken | 20.4 | 3.6 |

The nodes' loads differ by a tenth or so. The index alone, in four processes of each kind at once, took 850 to 1,080 ns an update before and 894 to 1,014 with the chosen flags.
Without the optimizing compiler it takes about half as long again. On one-core machines that compiler cost more than it saved for 20 minutes, so they now do without it.

**A rehearsal before taking work was not built.** It would cost every start 12 s of CPU, or else need to know that a load is coming. Code that is compiled for a made-up load is also thrown away at the
first branch that the real one takes. The stall after the warm-up went with these flags and the cheaper stages. A minute after the start, five nodes still spend 0.3 to 0.5 cores on compiling.

## The heap

| Design | What happened |
|---|---|
| A tight heap, as before | While `fleets` loaded, it grew in steps of 4 to 80 MB, with 5 to 15 pauses a second. Java 17 takes a full heap for one in danger. |
| The whole heap from the start, untouched. Not run. | Each marking would clear bitmaps for all of it: about 400 MB for 12 GB. |
| 60% kept free, and a marking at each third of growth (`7bae2e2`) | Few pauses, but 11.5 GB resident. G1 puts its young generation at the top, so each growth touches a new place and keeps the old. |
| The node sets the free share before each marking that it asks for (`af5f7c5`) | Kept. At `--scale 0.6`, 5.9 GB against 7.1. At the full load, 8.6 to 10.3 GB 15 s after the warm-up, and still falling. |

A heap dump at the full load has 726 MB live on a node: 261 in the ledger's tables, 55 in the feeds' history, 250 in the regions, and 29 in spare frames. With 192 MB young,
100 of slack and 230 outside the heap, five nodes need 6.2 GB. So 5 GB is missed, and no flag reaches it. The rest of the gap is garbage from the warm-up, about 500 MB a node, which takes two markings to leave.

## Wrong guesses

- That touching pages ahead was needless. On 200 virtual machines, a lost ledger node made the others' backlogs grow into fresh pages, and the pauses cost 3.6 city-seconds against 0.04
  with a touched heap. A node that is not on loopback now fills a reserve with arrays, in the background. The JVM's own flag would also touch each later growth inside a pause.
- That `GCTimeRatio=3` alone stops G1's own growth. G1 scales that limit down while the heap is far below its maximum.
- That a heap shrinks when asked. The share is in whole percent, so a nearly empty one stayed, and was marked every 9 s.

Memory outside the heap got no flag of its own: a limit that is reached stops the node. The queues that use it are bounded instead, by the heap's size.
