# Gateways grew onto all large nodes, if the small ones had no public port

**Found by** the run of 0.8.0 with 1,000 nodes on 200 machines ([1051](../1051-the-release-on-many-machines.md)).

**How it showed.** Only the 24 large machines had `--api`. A cold start made the gateways busy, they grew to 20, the messages doubled, and results stayed stale.

**Cause.** Each small node keeps one large node free of a role, since it pays for every gateway in every round. `Headcount.most` counted only the small nodes that could take the role themselves.

**Fix.** It counts all smaller members, for gateways and ledger nodes alike.

**Test.** `HeadcountTest.andSoTheyDoIfTheSmallOnesHaveNoPublicPort`, which failed before. On the same layout, 1,000 nodes now keep eight gateways, and were 0.13% stale where they had been 97% ([1290](../1290-the-question-for-200-machines.md)).

**Cost.** Such a cluster gets no further gateways by itself. Pin them if eight are too few.
