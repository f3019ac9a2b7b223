# A last check of the release

These runs checked that old data opens whole, that programs for 0.5.0 keep working, and that a newcomer can follow the manual.
They used 4673760c, or that with the fixes below, unless a row names another build. Three nodes shared two or four cores with other heavy work.

## Old folders and backups

Each of c3cea62, 603d8c6, 734aa1fd and 1cdd3ac7 took 158,000 to 191,000 reports, removals, marks and claims on 6,000 ids, and made a backup meanwhile.
It was then stopped under that load, once with SIGTERM and once with SIGKILL. The writers kept a model of what was acknowledged: about 7,200 marks, a third of them claims.

| Check, in each of the eight cases | Result |
|---|---|
| Every id's place, `seq`, speed, heading, tags, marks and holders after the upgrade | None differed. |
| The same after another kill, with `--cluster-id` | None differed. For the killed c3cea62 this ran only on d50fa049, since a `status` timed out on the busy cores and ended the later script. |
| Rival claims, renewals, and late reports of removed ids | All `conflict`, `applied` and `superseded`. No claim's expiry moved earlier. |
| The backup, restored into a new cluster | It equals the model at one snapshot. |
| Claims sent again with their keys | The first outcome for 0.5.0, after a stop of 13 and 16 minutes. Older releases' keys age during a stop, and had lapsed. Those of 734aa1fd held through a stop of one minute. |

After a late change to the replay of logs, new killed folders and backups of c3cea62 and 1cdd3ac7 passed the same checks on e6bb4dc7.
The keys of c3cea62 were then six minutes old, and gave `unknown` [by design](bugs/bug-limit-3-keys-of-format-1.md), which the changelog now says.

## Programs and the manual

| Run | Result |
|---|---|
| The examples and nine commands of 0.5.0, and its Python and TypeScript clients' tests against a cluster | They work. |
| The bench of 0.5.0 | 0 wrong of 13,359 on d50fa049. A starved run counted 4 wrong, each a car that an example had left in the cluster. |
| The `verify` of 0.5.0 | It fails, since its releases have no key. In a starved run it also saw a mark outlast its time by 0.7 s. A downtime would explain that, but its record holds none. |
| The demo and the README's example, in a clone of 5f190d29 and in the package | 0 wrong of 9,522 and 9,885 answers |
| The pages on fences, spaces, sources and the three clients | Their examples work. Kafka was not run. |
| Recovering, with clients still running | [It never ended.](bugs/bug-recover-was-hung-up-on.md) With the fix, a restore mended all 808 of 900 objects that the survivor had in an old state. |
| Austin's buses with two fields, a fence and a webhook, on d50fa049 | All 329 last places and 1,403 events were as computed from the file. |
| 48 variants of a GeoJSON file and 69 of a CSV file with fields, on d50fa049 | None was misread. A further case by hand [was](bugs/bug-replay-misread-thousands.md). |

The changelog said that all earlier clients keep working, but the source of 0.4.0's shows that they send releases without a key.
The manual said that forwarders continue by themselves after a recovery. They need a restart, after which one had delivered each of 600 events once. Both are corrected.

A batch of 1,000 queries for the five nearest, with a tag and a range, among 100,000 objects at rest, was timed 200 times on four busy cores. The host withheld 0.1 s.
Every batch had one snapshot, and the 50 answers that were checked in each were right.

| Client | p50 | p99 | The client's own CPU time |
|---|---|---|---|
| Python | 92 ms | 261 ms | 51 ms |
| TypeScript | 57 ms | 119 ms | 14 ms |
