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

**Left open.** A request with neither `seen` nor an id equals a new one if it is late on its way to the node. A write
is refused if its stamp is older than its space. Unstamped writes and changes of fences say nothing of the kind, so a late
copy reaches the next space of the name. That fix was not tried.

**Tests.** `LateCallsTest` delivers calls again at random later times, across a power cut. Also
`RemadeSpaceTest.noReportAppliesAfterTheDeletion`, `aLateCopyOfAStampedWriteDoesNotReachTheNextSpace` and `BalancerTest.aNumberedPostAppliesOnceAndNeverAfterALaterOne`.
`RemadeSpaceTest.aLateCopyOfAFenceDoesNotReachTheNextSpace` is expected to fail.
