# What spaces cost, and how they were checked

Each figure is one run on ten cores of a busy VM, with five nodes unless it says otherwise. None is of the full load.

## A thousand spaces

`benchmarks/spaces many --by NAME --scale 0.2 --warmup 55 --seconds 20` divides the objects and queries of `rush` among
1,000 fleets. The goal is at most 1.3 times the cores of a tag for each. The host withheld 10 core-seconds in all.

| Fleets told apart by | Server cores | Reports/s | Frames/s | Stale |
|---|---|---|---|---|
| `spaces` | 6.73 | 400,100 | 99,630 | 0 |
| `tags`, with streams for each fleet | 6.62 | 399,090 | 100,752 | 0 |
| `shared`: tags, with one stream of each kind to each gateway | 6.22 | 400,200 | 820 | 0 |

So spaces take 1.02 or 1.08 times the cores. This load checks the sizes of fleets, but has no oracle and measures no waits.

## A neighbour that floods

`benchmarks/spaces neighbour` runs `rush` in one space. Another, whose source has stopped, sends more than its limits of
20,000 ids, 10,000 writes a second and 1,500 queries allow. The goal is that the first still meets the waits.
Each control is `benchmarks/local`, run just afterwards. No answer was wrong in any run.

| Scale | Flood | Freshness p50, p99 | Stale | Refused | Server cores | Core-seconds withheld |
|---|---|---|---|---|---|---|
| 0.2 | 0.1 | never | 99% | 64% | 5.2 | 435 with the next |
| 0.2 | none | 336, 1,133 ms | 46% | 0 | 5.7 | |
| 0.1 | 0.05 | 122, 739 ms | 14% | 0.03% | 4.8 | 232 |
| 0.1 | none | 46, 108 ms | 0 | 0 | 4.8 | 213 |
| 0.04 | 0.02 | 13, 24 ms | 0 | 0 | 3.3 | 1 |
| 0.04 | none | 13, 20 ms | 0 | 0 | 2.9 | 2 |

All waits were met at 0.04, and missed at 0.1 and 0.2. There the controls missed them too, but by much less. The host
withheld about a fifth of the cores, and the flood's generator ran on the same ten. So those runs cannot say how much of
the harm is the cluster's. Refusing is not free: at 0.04 the neighbour took 0.4 cores, with 35,000 refusals a second.
In the three runs the flooding space got 20,300 to 21,076 ids, 9,765 to 10,048 writes a second, and 1,500 to 1,502 queries.

## One space

The builds before and after each landing ran at the same time on the same cores, so that both met the same noise:
`benchmarks/local --nodes 3 --scale 0.06 --warmup 75 --seconds 40`. The host withheld 12 core-seconds in all.

| Server cores | Before | After |
|---|---|---|
| The inner layers (`9d8986d`) | 2.19 | 2.19 |
| The public surface (`3a1670f` to `c8e7ef2`) | 2.43 | 2.34 |

No cost shows, but one of a few percent would not.

## Faults

- One simulated seed in five has two more spaces with the same ids, fences and channels, each with its own oracle, and a
  space that is made and deleted. 32 of 32 such seeds passed, half of them with fields.
- `SPACES=default,rides,couriers verify/campaign` passed on five nodes with `kill:leader pause:gateway wipe:primary kill-all`.
  Each space had about 13,000 writes, 40,000 standing results and 12,000 one-shot answers.
- `verify --spaces` found one bug before the feature landed. A follow by id outside `default` never moved after its first
  sighting, because one comparison lacked the prefix. With that bug, 6 of 6 simulated seeds fail.
- A bug that did land: a backup of one space did not name it, so a plain `restore` wrote it over `default`.
  Now the export's last part has the name.
