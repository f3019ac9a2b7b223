# Some tests accepted more than they had

**Found by** a review of every line that the tests have lost since 0.4.0, run by a model.

**How it showed.** All tests passed, but these would have passed with a fault too.

| Test | What it let through | Now |
|---|---|---|
| `PassedBacklogTest` | A passed write that waited behind a write's reply was blamed on its sender, with no report of a stall | A case for each side, which fails if that side is changed |
| `CheckedRegion` | An index with unlimited room refused a query, and the check forgot the query | Only a limited room may refuse |
| `ModelCluster` | A fault in the product's `BoxTree` hid a hole | Areas are added up again, unless a box fits no host |
| `FrameDecoderTest` | An exception of any type with the right words | The type counts again |
| `StatusTest` | The votes passed over the larger nodes after a drain | Both must vote |

**Cause.** Each was adapted to a deliberate change, and lost more than that change called for.

**Fix.** As in the table. The product passes them unchanged.
