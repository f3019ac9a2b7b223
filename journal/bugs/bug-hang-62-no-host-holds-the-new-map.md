# A put that no region host could hold replaced the map that worked

**Found by** the independent test of the fixes of maps, run by a model.

**How it showed.** Roles were pinned, and the hosts had a smaller heap than the ledger nodes. The put of a larger map succeeded, and every query by road then got 503 until a smaller one was put.

**Cause.** `MapPlanner` granted a put once two disks of any role had the file, and excused every node that could not take it.

**Fix.** It also wants a holder among the twins of each serving box, and else refuses, naming a host and its trouble. The same file may always be put again. Gateways need no such rule, since the one that takes the put has the file.

**Cost.** A put fails even if the box without a holder lies outside the map. The rule holds at the put only: placement does not look at maps, and may later give a box to hosts that all lack one. `status` names those hosts. That is K165. Its fix is a rule in every choice of a host, and has not been tried.

**Test.** `MapsThroughFaultsTest.aPutThatNoHostOfARegionCanHoldChangesNothing` failed before. `aRegionMovesToAHostThatHasTheMap` shows K165, and is expected to fail.
