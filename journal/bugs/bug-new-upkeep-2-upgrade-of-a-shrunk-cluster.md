# upkeep-2: the upgrade stopped a cluster that 0.4.0 had drained to two nodes

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** Both folders were converted, and then waited for the node that had been taken out. Nothing was lost, and an empty node under that name ended the wait.

**Cause.** 0.4.0 left a drained node its vote ([hang-5](bug-hang-5-two-voters.md)), so that cluster could not have restarted on any release. The upgrade forces the restart.

**No fix in the code.** These folders are those of any two voters of three after a power cut. The third may have come back and committed with one of them, whose
disk was then rolled back: [limit-5](bug-limit-5-what-cannot-be-known.md). The upgrade's steps now say to add a node first, and the refusal names the way out.

**Test.** `LedgerTest`'s case of two restarted voters, which is expected to fail.
