# Streams outlived their space

**Found by** the independent tests of spaces, freshness, the connectors and the clients, run by models.

**How it showed.** After a space was deleted and made again, a stream of events sent fresh progress and no event, and a
forwarder neither delivered nor ended. A Java watch lacked the new space's objects, and was called fresh.

| Cause | Fix |
|---|---|
| `EventReader` never asked whether its space was deleted. | It asks before each frame. A cursor's hash covers the space's number, so the next space rejects it. |
| A gateway can miss a deletion for as long as the ledger's list does not reach it. | Once a deletion may have been acknowledged without it, it calls all spaces but `default` stale. |
| A watch resumed with `since` from a result of the former space. | A space that may have had a forerunner ignores `since`. |
| An old gRPC stream's writes, questions and watermarks were passed on to the next space. | The stream ends. A watermark from before a space was made is rejected. |
| The forwarder repeated a save that could never succeed. | It exits. |

Comparing `since` with `made` is not enough, because a gateway that hears late gives the old space snapshots after `made`.
Having the client name its space would have left the clients of 0.6.0 wrong.

**Cost.** A space counts as having a forerunner once any space that was made before it is deleted. Its area watches then
get a whole result after a failover, instead of a change.

**Test.** `RemadeSpaceTest`.
