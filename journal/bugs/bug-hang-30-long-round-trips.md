# Long round trips stopped a healthy cluster

**Found by** an independent test, run by a model, on real processes.

**How it showed.** With 260 ms of round trip between three nodes, none of 15 writes and 15 queries succeeded. With 160 ms, six of each did.

| Cause | Fix |
|---|---|
| A gateway serves for 850 ms from the proof of a majority that a cut brings. With a poll, a beat and the commits on its way, that proof is five round trips old before the next comes. | Beyond 50 ms the leader tells each gateway its distance. The gateway then times its pings, and discounts the proof's way as far as most members have answered those. So a minority still refuses within a second. |
| A proposal was repeated after 400 ms. The first then committed, and was not published, since it was no longer the newest. The repeat held up the next proposal, which took as long again. Any commit that is so slow had this effect. | A repeat is the very same entry, and waits two round trips longer. |
| Once the cluster served, all its time counted as an outage, so no mark would have expired. | The bounds of an outage grow by three of the leader's lasting round trips. |

By calculation, tighter sums in the cut alone would have reached 180 ms. A longer term would have broken the promise of one second.

**Checks.** On real processes all calls succeeded at 160 and 260 ms, and a cut-off leader was unready after 0.53 s. In the simulation, four layouts served everything at 60 to 260 ms.
At 350 ms three did. In the fourth, one node was that far from two near ones, and refused as a slow gateway should.

**Cost.** Results at such distances are stale, and are marked so. An outage must last three round trips longer before it prolongs claims, and a gateway that reaches most nodes but no leader waits seven round trips longer before it refuses. That was five, until a cut came 6.8 trips after its beat, soon after two of five voters had been removed.

**From 50 nodes on** the old limit stayed at first, since a gateway pings 25 members at most. To ping a true majority would cost 50,000 messages a second among 1,000, and a busy leader would set that off too.
A sample is no proof. So a far gateway also pings the leader's manager every 50 ms, which takes the age of its own majority off the ping's time. That proof is two round trips and half a poll's period old, and waits for no commit.

**Tests.** `ThreeVotersTest.theyTakeWritesAcrossLongRoundTrips` was expected to fail. In `LongLinksTest`, three cases failed without the second fix, and six without the third.
Its case of 50 nodes at 260 ms was expected to fail until the leader was asked too.
