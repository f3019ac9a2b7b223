# A remade space passed the former one's failed writes

**Found by** the independent test of staleness, run by a model, by reading. It was reproduced in the simulation only.

**How it showed.** A write failed and was listed, and its space was deleted and made again before the ledger was asked about it. Its retry would reach the new space. Once a write of that space was listed too, results there were fresh without the first.

**Cause.** Tickets go by a space's name, and spots by its number. The new list's edition stood for all listed tickets of that name.

**Fix.** `LateWrites` gives a ticket back when its name has another number.

**Cost.** The new space is wholly stale until such a ticket closes.

**Test.** `RemadeSpaceTest.aFailedWriteOfTheFormerSpaceIsNotPassedWithTheListOfTheNext`, which failed before.

## A suspect that is no bug

The same test suspected that a failed renewal is written off while its claim is late. By reading, it is, but no result can be wrong for that.
Until the claim applies, a retry of the renewal conflicts. While the claim holds, it changes only the expiry, which no result shows. After the expiry it conflicts again, since a renewal never revives a mark.
A renewal counts past an expiry only because it would have prevented that if it had applied when it was tried. This one would have found no claim then.
