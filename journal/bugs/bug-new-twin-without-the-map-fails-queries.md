# Queries by road failed although a twin had the map

**Found by** the independent test of restores and maps, run by a model.

**How it showed.** One host of a box had the map, and its twin was too small for it. Up to 6 of the first 100 queries got 503.

**Cause.** A refused part went only to a twin that was not avoided, and a cold host is often late. In the simulation, a holder that is 600 ms late gives the same refusals.

**Fix.** It now goes to a late twin too. That alone would have it hurried back to the quick host, and started anew each time. So a gateway remembers which maps a host has refused (`LackedMaps`), and each choice among twins leaves that host out while another is left (`Plan.among`).
The memory is by map. It was by host, so two twins with a different map each could both count as lacking.

**Cost.** A host that has just fetched a map may be passed over for it for 5 s. A host that lacks one gets a vain try that often. Queries by road wait for a late holder, where they failed at once. Each choice for such a query makes a short list, which was not timed. Other queries only test a flag.

**Test.** `MapsThroughFaultsTest.queriesWaitForALateHostWhoseTwinLacksTheMap`.
