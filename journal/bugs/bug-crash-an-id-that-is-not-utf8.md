# A damaged batch or outcome could stop a node

**Found by** `LedgerTest.aMangledMessageStopsNoNode`, once other changes had moved its random damage. Run with 40 seeds in place of three, it stopped a node in eight.

| Seeds | Cause | Fix |
|---|---|---|
| Six | A claim's id was no longer UTF-8. The table took it, but the digest of its key refused it. Every copy with that batch would have stopped at each digest. | Keys and fence events spell such an id with replacement characters, as objects already did. |
| Two | The handles in an outcome ended within a number, and the gateway threw. | It takes no hint from those. |

Valid ids give the same bytes as before, so no digest changes.

**Test.** `TableDigestTest.aKeyOfAnIdThatIsNotUtf8IsComparedLikeAnyOther`. The event's id and the handles have no scripted test.

With the fixes, 60 seeds stop no node. In seed 30 the test's recorder objects that two copies differ, probably because only one got a damaged batch. That was not followed up.
