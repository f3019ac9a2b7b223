# Thirty nodes on ten cores stay stale

**Found** in [the last check](../670-the-last-check-of-histories.md). Thirty nodes with `--api` each posed as a machine of two cores, but shared ten. They had a light load through all nodes, and no fault.

| Build | `--hosts` | Progress lines that were stale |
|---|---|---|
| e6bb4dc7, with fences | 2 | 30,236 of 30,324 |
| e6bb4dc7 | 2 | 8,364 of 8,435 |
| 0.5.0 | 2 | 2,831 of 8,578 |
| e6bb4dc7 | 1 | Not comparable, since faults followed. It was healthy before them and after each. |

Each is one run, and the second and third lasted only a minute from the start. The first was judged, and had no wrong answer.

**Cause.** Since 2dd2885e, roles spread by the nodes' threads before any load asks for it, whether or not those threads have cores. The first run had 16 gateways and cuts 92 ms apart.

**Fix.** A thread counts only if the machines have two cores for it, as with the default of `--hosts`. Nodes on one machine share its cores.

**Check.** Twelve such real nodes shared three cores, on a busy host, in one run each. The thirty were not run again.

| | Gateways | Ledger nodes | Stale lines, in each 15 s of load |
|---|---|---|---|
| Before | 12 | 12 | 100%, 96%, and then no lines came |
| After | 8 | 6 | 100%, 29%, 20%, 13% |

**Cost.** Where nodes share a machine, roles may now spread only once the load asks. Containers count as sharing the cores of the largest one on their machine.

**What is left.** Machines that report cores which they do not get still spread roles too far.

**Test.** Both cases of `HeadcountTest.threadsWithoutCoresSpreadNoRole` failed before.
