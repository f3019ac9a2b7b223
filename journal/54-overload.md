# Refusing writes under overload

## The problem

Offered 4 million updates a second, the cluster at `c74263b` applied 1.85 million on average but 0.35 in the worst second. It
refused for 3 s after the burst, and 64% of queries were still stale after 7 s.

The door had two controls. A window of rows guarded the ledger. A share of the offered requests guarded the regions: it fell by
15% every 200 ms while they were behind, and rose by a tenth otherwise. A backlog outlasts its cause, so the share fell to its floor
before the lag responded. And a share of the offered load goes on refusing when the load is back to usual.

## The options

Each row is one run of `benchmarks/local --scale 1 --scenario overload --seconds 24`, on a 32-core VM. The cluster's capacity
grew from about 2 to over 3 million updates a second between the first row and the second, so only the later rows compare.

| Door | Offered, millions a second | Applied | Stale share in the 8 s after | Resident GB |
|---|---|---|---|---|
| A window and a share (`1192157`) | 4 | 1.85 | Still 64% at 7 s | 8.8 |
| One window, of 1,000,000 rows at most, for hosts over 70% busy (`851a257`) | 8 | 3.1 | 65% | 9.3 |
| One window, of 400,000 at most, for any late hosts (`d0b0fac`) | 6 | 3.4 | 6% | 8.0 |
| The same, with 45 s of steal | 7 | 3.3 | 19%, fresh in the third second | 8.0 |

The last was kept. A write stays in the window until the regions have reached it, so the door lets in what the slowest stage
finishes, and one rule serves both stages.

## Wrong guesses

- That only saturated hosts should count. Their load is smoothed over 700 ms, so they counted a second into the burst. By then
  5 million writes were in, and results nearly stopped for whole seconds.
- That the window should regrow gently. After a lost node it refused for 0.6 s longer than needed, and refusals mark every
  query stale. It now grows by the time that the quickest write had to spare.

The applied rate still swings between 1.7 and 4.8 million from second to second. In these runs the bench could not send all
that was due, so the cluster saw less than was offered. The query gateways' own backlog does not reach the door.

## The time to be fresh again

The 4.9 s of one earlier run came with 274 s of steal. On a quiet host it did not recur, with nothing changed for it.
With `--burst 4 --warmup 30 --seconds 24` and seeds 200 to 202, `88ed794` was fresh again after 1.9, 0.8 and 1.2 s, and `96f198f` after
1.2, 1.4 and 1.6 s. They applied 3.3 to 3.8 million updates a second. On a faster VM, with `--burst 5`, `832da5f` applied 5.6 million and took 0.6 s.
