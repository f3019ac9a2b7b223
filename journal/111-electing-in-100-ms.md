# Electing in 100 ms without churn

## The problem

A timeout of 100 ms is shorter than the pauses of real networks and starved machines. 0.3.0 took 280 ms and stretched that by the cluster's
size. The goal was a gap of under 200 ms for any silent loss, and a group that still settles when everything is slow.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who stands | The roster's order after the lost leader, 14 ms apart | Random timeouts need a spread of many round trips. A voter that waits after it has supported another could be held up for ever by a candidate that cannot hear. |
| A leader that cannot hear | Its appends carry when it last heard a majority, and count only if that has changed | Stepping down after one timeout costs a second one at the followers, and makes an election of every slow sync. |
| A slow group | Each vote doubles the timeout. It falls again as far as the leader's silences allow. | Falling with time alone brings the elections back. Rising with silences alone would teach the followers to bear a slow leader. |
| A slow leader | It sees its own timers run late, and hands over to a voter whose timers do not | With a tenth of the time it speaks every 100 ms, so no timeout replaces it reliably. |
| Syncs | On the actor's thread, after the requests have left. An election waits for two, and its first entry for a third. | A lane costs two more wake-ups for each entry. Votes without a sync would make every power cut a bad disk on all voters at once. |

Only the chosen ones were built. [The manual](../docs/benchmarks.md#single-parts) has their figures.

In the simulation, every voter was then frozen again and again, with 10 ms of running between. Of 600 seeds each:

| Pauses of up to | Elections in the first 20 of those lengths | In the next 100 |
|---|---|---|
| 100 ms | 0 to 2 | None in 580 seeds, 1 at most |
| 300 ms | 0 to 3 | None in 378, 2 at most |
| 1 s | 0 to 3 | None in 264, 4 at most |

## What it costs

A pause of the leader of 80 to 100 ms now brings an election, and 150 ms did not before. A second loss within a second of an election
takes 200 ms to notice. After a restart while one of five voters is away, the next election may need a second round.

## Wrong guesses

- The timeout first fell to twice the longest silence. Over links of 150 to 300 ms it ratcheted down to a lucky second, and 8 of 300 seeds
  lost their leader or stalled for a second. The margin is now four times what exceeds 50 ms.
- It first doubled at every new term. A voter that had just returned then refused the next election for 150 ms, and 2 of 5,000 runs took over 200.
- It first fell only at the end of a window of four timeouts, and one long silence spoilt the window. In a seed of the whole simulation, a loss
  2.5 s after a run of partitions then took 1.2 s to notice. One calm second now ends any backing off.
- A timer first counted as late from 25 ms. A leader that was stopped for 54 ms in every 60 was only 20 ms late, and stayed.
- On real processes a killed leader cost 50 ms more than a paused one. That was the process's first log line, about the refused connection.
  A node has written one long before.
- Filling the file with zeros ahead of the log, so that a sync changes no length, gained nothing on a busy machine: 1.32 ms a commit against 1.28.
