# Trying absent places and `init` on real processes

Each node ran in a network namespace of its own. Three writers sent requests of 302 reports, up to ten a second each, to random nodes.
A reader checked that no lookup was older than an acknowledged write. At the end every acknowledged id had to be there, and 200 were checked for their `seq`.
The runs had one to four cores of a busy machine, whose host withheld about 0.3% of the CPU time, so the pauses are rough.
Small letters are machines, and capitals are zones.

| Promise | Runs | Result |
|---|---|---|
| Overlapping stops, kills, pauses and partitions, then a lost place, lose nothing | Six: `aaabc`, `aabbc`, `aabbcc`, `XXXYYZ`, and `XXYYZ` twice, once upgraded from 0.5.0 | 17,365 requests; none lost, and no old read |
| One lost zone of three stops nothing | `XXYYZ` without X for 130 s, then a node in a new zone | No pause over 3 s |
| Retiring by zone, machine or node; a retired node returns; restarts by `/settledz` | `XXYYZ`, `aab` | Held |
| On two machines writes wait, and a new name stands in | `aab` without b for 100 s | Held, and lookups went on |
| A node can restart while a place is away | `aabbc`, `aabbcc` | [Failed](bugs/bug-restart-beside-absent-place.md) with two of five seats absent. Fixed for clean stops. |
| A cut-off node stays unready | 20 pauses of the leader | Ready in 0 of 3,048 probes |
| Racing calls of `init` make one cluster | Ten rounds of eight calls, with a fault of one seed in each | One id each time |
| `--replace` does not harm the old cluster | Emptied seeds, cut off from it; one with `--cluster-id` | It lost nothing. The new one stopped on contact. |
| Old folders and command lines work | Four releases, each as `a`, `ab` and `aaabc` | All twelve whole. [One gap](bugs/bug-lone-voter-of-0.4.0.md) for a lone voter. |
| The set-up text, TLS, tokens, no home folder, starting afresh with `node` and `up` | Once each | Held |

## What stays

- A place with half of the nodes or more stops the cluster when it goes, since a leader needs most nodes as well as most votes.
  `aaabc` without a refused for 260 s, also with one node under a new name. 0.5.0 did the same.
- On two machines, an emptied node's link carries its copying and every commit. With 500,000 objects and 20 Mbit/s, writes paused for up to 27 s at a time,
  and 21 of 64 shards were copied after 90 s. At 5 Mbit/s no request was acknowledged whole in 150 s, and the last query got no answer.
  0.5.0 paused for 4 s at 5 Mbit/s.
