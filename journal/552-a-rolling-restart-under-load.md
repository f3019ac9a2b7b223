# A rolling restart under load

`benchmarks/faults roll` restarts five nodes in turn, each as soon as the last passes `/settledz`. The target is that nothing is stale. It is nearly met.

## What the logs showed

These runs were at 10 to 15% of the full load, on ten cores of a busy machine. They show causes, and are too noisy to say what each change gains by itself.

| Run | City-seconds | Withheld by the host | What it showed | Change |
|---|---|---|---|---|
| 1 | 12.7, most of it left from the warm-up | 22 s | A node was listed as a gateway 150 ms after its admission, before its port was bound. It was given regions while it replayed its log. | It gets neither until its copies are up to date. |
| 2 | 3.5 | 60 s | The node passed `/settledz` with no regions. The next stop then gave that cold process the lead, clients and regions at once. | `/settledz` waits for its share, and the lead goes to the voter that has run longest. |
| 3 | 0.42 | 1 s | That wait often did nothing. An empty host sent its one report before the agent ran, so placement never judged it. | It reports when it gets a view. |

The first guess about the last was that a new leader's tolerance is too wide. That is 2 to 3 at first, but was back at about 0.3 when the node returned.

## At the full load

These runs on 32 cores came before the last change. The command was `benchmarks/faults roll --after 115 -- --scale 1 --warmup 40`, with a new seed each time.

| Run | The roll took | Failed writes | Longest write | City-seconds | Longest stale | Stops that ran out of time | Withheld |
|---|---|---|---|---|---|---|---|
| 1 | 101 s | 0 | 196 ms | 0.0064 | 656 ms | 2 | 25 s |
| 2 | 84 s | 0 | 214 ms | under 0.0001 | 142 ms | 0 | 4 s |
| 3 | 83 s | 0 | 191 ms | under 0.0001 | 90 ms | 1 | 1 s |

No answer was wrong, of 73,000 that were checked in each run. The stops grew from 4.5 s to 10 or 11 s along the roll. That fits regions piling up on the nodes that had yet to restart, which the last change should end. It has not been measured since.

## What is left

- A few queries are stale for up to some hundred milliseconds. In the small run 3 their gateways marked them 0.8 s after a stop began, and a second after a node returned. The cause is not known.
- `verify` writes to every gateway, even one that is starting. Under it, all results were stale for about 0.4 s at most restarts, and once for 10 s. That is how a live write looks which was refused and not retried elsewhere, but it was not traced.
