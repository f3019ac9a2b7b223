# A replaced map still answered, as fresh

**Found by** the independent tests of roads and of the operator's tools, run by a model.

**How it showed.** A gateway that was cut off over a put answered later queries by the old map. One without room for the new map kept its watches on the old one for good.

**Cause.** A query was tied to a map as it arrived, by a catalog that came with the polls. The put did not wait for a silent node. `MapChanges` did nothing while the node lacked the new file.
The same gap let such a gateway say that a map which had just been put did not exist.

**Fix.** [The cut brings the catalog](../1110-one-history-of-maps.md), and each query is checked against it after its read barrier. A stream ends if its node lacks the map that has replaced one of its own. Its client connects again, is told `noRoom`, and goes elsewhere or waits as stale.

**Rejected.** To end only the watch, which the clients take as final. To leave it stale, which a plain HTTP reader would stay for good.

**Cost.** The other watches of that stream connect again too.

**Test.** In `MapsThroughFaultsTest`, the two that begin with `aGatewayThat`, and `aStreamEndsIfItsGatewayCannotTakeTheNewMap`. All failed before.

## The rest: lists and backups

**Found by** the independent test of the fixes of maps, run by a model.

**How it showed.** A node that woke from a pause listed the map that a put had replaced. A backup took its names from the same list, unchecked.

**Cause.** Both went by the polls alone, and one that was held up renewed the trust in them.

**Fix.** Both go by the newer of the catalogs that cuts and polls have brought. A list needs the lease that "there is no such map" needs. An export reads the names at its first part, when its read barrier has passed.

**Rejected.** To refuse a list while the polls are behind the cuts, which they are for a moment in every put.

**Cost.** A node that has had no cut for 1.5 s answers a list with 503.

**Test.** `MapsThroughFaultsTest.aGatewayThatWasCutOffOverAPutNeverListsTheMapBefore`, and `ExportedMapsTest`.
