# Thirty nodes on ten cores stay stale (open)

**Found** in [the last check](../670-the-last-check-of-histories.md). Thirty nodes with `--api` each posed as a machine of two cores, but shared ten. They had a light load through all nodes, and no fault.

| Build | `--hosts` | Progress lines that were stale |
|---|---|---|
| e6bb4dc7, with fences | 2 | 30,236 of 30,324 |
| e6bb4dc7 | 2 | 8,364 of 8,435 |
| 0.5.0 | 2 | 2,831 of 8,578 |
| e6bb4dc7 | 1 | Not comparable, since faults followed. It was healthy before them and after each. |

Each is one run, and the second and third lasted only a minute from the start. The first was judged, and had no wrong answer.

**Likely cause.** With two hosts on every node, roles now spread before any load asks for it. The first run had 16 gateways and cuts 92 ms apart. Nothing was profiled.

**Not fixed.** It was found too late, and needs nodes that have far fewer cores than they claim. It is a known issue.
