# A ledger on all its cores

**Problem.** On 45 machines the ledger's thread was 61% busy at 2.5M rows a second, while six of its node's eight cores idled. Ten times the full load gives each of twelve ledger nodes 5M.

**How it was measured.** No cluster at that load fits one machine. `benchmarks/ledger` runs one real ledger node, with 16 shards and a real disk. Stand-ins play 15 gateways, the cutter and six hosts, and check that each object's last report reached a host.

In the first run, at 5M rows a second, the thread was 84% busy:

| Share of the thread's CPU | |
|---|---|
| Applying and routing, beside helpers that took 0.74 cores | 53% |
| Encoding checkpoints | 21% |
| Sockets | 12% |
| Encoding and sending feeds | 8% |
| Digests | Under 1% |

## What changed

| | Chosen | Rejected |
|---|---|---|
| Checkpoints | The actor copies the next 32 pages, and the lane that writes them encodes them (`ImageWindow`). All other parts of an image were frozen already. | Copying the whole table takes 55 MB at once. A lock for each table would have to cover every reader's scratch. |
| Helpers | `Env.threadsFor`: one for each 1.5 ms of work while the actor is under 35% busy, and down to one for each 0.2 ms as it nears 50%. | A small fixed share would wake helpers in every round of a calm node, for 40 µs each. |
| Feeds | The threads that routed also encode, if each region's piece keeps 32 rows. Below that one thread's work is bounded by the number of regions. | Sorting rows by host first would make the fewest pieces, but copies each row between cores. Not built. |
| A late node | It takes up to four slices at once, and all its copies in one queue. | |
| Digests | They stay. Their work is capped by the clock, and does not grow with the load. | |

**Several ledger actors,** each with its own shards, would need no barrier. They were not built: a node has one log, one catalog of fences and one address, and each actor would send every host and gateway its own message.

**The simulation** has too little data to be worth a helper. So it gives a ledger one, two and three threads in turn. That showed at once that the bound on gathered long labels was for each thread, and so grew with the cores. It is now for all together.

## Work that grew with lateness

All four were found by reading, and none was timed.

- A late host's missed changes were routed on one thread, 40,000 a step. That cannot gain on a feed of over about 3M a second. Now a step takes four rounds' changes if that is more, and helpers share it. The first try multiplied the step by the cores, and a test of its slices failed.
- Each ask of a peer that had been away went through every logged batch of the last 30 s. They now have an index.
- That peer weighed all its missed steps again for each megabyte that it got. The gap now doubles within a tick.
- A late node made as many barriers for each row as a punctual one.

## Figures

Single runs on a VM whose host withheld 0 to 40% of the CPU, beside other work. The same build was both fresh and seconds late within half an hour, so they show little. No report was missing in any run that ended.

| Rows a second | Build | Busy | From cut to hosts, p50 and p99 in ms | Cores |
|---|---|---|---|---|
| 3M | Before | 0.94 | 7.5, 32 | 1.26 |
| 3M | Without the larger slices, and a third withheld | 0.64 | 4.2, 20 | 1.41 |
| 5M | Before, six runs | 0.84 once, else 1.00 | 4.9, 23 once, else 0.8 to 10 s | 1.7 to 2.8 |
| 5M | Without the larger slices, three runs | 0.98 to 1.00 | 0.4 to 7 s | 1.8 to 2.2 |
| 5M | All | 0.65 | 3.4, 22 | 1.81 |
| 5M | All, and two fifths withheld | 0.98 | 2.4 to 3 s | 2.65 |

A barrier waits for whichever thread has lost its core. So under heavy theft the node is late on under three of its eight cores.

## Where the cores go

`rush` at 0.35 on three nodes, before these changes. Shares of the ledger's and the feeds' samples at both ends:

| | % | | % |
|---|---|---|---|
| Storing usual reports, and their history | 11 | Routing | 7 |
| Fetching records | 10 | Encoding and sending feeds | 7 |
| Decoding rows | 7 | The log's writes and syncs | 7 |
| Reports that change tags or bring an id | 4 | Checkpoints and digests | 5 |
| Checking handles | 3 | `statfs` | 1.4 |

The profile is flat, and applying and feeds are still far above their budgets of 0.8 and 0.3 cores. Only `statfs` was cut: with over 1 GiB to spare, the log looks five times a second and not after each sync. Outcomes and feeds for one node already left in one write.
