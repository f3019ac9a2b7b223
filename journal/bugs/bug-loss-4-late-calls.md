# One delete of a space also deleted the next space of its name

**Found by** the independent tests of spaces and of the clients, run by models.

**How it showed.** A program deleted a space, put it again and wrote to it. The delete's first attempt had waited behind
a load of fences, or on a bad link. It then took the new space with its acknowledged writes. A late put brought a deleted
space back, or undid newer limits.

**Cause.** These calls said nothing of what their sender had seen. Their only guard was a wait of 50 ms at the public port,
before the queues in which they grew late. Bookmarks, retirements and drains had the same gap.

**Fix.** A client reads first, and every attempt names that read as `seen`.

| Call | Checked by | Against |
|---|---|---|
| Put or delete of a space | `SpaceHistory`, in the catalog | The last 8,192 calls, with a floor for the rest. A delete of an absent space counts too. |
| Bookmark | `Registrar` | What the sender of the part's stored bookmark had seen |
| Retirement | `Registrar` | When the source was registered |
| Drain or its undo | `Term` | The version that took the last word on the node. A refusal is committed too. |
| Save of a forwarder | `Catalog` | When retired forwarders last had to make room |
| Post to a stream | `Posts.Series` | The highest `?post=` so far |

A put or delete without `seen` gets its gateway's version on arrival, so the cluster's own queues cannot make it late.
Request ids are stored with spaces and retirements, for callers behind a balancer. Forgotten sources leave a floor.
The fast path for reports did not ask whether the space was deleted, and acknowledged writes until the sweep reached their objects.

Naming the space's `made` is enough for deletes, and acts at level 5. It does nothing for puts. A client that reads again
and repeats a rejected call was considered and left out: its first attempt may have applied, so the repeat could undo another's change.

**Cost.** One read before each such call, and level 6. Of two differing calls for one name at once, one can fail. A put over
HTTP without `seen` waits 50 ms. The catalog's head grows by up to 0.8 MB.

**Writes and fences.** Both are refused if their stamp is older than their space, and the clients stamp both. A client that
does not know the time yet says so. A space that may have had a forerunner refuses that attempt, and the reply gives the
time. That costs a new client one retry, in a space that was made after any deletion.

**What cannot be fixed.** A request with no `seen`, id or stamp that is late on its way to the node has the very bytes of
a new one, at the same moment. The new one must apply, so the late one does.

**Tests.** `LateCallsTest` delivers calls again at random later times, across a power cut. Also
`RemadeSpaceTest.noReportAppliesAfterTheDeletion`, `aLateCopyOfAStampedWriteDoesNotReachTheNextSpace` and `BalancerTest.aNumberedPostAppliesOnceAndNeverAfterALaterOne`.
`RemadeSpaceTest.aLateCopyOfAStampedChangeOfFencesDoesNotReachTheNextSpace` covers fences. Its twin without a stamp is expected to fail.
