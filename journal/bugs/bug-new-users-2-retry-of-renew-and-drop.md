# users-2: the retry of a mark that renews and drops gave a false `expires`

**Found by** the independent test of what users' programs see, run by a model. The keys for releases, [wrong-8](bug-wrong-8-late-copies.md), caused it.

**How it showed.** A claim of 600 s was renewed for 30 s while another mark was dropped. The retry's `expires` was 570 s before the first reply's.

**Cause.** A retry's expiry was worked out from its time to live, but a renewal never shortens a mark.

**Fix.** Such a mark keeps its expiry under a second key, in format 4, so images and backups carry it with no new field.

**Cost.** Twice the memory for those keys.

**Test.** `MarksTest.theRetryOfARenewalThatAlsoDropsGetsTheFirstExpiry`.
