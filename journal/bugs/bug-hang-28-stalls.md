# Stalls that outlast their cause

They were known issues, and leads from independent tests that were run by a model. **Four faults of logic are fixed, and the rest is open.**

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| Queries that gave way in a burst stayed stale for good. | They returned only to hosts that would stay under 90% busy, by a load that was measured in the burst. | After 16 s any spare time will do, and each 16 s halves the presumed load. | `AfterABurstTest` |
| On narrow links, `status` mentioned `recover`. | Copies that are behind were described like lost ones. | While all keepers answer and have their tables, it points to links and disks. | `OutageAdviceTest` |
| Slow commits published no cuts. | [A repeated proposal hid the first.](bug-hang-30-long-round-trips.md) | The repeat is the same entry. | `LongLinksTest` |
| Thirty nodes on ten cores stayed stale. | [Threads without cores spread the roles.](bug-roles-spread-over-cores-that-are-shared.md) | Cores count too. | `HeadcountTest` |

**Cost.** A host that is overloaded for good gets its dearest queries back now and then, and falls behind until it has ended them again. `AfterABurstTest` shows the 16 s as an expected failure.

## Open

None of the large runs was repeated, so it is not known whether the third fix helps them.

| Case | Evidence |
|---|---|
| Collapses at the full load, and with CPU withheld | Hosts are [75 to 99% busy](../611-hosts-that-are-all-busy.md) under such loads, which leaves no room to catch up. The one on a quiet host was never profiled. Two cases of `DrillTest` are expected to fail, though its light queries need half of the CPU withheld. It needs speed. |
| A lost leader among 1,000 nodes | [Presumably a cold manager](../661-the-last-runs-on-many-machines.md), which needs speed. It has no test, since the simulation charges nothing for planning. |
| Leaders changed for 50 s, and clusters were not healthy after 75 s | The logs are gone, or the runs starved each other. Neither has a test. In one simulated power cut on links that were 80% full, one leader was elected, and results were fresh after 9 s. |
| A watch by id waited 25 s beside a million others | It does not show in the simulation, where each 100,000 further ids took 0.85 s up to a million. From 1,029,000 on, a gateway with 4 GB refused each watch with an error that names its limit. The script may have taken that for a wait. It was not run again. |
| "Live writes have not applied", for 57 s | In that record, no write failed in the last 40 s, but the median one took 50 to 90 ms on cores that were shared. `status` also uses these words for a node whose word is merely late. The cause was not shown. |

## Leads that were no bugs

- 8.4 s without an acknowledgement at a restart on an old disk: the logs show that all three nodes were restarted, and read their disks for 5 to 7 s.
- `drain --undo` after `--disk-lost` was answered in three tries of three, with the paused node among the command's servers.
- `MirroredDisk` syncs under its lock. By reading, the agent's thread uses that disk only as it starts, joins or is recovered.
