# A replaced map still answered, as fresh

**Found by** the independent tests of roads and of the operator's tools, run by a model.

**How it showed.** A gateway that was cut off over a put answered later queries by the old map. One without room for the new map kept its watches on the old one for good.

**Cause.** A query was tied to a map as it arrived, by a catalog that came with the polls. The put did not wait for a silent node. `MapChanges` did nothing while the node lacked the new file.
The same gap let such a gateway say that a map which had just been put did not exist.

**Fix.** [The cut brings the catalog](../1110-one-history-of-maps.md), and each query is checked against it after its read barrier. A stream ends if its node lacks the map that has replaced one of its own. Its client connects again, is told `noRoom`, and goes elsewhere or waits as stale.

**Rejected.** To end only the watch, which the clients take as final. To leave it stale, which a plain HTTP reader would stay for good.

**Cost.** The other watches of that stream connect again too.

**Test.** In `MapsThroughFaultsTest`, the two that begin with `aGatewayThat`, and `aStreamEndsIfItsGatewayCannotTakeTheNewMap`. All failed before.
