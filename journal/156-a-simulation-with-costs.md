# A simulation with costs

## The problem

Steps took no time, so late work made no more work. The simulation passed faults that real clusters failed, and designs could be compared only on 200 machines.

## Options

| Option | Verdict |
|---|---|
| Charge each task its real CPU time | No seed would replay, and it would measure tiny batches on a busy machine. Not built. |
| Let the protocols declare their costs | Exact, but it puts the model into the product. Not built. |
| Price the messages: a wake-up, a message, and each byte of rows or results, times the objects that one stands for | Built. It needs one method that knows where the load lies in a message. |

The load comes through the real Java client, so staleness and failover are the client's own.

## The fit

All of it is on the protocols and the client of 0.3.0, at seed 1, with each object standing for 50. The prices of messages and wake-ups were fitted to the cores of
the first and third rows, and those of the cargo to five nodes. Nothing was fitted to the faults. Each real figure is one run.

| Calm | Real p99, ms | Simulated | Real cores | Simulated |
|---|---|---|---|---|
| 200 nodes | 55 to 70 | 46 | 19 | 17.5 |
| 200 nodes, no relays, fed every 25 ms | 160 to 280 | 116 | 30 | 20.7 |
| 1,000 nodes | 130 to 300, with stale spells | 294, with stale spells | 57 | 49.6 |
| 1,000 nodes, no relays, fed every 50 ms | Collapsed | 3,400, all stale | | 66.5 |
| 1,000 members, 12 with regions | 60 to 70 | 41 | 15 | 12.6 |
| 5 nodes on four cores each | 127 | 151 | 5.7 to 7.4 | 7.4 |

The longest stale spell in seconds, with city-seconds in brackets. A simulated fault lasted 10 s, and the real broken link 20.

| Lost | 200 nodes, real | Simulated | 1,000 nodes, real | Simulated |
|---|---|---|---|---|
| A machine with regions | 0.4 (0.03) | 0.3 (0.00) | 1.0 (0.05) | 0.9 (0.01) |
| A ledger node | 0.5 (0.3) | 0.2 (0.2) | 1.0 (0.7) | 0.9 (1.1) |
| A gateway | 0.3 (0.2) | 0.9 (0.4) | 1.0 (0.4) | 1.6 (1.4) |
| The leader | 0.3 (0.3) | 0.04 (0.00) | 3.3 (4.1) | 1.1 (1.3) |
| A zone | 3.0 (2.7) | 3.4 (3.1) | 5.7 (4.7), and spells for 35 s after its return | 9.3 (6.5), and 5.0 (3.1) after its return |
| The link from a gateway to a ledger node | All of it | All of it | | |

## Misfits

- **The leader is too cheap.** Planning, and building the status, send nothing and so cost nothing.
- **The mesh without relays is too cheap.** A host's few simulated queries come from only some of the gateways, and the cluster chose more ledger nodes than the real one did.
- **Calm tails are too short.** There is no collector and no noisy neighbour.
- **Rebuilding is too quick.** The protocols slice bulk work by counts that the thin data never reaches. At first one turn therefore did 50 slices' work, and five calm
  nodes were stale for 8 s. Now a thread pays such work off between its other tasks, but the region is ready before that.
- **Regions report no measured cost,** since the clock stands still within a task. Placement goes by counts.
