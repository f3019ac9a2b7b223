# hang-31: at a clean stop, a write gets no reply

**Found by** the independent test of guards, run by a model.

**How it showed.** At SIGTERM, a node hung up on a request whose writes it had applied.

**Cause.** `ApiServer.close` did not ask `OpenWrites`. Two more places cut replies off. A gateway that sent its callers away closed a standby's link, and with it all connections that it carried.
And `RepliedCall` failed a stream at once when its space was deleted.

**Fix.** A stop first has all open writes answered. A link's `OpenWrites` include those of its connections. A deleted space stops a stream in the same way as a parting.

**Cost.** A stop with open writes takes 0.2 s longer. If the cluster does not answer it takes up to 5 s, within `--stop-within`.

**Tests.** `PartingsTest.aCleanStopAnswersTheWritesThatItHasTaken`, and the last two cases of `UnhandedWritesTest`. All fail without the fix.

## New connections

The last recorded check of 0.7.0, run by a model, saw writes apply without a reply in six of six stops, if each write had a new connection. `ApiServer.close` answered the open writes while the port still accepted.

The port now [closes first](../710-a-clean-stop.md). Reading found two more of the kind: a node that stands by cut off the replies of its gateway, and a parting closed a call of gRPC over HTTP/1.1 at once.

**Tests.** `CleanStopTest.noNewCallerGetsInWhileTheLastWritesAreAnswered` and `aNodeThatStandsByWaitsForItsGatewaysRepliesAndThenForItsCopies`, which fail without the fix.
