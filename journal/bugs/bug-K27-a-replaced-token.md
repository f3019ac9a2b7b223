# K27: `certs` took a replaced token for a revoked one

**Found by** a model, as what [hole-25's fix](bug-hole-25-certs-revives-a-token.md) left open.

**Cause.** A new node's file grants what all others do. A file from before a token was made lacks it too.

**Fix.** When `certs` makes a token, it notes the files that were there, in `ROLE.token.older`. They have no say on that token for as long as their inode, its time of change and their content are the same.

**Rejected.** Comparing times of modification, or content alone. A copy of the folder, or a token that was added and taken out again, would bring a revoked token back.

**Cost.** One small file. An older file that has been edited or copied since counts as revoking, and `certs` says so.

**Tests.** `CertsCommandTest.norIsItInALaterRun`, which was expected to fail, and `butItIsOnceAnOlderFileHasHadItAndLostIt`.
