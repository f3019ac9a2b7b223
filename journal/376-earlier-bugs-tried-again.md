# 376: Earlier wrong answers and holes, tried again

Did the work for 0.6.0 bring back a wrong answer or a hole that 0.5.0 had fixed? None was found. The 66 reproductions,
which are outside the repository, ran unchanged on 6cd02589, with a wrapper that runs `init`. Each had four cores of a
32-core machine whose load was 80 to 150. Later commits are not covered.

At their first run 58 showed nothing, seven failed in their set-up, and one reported its bug.

| Reproduction | Why it did not pass | Change in a copy, which then showed nothing |
|---|---|---|
| A restored claim outlives its release (the one that reported) | It ignores that its release, without a key, is now `invalid` | A key |
| A released claim is restored; a retry under clocks that are ahead; the Java client's order | A release without a key | A key |
| A second cluster of emptied seeds; copies from another cluster | Emptied seeds no longer found a cluster | A second `init` |
| Half-sent calls without a token | The node closes the caller, as 0.5.0 does | It connects again, until all 17,200 calls are sent |

The eighth sends bursts of large queries, and its node lost touch with the majority for 969 ms. In four more runs beside
0.5.0, each version had three right runs and one failed set-up. That points to a lack of CPU.

A separate check wants all 300,000 lines of one write applied. On busy cores it failed in 5 of 8 runs, and on 0.5.0 in 4 of
7. Where the replies were read, they told the sender to retry. Once the load had fallen, 1f95423c and 0.5.0 each passed 3 of 3.
