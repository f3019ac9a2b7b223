# wrong-23: a reused key was taken for its former object

**Found by** the independent test of shortcuts, run by a model.

**How it showed.** After a pause of over a minute and a `forget`, standing results showed new drivers under the ids of removed ones, or kept expired objects and lacked new ones. Progress called them fresh.

**Cause.** Changes name members by key, and a forgotten object's key goes to another. Folds and merges cancelled a leave against an entry with the same key, trusting that 60 s lie between the two.
A pause breaks that: an expiry is reported at the first snapshot after it, and a merge can wait for any time. A region that took several snapshots in one settle could also put both into one change, in either order.

**Fix.** No time decides it. A leave and an entry cancel only if their ids are equal.

- A nearest query's merge keeps the ids of its departed members (`Departures`).
- The parts of an area with several send their leavers' ids, so a border crossing still cancels (`NetChange`).
- Any other leave whose key comes back is marked as *replaced*, and comes first in its change. The index marks those whose key it has given to another id.
- A stream sends replaced members as a piece of their own (`HeldResults`), so every released client reads it.

Gateways ask for both forms with flags that 0.6.0 ignores, so the fix acts as soon as a query's gateway and hosts have it. A late host still folds by key for a gateway of 0.6.0.

Two designs were dropped on paper. Never cancelling would show each border crossing to gRPC callers as a leave and an entry. Holding keys back in the ledger is again a matter of time, since it cannot know how far behind a reader is.

**Cost.** A leave in an area with several parts carries its id between nodes, and the gateway encodes that area's changes anew instead of copying them.
A gRPC reader who is behind gets an object that left and came back as a leave and an entry. So does any for a border crossing, while the host runs 0.6.0. HTTP, WebSocket and the Java client compare by id, and hide both.

**Tests.** `ReusedKeysTest` and `QueryShortcutsTest`. `SlowWayTest.aSubscriberWhoPausesKeepsItsPartsAndGetsEachQueryOnce` counted on the cancelling. It still demands one whole result for each query, and allows at most one piece each that holds nothing but leavers.

**Left as it is.** A write's handle is checked by a hash of the id with a secret seed. Time only makes a failed check rare. Two ids with the same 64-bit hash could still be confused.
