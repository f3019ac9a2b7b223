# What a cold start costs

Most stalls of hard loads began in the warm-up. `benchmarks/cold` shows why, in `rush` at the full load on five nodes of a 32-core VM. Each trial ran three times, in turn with its parent.
Nothing of it was kept.

## A heap of 2 GB that is touched at the start, against 57ce4997

| | As it was | Touched |
|---|---|---|
| CPU withheld by the host, s | 33, 2, 14 | 4, 18, 1 |
| City-seconds in a warm-up of 40 s | 5.5, 0, 0 | 0, 0, 0 |
| The collector's most cores then | 2.8, 0.5, 0.5 | 0.3, 0.3, 0.2 |
| Stale share of the first 28 s, with the whole load at once | 90, 68, 63% | 54, 58, 56% |

- **The compiler** takes 6 cores for the first 8 to 12 s in every run, even at a tenth of the load. With cores to spare that stalls nothing.
- **Fresh memory** made the one warm-up that stalled. That run was the VM's first, so its host had yet to back the pages, and the collector met them inside its pauses.
  The touched build never ran first, so this does not show that touching cures it. It would double the resident size.
- With the whole load at once, writes are refused for 4 s, and results are stale for 18 to over 24 s. Memory is not the cause of that.

## ZGC in the nodes and the bench, against 086d8826

The guess was that G1's pauses make the p99. The best run of each had a p99 of 54 ms with G1 and 134 with ZGC, on 10.4 and 12.3 cores and in 8.6 and 49 GB.
The host withheld 1 and 91 s from those. Another run with ZGC was 92% stale with only 15 s withheld, and one with G1 had 66 ms with 246 s. Both stalled with 970 s withheld.
