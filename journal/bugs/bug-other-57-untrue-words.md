# Untrue sentences, and errors that named no cause (K149)

**Found by** the independent test of a new user's first day, and an independent review, both run by models.

**Cause.** Each message was written for one kind of caller, or passed on a library's words. A log told only of events, and not of a state that lasted.

| How it showed | Now |
|---|---|
| "Network closed for unknown reason", or "(null)", at a port with TLS or at the nodes' port | All three clients name both causes, and a command names its options. |
| A command without a token was told to send a header. | `Remedies` names `--token`. |
| `events()` retried in silence with wrong TLS options. | In Python and TypeScript it raises if the client has never found its cluster within its time for retries. All three clients log any other lasting failure once, and go on. |
| Python took a path as `tls`. | It raises at once. Java checked already, and TypeScript has no such option. |
| `certs` made no `monitor` token, and left added tokens out of a new node's file. | It makes one in a new folder, and copies what all other files grant. |
| The stale lines of `watch` had no cause. | They have `staleBecause`. |
| `drain --undo HOST` said "no node". Nothing said that a drain kept copies missing. | The error names the nodes there, and `status` the drain. |
| The last node of three logged no warning, and a node that waited for the third spoke of its disk. | `CutWatch` warns once after 5 s without a cut, and `/readyz` says whom the node awaits. |
| A node with an emptied folder logged only its start. | It warns that it is being refilled. |
| No alert for full disks, lost events or damaged files | Each has one, lost events through the metric `problems`. |
| The example dispatchers claimed a car on another continent. | They have `maxMeters`. |
| The manual: `road` in a watch, an empty `any`, the watchdog's time for a disk, Python's `tls`, a scrape job, and freshness without pings | Rewritten. The review's other three sentences had been mended with their bugs. |

**Not changed.** After `recover`, a forwarder without a cursor stops at lost events, even on a channel that seems never to have had a fence. The lost steps may have held that fence, or that forwarder's cursor, so going on could skip events in silence. Its message has the cursor for `--from`. `status` names the loss for as long as those events would have been kept, which is how long a reader can meet it.

An empty `any` still matches everything, since gRPC cannot tell it from none, and programs may rely on it.

**Cost.** A Python or TypeScript reader of events that starts over 10 s before its cluster must catch an error. To raise in every long outage was rejected, since readers are meant to outlast those.

**Test.** `WatchesCommandTest.aMissingTokenIsAskedForByItsOption`, the two cases of `events` in each of the Python and TypeScript tests, and `AbsentPlacesTest.aRetiredNodeThatReturns…` failed before. `FailureTest`, `CutWatchTest` and two cases of `CertsCommandTest` came with their fixes. The logs and the commands' words were also checked on real processes.
