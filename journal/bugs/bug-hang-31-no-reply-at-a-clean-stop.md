# hang-31: at a clean stop, a write gets no reply

**Found by** the independent test of guards, run by a model.

**How it showed.** At SIGTERM, a node hung up on a request whose writes it had applied.

**Cause.** `ApiServer.close` did not ask `OpenWrites`. Two more places cut replies off. A gateway that sent its callers away closed a standby's link, and with it all connections that it carried.
And `RepliedCall` failed a stream at once when its space was deleted.

**Fix.** A stop first has all open writes answered. A link's `OpenWrites` include those of its connections. A deleted space stops a stream in the same way as a parting.

**Cost.** A stop with open writes takes 0.2 s longer. If the cluster does not answer it takes up to 5 s, within `--stop-within`.

**Tests.** `PartingsTest.aCleanStopAnswersTheWritesThatItHasTaken`, and the last two cases of `UnhandedWritesTest`. All fail without the fix.

## What is left

The last recorded check, run by a model, saw writes apply without a reply in six of six stops, if each write had a new connection. With kept connections it saw none.
By its reading, `ApiServer.close` answers the open writes while the port still accepts. No fix was tried, and no test shows it.
