# Where 0.6.0 stands

Five nodes and the bench shared a 32-core AMD EPYC VM, at the full load and with default settings. Each table of runs is from a fresh VM, on which 45 GB were written once beforehand, since it [stalls on unused memory](632-fields-at-the-full-load.md).
Every run is here in its order, and none was repeated. No checked answer was wrong, and every load was fair. Seeds count up from the first four hex digits of the commit.

Times are in ms. "Withheld" is the steal in `/proc/stat` over a whole run. † marks a run in which the bench reported `clientWasLimit`, which that of 0.5.0 cannot do.

## `rush`, in turn with 0.5.0

1cdd3ac7 and fe837e49 each ran their own bench, with `benchmarks/local --scale 1 --warmup 40 --seconds 15`. After each pair, the floor was 2.25, 2.44 and 2.21 cores.

| Load, seed | Freshness p50 / p99 / p99.9 | Ack / one-shot / first answer, p99 | Stale | Not applied | Cores: servers, library, whole bench | GB | Checked | Withheld, s | The waits |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0, `rush` 65155 | 35 / 129 / 174 | 84 / 84 / 119 | 0 | 0 | 11.9, 2.3, 3.7 | 11.1 | 20,526 | 322 | 6 missed |
| 0.6.0, `rush` 65155 † | 24 / 333 / 410 | 100 / 99 / 483 | 3.8% | 0 | 11.4, 2.3, 3.6 | 10.9 | 22,059 | 211 | 8 missed |
| 0.5.0, `rush` 65156 | 26 / 58 / 86 | 39 / 43 / 58 | 0 | 0 | 10.2, 2.0, 3.2 | 8.2 | 22,578 | 3 | Met |
| 0.6.0, `rush` 65156 | 19 / 38 / 49 | 27 / 37 / 46 | 0 | 0 | 9.7, 2.1, 3.1 | 8.3 | 22,768 | 3 | Met |
| 0.5.0, `rush` 65157 | 29 / 68 / 87 | 48 / 44 / 66 | 0 | 0 | 10.6, 2.1, 3.3 | 8.1 | 22,595 | 9 | Met |
| 0.6.0, `rush` 65157 | 20 / 78 / 160 | 40 / 47 / 74 | 0 | 0 | 10.9, 2.2, 3.4 | 8.5 | 22,532 | 1 | 1 missed |

- The median wait fell by 28 to 31% in every pair.
- **These runs show no gain at p99.** It was better in one pair and worse in two, and never within the goal of 30 ms. The last run missed the p99 of its worst 10 s on a quiet host, and the cause is not known.
- **On the disturbed host, 0.6.0 went stale and 0.5.0 did not**, though more was withheld from 0.5.0. One pair cannot tell whether 0.6.0 bears that worse, since the steal was not recorded by the second.
- The cores are those of 0.5.0 within 4%, with the library's. That is 5.2 to 6.1 times the floor, where the goal is twice.

Two more runs of fe837e49 followed on that VM, with seed 65155.

