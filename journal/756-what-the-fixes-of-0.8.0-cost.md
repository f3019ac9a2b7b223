# What the fixes of 0.8.0 cost at the full load

Two fixes were suspects for a cost: the limit of 128 kB on a gRPC watch's unsent bytes, and [the trails of late writes](715-proving-a-late-write-first.md).
These runs show none. No checked answer was wrong, and no write was refused, unknown or unsent. Every run is here in its order, and none was repeated.

## Method

Five nodes and the bench shared a 32-core AMD EPYC VM with 128 GB, which ran nothing else. Each table is from a fresh VM, so compare only within one.
Release 0.7.0 (5e7b3ac8) and the newer commit ran in turn, each with its own bench and default settings. The VM [stalls on unused memory](632-fields-at-the-full-load.md), so 60 GB were written once beforehand, by 15 processes. One will do, as here:

```sh
git worktree add ../old 5e7b3ac8
git worktree add ../new COMMIT
../old/starling --version && ../new/starling --version    # builds them
python3 -c 'b"x" * (60 << 30)'
steal() { awk '/^cpu / { print int($9 / 100) }' /proc/stat; }
for round in 0 1 2; do
  for build in old new; do
    before=$(steal)
    ../$build/benchmarks/local --nodes 5 --scale 1 --seconds 30    # or with --scenario mixed --seed $((50556 + round))
    echo "Withheld: $(($(steal) - before)) s"
    sync
  done
done
```

Times are in ms. "Withheld" is the steal over a whole run of about 90 s. † marks a run in which the bench reported `clientWasLimit`.

## `rush` on bda108b9

| Build | Freshness p50 / p99 / p99.9 | Ack / one-shot / first answer, p99 | Stale | Cores: servers, library | GB | Checked | Withheld, s | The waits |
|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 23 / 44 / 55 | 33 / 37 / 49 | 0 | 12.26, 2.43 | 8.9 | 30,075 | 39 | Met |
| bda108b9 | 21 / 39 / 49 | 29 / 33 / 45 | 0 | 11.52, 2.29 | 8.8 | 30,143 | 28 | Met |
| 0.7.0 | 20 / 46 / 69 | 30 / 43 / 53 | 0 | 10.86, 2.18 | 8.6 | 30,096 | 1 | Met |
| bda108b9 | 20 / 39 / 48 | 28 / 35 / 45 | 0 | 10.61, 2.10 | 8.6 | 30,252 | 2 | Met |
| 0.7.0 | 20 / 41 / 53 | 29 / 38 / 49 | 0 | 10.29, 2.09 | 8.7 | 30,101 | 0 | Met |
| bda108b9 | 20 / 40 / 52 | 29 / 38 / 48 | 0 | 10.34, 2.10 | 8.7 | 30,166 | 1 | Met |

The cores fell from run to run for both builds, and the newer one always ran second. So its lower figures are no proof of a gain.

## Fresh seeds of `mixed` on c57caae0

`rush` has small results and repeats no report, so it asks little of either suspect. These seeds count up from the first four hex digits of the commit. All three loads were fair, and the clusters ran at levels 6 and 7.

| Seed, build | Freshness p50 / p99 / p99.9 | Ack / one-shot / first answer, p99 | Stale | Cores: servers, library | GB | Checked | Withheld, s | The waits |
|---|---|---|---|---|---|---|---|---|
| 50556, 0.7.0 | 31 / 69 / 89 | 47 / 64 / 71 | 0 | 12.66, 2.15 | 10.9 | 41,393 | 1 | 1 missed |
| 50556, c57caae0 | 28 / 70 / 134 | 40 / 56 / 80 | 0.00001% | 12.49, 2.12 | 10.8 | 41,218 | 3 | 2 missed |
| 50557, 0.7.0 | 22 / 84 / 1,011 | 36 / 69 / 88 | 0.15% | 12.40, 2.05 | 9.3 | 42,183 | 2 | 4 missed |
| 50557, c57caae0 | 21 / 46 / 72 | 32 / 41 / 52 | 0 | 11.64, 1.99 | 9.0 | 41,941 | 1 | Met |
| 50558, 0.7.0 † | 59 / 102 / 124 | 68 / 97 / 95 | 0 | 15.80, 2.62 | 10.3 | 41,393 | 2 | 5 missed |
| 50558, c57caae0 † | 59 / 107 / 128 | 75 / 98 / 98 | 0 | 15.67, 2.59 | 10.1 | 41,388 | 2 | 5 missed |

- **The newer build had the longer tail on 50556,** where its worst 10 s had a p99 of 101 against 74. On 50557, 0.7.0 had it. With one run each, neither can be told from chance, and neither was traced.
- 50556 repeats 0.9% of its reports, and 22,000 of its queries want 50 to 100 objects. 50557 has a crowd of 33,000, and 50558 reports in step.

## `rush` on e86a27fa

This commit has more fixes to tickets, intake and trails. The VM's host was busy.

| Build | Freshness p50 / p99 / p99.9 | Ack / one-shot / first answer, p99 | Stale | Cores: servers, library | GB | Checked | Withheld, s | The waits |
|---|---|---|---|---|---|---|---|---|
| 0.7.0 † | 31 / 341 / 410 | 76 / 82 / 496 | 2.9% | 12.92, 2.64 | 9.3 | 30,191 | 225 | 8 missed |
| e86a27fa | 27 / 57 / 74 | 42 / 48 / 60 | 0 | 12.44, 2.53 | 8.8 | 30,164 | 112 | Met |
| 0.7.0 † | 32 / 120 / 149 | 81 / 93 / 106 | 0 | 12.74, 2.53 | 9.7 | 29,700 | 220 | 6 missed |
| e86a27fa | 21 / 43 / 55 | 30 / 38 / 49 | 0 | 10.87, 2.17 | 8.6 | 30,192 | 1 | Met |
| 0.7.0 | 25 / 55 / 73 | 41 / 47 / 59 | 0 | 11.99, 2.41 | 8.8 | 30,080 | 76 | Met |
| e86a27fa | 20 / 41 / 50 | 29 / 38 / 47 | 0 | 10.49, 2.12 | 8.7 | 30,250 | 24 | Met |

**This table shows no gain.** In every pair the host withheld at least twice as much from 0.7.0. The two runs with the nearest steal, 76 and 112 s, are alike. Nothing suggests that the newer build would bear 220 s better.

## What these runs do not show

The bench numbers its reports with a counter. A fleet that counts by the clock pays for trails at every report, and only entry 715 has timed that, on the table alone.
No run had a fault, TLS, a slow reader or a second machine.
