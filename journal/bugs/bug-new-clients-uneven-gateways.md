# The Java client takes one gateway's word for all

**Found by** a second independent test of the clients, run by a model, from reading. Each was then shown with scripted gateways only.

| How it showed | Cause | Fix |
|---|---|---|
| While a new token is rolled out, a new client's calls and writes failed. | The first denial was final. | An unknown token is final only if no gateway took it at its last probe. |
| A query failed although another gateway had room for its answer. | `RESOURCE_EXHAUSTED` was never retried. | It is, when it names a node's limit of memory. |
| Behind a proxy, writes that were refused for memory held up all others. | There they are called unknown, which the rule for giving them up left out. | The rule takes either word. |

**Cost.** A token that is revoked everywhere fails a client's writes a few seconds later, once each gateway has been probed.

**Tests.** `UnevenGatewaysTest`, and `WritesTest.goesOnWithOtherWritesWhileTheClusterHasNoMemoryForSome`.
