# One history of road maps

**The problem.** Raft had the catalog of maps, but two other things could overrule it. Gateways learned it from polls and trusted it by a timer, and the leader adopted any newer one that a node remembered. Four bugs followed: [wrong-53](bugs/bug-wrong-53-replaced-maps-still-answer.md), [hole-52](bugs/bug-hole-52-recover-swaps-maps.md), [loss-52](bugs/bug-loss-52-maps-lost-with-disks.md) and [hang-56](bugs/bug-hang-56-one-map-keeps-others-out.md).

## How a gateway knows which map holds

| Option | Why not, or why |
|---|---|
| Refuse while the polls are older than the put's wait | A poll has no time on the gateway's clock, so one that was held up by a cut renews the trust. |
| The cut names the catalog's version, and a gateway that is behind waits | Right, but every put of any space would hold up all queries by road until the next poll. It also needs a queue of waiting queries, with a budget. |
| **The cut brings the catalog, if the beat that it answers had an older one** | Nothing waits. The read barrier that proves the snapshot proves the catalog too. |

The last was built, and the others only thought through. A query is tied to a map as it arrives, and checked once its barrier has passed. If the name then stands for another map, a one-shot query is asked again and a watch is tied anew.

"There is no such map" is said as a query arrives, before any barrier. It rests on a lease of 1.5 s from the last beat that a cut has answered. A change that a silent member lacks is acknowledged only 1.5 s after its commit.

Release 0.8.0 skips the new fields, so none of this waits for level 8. It holds once the leader and the gateway have this release.

**Cost.** A beat has 3 to 11 more bytes. After a change, each gateway gets the catalog, of some tens of kB at the limits, in each cut for one round trip. A put or delete takes 1.5 s longer while a member is silent.

## Who chooses after a recovery

`Successions` does, as it does for sources. The leader's adoption stays below level 8, only because a recovery that 0.8.0 draws up has no catalog. It can go with level 7.

## Copies

`Copies` judges a map's file, from the reports as they are. `status`, `/settledz`, `drain` and `put` all ask it.

## Not done: waiting for a map that is on its way (K69, K126)

A node that lacks a map refuses, so that clients go to one that has it. To hold a watch at the node instead would block the later operations of its stream for the whole fetch, or keep it from a gateway that could answer at once.
The right fix is a receipt that tells "on its way" from "no room", in the API and in all three clients. `MapsThroughFaultsTest` has both cases, as expected to fail.
