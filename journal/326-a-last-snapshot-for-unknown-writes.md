# An unknown write names its last snapshot

Two of three nodes were paused for 15 s. A report with 5 s to live had ended as `unknown`, and applied when they woke. Nothing told
its caller when it could stop expecting that.

| Option | Why, or why not |
|---|---|
| Beats give each batch a last snapshot | Not built. A new leader learns of batches from the disks, and may never get a beat of a lost gateway. |
| The batch stores it | Not built. It changes the disk format, and every report of what a disk holds. |
| Derive it from what the gateway has heard | Chosen. It needs no new field between nodes. |

The cutter lets a log grow only within 2 s of the newest snapshot that its gateway is known to have heard of while it used that log. Without
a beat, the settled snapshot stands in, which is never newer. A gateway that gives up ends its log, so it can name the bound. The 15 s pause now
leaves the report absent, in three tries of three. `LateWriteTest` fails without the cutter's check.

A node speaks only for its own copy. So `until` is left out behind a proxy. For the same reason a mark is `refused` only if its caller says that no
other copy exists: a dispatcher that believed `refused` took another driver, while the first stayed claimed by a copy that nginx had sent
elsewhere. Reports keep `refused`, since HTTP forbids repeating a POST unasked.
