# other-6: `ingest` keeps neither its four minutes nor `--until-caught-up`

**Found by** the independent test of the connectors, run by a model.

**How it showed.** On a quiet topic it waited five minutes in silence. With the cluster away at its start it gave up after 6 s.
Under `group.protocol=consumer` it exited 0 with a dead member's partitions unread.

**Cause.** The limit was checked only once 16 MiB waited. The first status call was made once. Only the process's own
partitions were looked at.

**Fix.** The client's own `retryFor` is the four minutes, and it stops at the first failure. The first call is repeated for as
long, unless the token is denied. `--until-caught-up` also waits for the group's commits in the other partitions.

**Cost.** A wrong address shows as a warning every few seconds, and ends the command only after four minutes.

**Tests.** `IngestFaultsIT.waitsForTheClusterAndSetsLargeCompressedRecordsAside` and
`resultsAreStaleWhileItsGroupIsBehindAndItDoesNotStopHalfWay`; `OrderTest.aJobSendsNothingAfterAWriteThatItGaveUp`. No test
in the repository waits the four minutes out.
