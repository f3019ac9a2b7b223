# 0.6.0 on 200 machines

## The question

The user runs 200 machines, and tests with 1,000 nodes on them. One machine holds 1,000 processes only at a fiftieth of the load, and the simulation has no collector, cold code or real links.
Flow control, the reserve of hosts, the new relays and the quick first cuts have not run at that size. Do they meet the waits at the full load, on how many cores, and what do a lost leader, a lost zone and a restart of all cost?

The machines are as in [265](265-the-check-on-200-machines.md): 24 with four cores and 176 with one, and four more for the bench.

## 200 nodes

98b46e93 and 0.5.0 ran once each, in turn. Cores are of 19 s after a warm-up of 60.

| | 0.5.0 | 98b46e93 |
|---|---|---|
| Freshness p50 and p99, ms | 74, 138 | About 75 and 130, by one client's seconds |
| Cores of small and of large nodes | 18.0, 14.8 | 18.8, 19.8 |
| Cores that hosts withheld | 6.5 | 8.3 |
| Sent, MB/s | 1,325 | 611 |

**It is dearer than 0.5.0.** Ledger threads and their helpers took 3.4 cores for 2.1, query threads 3.3 for 2.6, and the compiler 1.7 for 0.8. No profile was taken. Encoding feeds for 500 regions is the suspect.
The map was still being redrawn at 48 s, which cost a city-second.

Two large nodes, whose roles were not recorded, were frozen for 5 s and cost 0.01 and 0.07 city-seconds. The script failed to find the leader, so that was not frozen, and no zone was cut off.
All 200 were then killed and started at once, with their page caches whole. Writes applied after 9 s, and results were fresh after 28 s. None of 14,076 answers was wrong.

## 1,000 nodes

One run each, with a warm-up of 80 s. The last four ran in turn on another set of machines, and their answers were not checked. The figures are from samples of one client's seconds, from 60 s on.

| Build | Writes | Stale | p50, ms | Cores |
|---|---|---|---|---|
| 98b46e93 | Mostly refused from 22 s on. None of 14,338 answers was wrong. | 99% | | 86 |
| Writes follow the box at the tenth percentile of lag, and not the worst | All from 50 s on | 55 to 93% | 180 to 260 | 68 to 129 |
| And roles keep to a third of the large nodes | All but for a few seconds at 35 s | 1 to 10%, and 63% as the metrics were first read | 130 to 160 | 62 to 99 |
| And no reserve of hosts | All but for a few seconds at 50 s | 0.3 to 26% | 135 to 196 | 59 to 79 |
| 0.5.0 | All | 0.1 to 5%, and 49% as the metrics were first read | 135 to 147 | 59 to 72 |

- **Among 1,250 boxes one is always late,** above all while 900 cold nodes are called up. Pacing all writes by it brought them to nothing.
- **Letting gateways grow was wrong here.** Their threads were busy with messages of 1,000 hosts, so eight became 16. Every host then answered twice as many, and the small nodes took 54 cores for 45.
- With both mended, it is about where 0.5.0 is once warm, and worse while the load rises. Hosts are now called up in one early step, which has not run on these machines.
