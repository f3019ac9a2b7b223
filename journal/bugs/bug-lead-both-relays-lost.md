# Results were stale for 8 s after two relays were lost

**Found by** the independent test of the core, run by a model, as a lead. It was followed up only in the simulation, with 110 nodes and one seed.

| Fault | The slowest one-shot query over all boxes |
|---|---|
| Two relays crash, and hold no box's two twins | 232 ms |
| Two relays get 150 ms each way | 232 ms |
| One relay does | Under 200 ms |
| Two hosts crash that relay nothing, and hold a box's two twins | Refused until 8.6 s after the crash |

**Cause.** None was found in the relays. A relay is also a host, and with only two groups the two relays are likely to share a box. A box whose
hosts are all silent is [built anew](../../docs/placement.md) only when they are removed, after 8 s. Nothing was changed, and it has no test.
