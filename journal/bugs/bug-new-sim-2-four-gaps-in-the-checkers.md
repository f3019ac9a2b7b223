# Four gaps in the checkers

**Found by** an independent review of the changed checkers, run by a model.

**How it showed.** Only in the code. **The cause** was the same each time: the cure for a false alarm excused more than its case.

| Gap | Now | Planted in |
|---|---|---|
| `verify` dated progress by its pong, so a cut-off gateway could repeat an old one as fresh for ever. | Each bare repeat adds the time since the last, up to 50 ms. Gateways repeat every 60 ms at most, so no backlog can raise an alarm. | `VerdictTest` |
| A late write that changes nothing could explain a fence's event at any later snapshot. | It counts at its own snapshot, or not at all. | `FenceCases` |
| The simulation took a node for drained even after an undo, and so excused writes on its side of a cut. | It counts again once a status shows that it is not draining. | `EarshotTest` |
| An acknowledgement on one machine was judged by a status from 9 s after the loss. | Each is judged at once, by the leaders' views since that write was made. | `KeepersTest` |

The first three tests failed with the old checkers. The fourth check is new code. It also failed whole seeds once commits on one machine were planted in `Places`, with the other check of commits switched off.
