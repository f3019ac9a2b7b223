# Release 0.8.0, as a newcomer and an operator meet it

A model that wrote none of the release ran these checks. It found no loss and no wrong answer.

## Fixtures

The earlier ones were written by a node inside the writer's process, and one of those left its folder marked 5 at level 6. So `WriteFixture` now starts the package's own node, and kills it at the end.
The folder has road maps that were put, replaced and deleted in three spaces, and must give the same costs by road. Without one map's file, that test fails.
A folder of format 7 that has been moved needs its cluster's id, so the tests give it, and still give none to the earlier ones.

The first backup had only `default`. That was the writer's mistake: a client that names a space saves only that one.

Folders and backups of the formats 1 to 7 open whole. `CrashInAMigrationTest` cuts the power in the 1st, 3rd, 9th and so on of each actor's syncs. Its run through every sync was not repeated.
Formats 2 and 3 have fixtures from the time of 0.4.0, which were not recorded from that release's last commit.

## The clients of 0.7.0

`.ci/extra.d/upgrade` uses only the Java client of 0.7.0, and only for reports. So these ran against three nodes of 8f33f5a1 at level 7, outside CI:

| Of 0.7.0 | Result |
|---|---|
| Python's tests | 85 ran. Three are expected failures of that release. |
| TypeScript's tests | 89 passed. |
| Both dispatchers, behind both balancers, while nodes froze and died | No car was claimed twice, and no fresh result was old. |
| The examples in Java, curl and gRPC, and `status`, `watch` and `backup` | All worked. |

The roll itself passed in CI on 94c87671, with 4,350,000 writes of the old client. **It says little about freshness:** on that overloaded machine, the client's query was stale for 151 of the first 199 s. The cause was not traced.

## A newcomer's way

The demo passed on 94c87671 in a fresh clone and in the unpacked package, with over 10,000 checked answers each. On three shared cores, its first seconds had a p99 of up to 0.7 s.
The README led to a standing query. `docs/roads.md` did not: it named a command that a clone lacks, and showed a car that it had never reported.

Reading the manual found a "The same" whose row above had been deleted, and advice for Tile38's `ROAM` from before `of`. Cells now say what they mean.
`--open` stays off by default, since a forgotten flag must expose nothing.

## Files as people save them

There were 138 variants of a CSV trace, a GeoJSON file, an OpenStreetMap extract and a tokens file, in other encodings, with other separators and with bad values. None was misread, and the 32 refusals name their cause.
Two messages about `NaN` and `Infinity` in GeoJSON still quote the parser's advice to a programmer.

A search for repeated code found, outside tests, only short runs such as methods that pass a call on. They were left alone so near the release.