`benchmarks/stages` had a p50 of 21, a p99 of 49 and a p99.9 of 68, on 11.3 + 2.3 cores and 8.4 GB. Nothing was stale, 22,641 answers were checked, and 13 s were withheld.
[The manual](../docs/benchmarks.md#stages) has the stages. Its row for all else holds wake-ups (0.85 cores), sockets (0.65), transport and loops (0.57), the public protocol (0.40), the log (0.28) and region hosts (0.27).
The nodes woke 24,000 times a second, made 517 MB/s of garbage, sent 374 MB/s and wrote 100. On another machine, 0.4.0 had made 231, sent 938 and written 533.

`benchmarks/redis --every 500 --scale 0.36 --partitions 16 --warmup 40 --seconds 15` used Redis 8.8.0 from conda-forge, since the script needs 7.2 and Debian 12 has 7.0. The host withheld 4 s.
Redis kept up on 16.5 cores, with 408 answers checked. Three Starling nodes took 3.7 cores and 0.7 in the library, with a p50 of 14, a p99 of 24 and 22,764 answers checked. The servers' ratio is 4.4. Polling every 100 ms was not run.

## Fresh seeds of `mixed`

At d1060bd1, with `--warmup 35 --seconds 15`. A time limit, set beforehand, ended the series after 16 of 20 seeds. A first answer of 0 means that none was timed.

| Load, seed | Freshness p50 / p99 / p99.9 | Ack / one-shot / first answer, p99 | Stale | Not applied | Cores: servers, library, whole bench | GB | Checked | Withheld, s | The waits |
|---|---|---|---|---|---|---|---|---|---|
| `mixed` 53510 | 24 / 64 / 102 | 34 / 48 / 74 | 0 | 0 | 14.5, 2.2, 3.4 | 6.0 | 28,719 | 3 | Met |
| `mixed` 53511 | 25 / 60 / 160 | 39 / 51 / 63 | under 0.001% | 0 | 13.4, 2.4, 4.0 | 9.2 | 30,953 | 9 | 1 missed |
| `mixed` 53512 | 23 / 90 / 142 | 37 / 85 / 0 | under 0.001% | 0 | 13.0, 2.4, 3.8 | 8.0 | 20,951 | 0 | 3 missed |
| `mixed` 53513 | 31 / 291 / 515 | 71 / 314 / 435 | 0.12% | 0 | 17.5, 2.6, 4.3 | 10.4 | 29,372 | 5 | 8 missed |
| `mixed` 53514 † | 32 / 172 / 243 | 77 / 149 / 205 | under 0.001% | 0 | 15.6, 3.0, 4.6 | 8.2 | 20,899 | 2 | 6 missed |
| `mixed` 53515 | 50 / 104 / 139 | 58 / 85 / 98 | 0 | 0 | 13.4, 2.3, 3.9 | 8.5 | 23,085 | 1 | 6 missed |
| `mixed` 53516 | 20 / 123 / 154 | 62 / 83 / 113 | 0 | 0 | 11.8, 2.2, 3.4 | 8.2 | 29,756 | 1 | 7 missed |
| `mixed` 53517 | 28 / 157 / 1,312 | 45 / 206 / 283 | 0.31% | 0 | 14.8, 2.0, 3.6 | 8.3 | 28,530 | 7 | 7 missed |
| `mixed` 53518 | 26 / 54 / 69 | 38 / 56 / 61 | 0 | 0 | 14.6, 2.4, 3.7 | 7.5 | 29,441 | 5 | 1 missed |
| `mixed` 53519 | 57 / 92 / 108 | 69 / 84 / 84 | 0 | 0 | 15.6, 2.8, 4.5 | 9.4 | 21,007 | 7 | 2 missed |
| `mixed` 53520 | 19 / 40 / 51 | 29 / 47 / 49 | 0 | 0 | 10.2, 1.6, 2.9 | 8.9 | 29,147 | 0 | Met |
| `mixed` 53521 | 20 / 65 / 115 | 36 / 49 / 76 | 0 | 0 | 9.9, 1.6, 2.9 | 10.3 | 28,404 | 1 | Met |
| `mixed` 53522 | 25 / 67 / 128 | 36 / 66 / 74 | 0 | 0 | 14.7, 2.2, 3.6 | 8.7 | 29,504 | 2 | 1 missed |
| `mixed` 53523 † | 39 / 81 / 106 | 58 / 92 / 85 | 0 | 0 | 16.1, 3.1, 4.8 | 15.6 | 26,969 | 0 | 2 missed |
| `mixed` 53524 | 21 / 58 / 166 | 30 / 42 / 0 | under 0.001% | 0 | 11.5, 2.2, 3.4 | 7.5 | 28,628 | 3 | Met |
| `mixed` 53525 † | 2,522 / never / never | never / never / never | 99% | 2,377,000 | 21.6, 3.2, 5.3 | 36.1 | 23,627 | 1 | 10 missed |

Four met the waits, where the goal is 19 of 20. Three more missed only the wait for one-shot queries, which all twelve missed. Thirteen were fresh.

**53525 collapsed** on a quiet host, and 2.4 million of its writes were never sent. It has 4.7 million objects in 484 towns, with tags on every report, and queries that move at once. It was not profiled.
With 0.4.0, [nine of twenty](283-where-0-4-0-stands.md) other seeds were stale for over a quarter of the time. 0.5.0 was not run on these seeds.

## Named scenarios

At f5742fd9, with `--warmup 35 --seconds 15`. The time limit left out `awkward` and `depots`, and 0.5.0 did not run beside these.

| Load, seed | Freshness p50 / p99 / p99.9 | Ack / one-shot / first answer, p99 | Stale | Not applied | Cores: servers, library, whole bench | GB | Checked | Withheld, s | The waits |
|---|---|---|---|---|---|---|---|---|---|
| `shortage` 62836 † | 196 / 4,224 / 6,758 | 810 / 4,608 / never | 42% | 5,084 | 13.6, 2.5, 4.5 | 11.0 | 19,895 | 330 | 9 missed |
| `gates` 62837 † | 4,403 / never / never | never / never / never | 99% | 5,237,858 | 13.5, 2.0, 4.0 | 18.0 | 11,982 | 781 | 10 missed |
| `fleets` 62838 † | never / never / never | never / never / never | 99% | 20,755,786 | 11.0, 1.4, 3.0 | 13.6 | 10,941 | 856 | 9 missed |
| `fences` 62839 † | 2,458 / never / never | never / 1,165 / 3,149 | 99% | 10,189,255 | 14.7, 2.6, 4.9 | 17.1 | 14,827 | 747 | 10 missed |
| `pulse` 62840 † | 10,701 / never / never | never / never / never | 99% | 12,666,296 | 14.9, 2.4, 5.1 | 20.2 | 5,185 | 692 | 9 missed |
| `stadium` 62842 | 22 / 52 / 86 | 33 / 46 / 63 | 0 | 0 | 12.5, 2.4, 3.8 | 8.7 | 22,422 | 2 | Met |
| `ahead` 62843 | 26 / 72 / 123 | 37 / 75 / 79 | 0 | 0 | 16.3, 2.5, 3.8 | 9.3 | 20,888 | 2 | 1 missed |

**The first five broke down**, while the host withheld 13 to 31% of all CPU time. They show that Starling does not carry these loads on such a host, and not what it does on a quiet one.
`fleets` applied only 27% of its reports. `fences` had 3.4 million events checked, whose p99 was 1,856 ms. `pulse` did not get fresh again, and had only half of the 10,000 answers checked that a run should have.
On quieter hosts, earlier builds kept [`gates`, `fleets`](610-hard-loads-surveyed.md) and [`fences`](641-fences-at-the-full-load.md) fresh, but not `shortage`.

Between `pulse` and `stadium`, `benchmarks/bytes -- --scale 1 --warmup 35 --seconds 60 --seed 62841` ran `rush` in three zones, with 203 s withheld.
It had a p50 of 24, a p99 of 68 and a p99.9 of 138, on 10.2 + 2.3 cores and 11.0 GB. It missed two waits, nothing was stale or refused, and 41,723 answers were checked.
A report took 184 bytes on the wire: 38 from clients, 28 in batches, 9 in feeds, 48 in results between nodes and 57 to clients. Of those, 63 crossed between zones. The disks took 50.

Code that changed after f5742fd9, such as b04429f0, is in none of these runs.
