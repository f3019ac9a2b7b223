# Repeats got wrong outcomes after the migration from format 1

**Found by** the independent check of clients' records, run by a model.

**How it showed.** After an upgrade from 0.3.0, the repeat of an applied report was `superseded`, and the retry of a mark `unknown`.

**Cause.** A repeat must equal the stored report in all parts. But 0.3.0 cut speeds to 70 m/s, and no format before 5 noted whether a report had come with tags. A key of format 1 does not tell which mark used it.

**Fix.** From level 8 on, those two parts do not count against a report from before format 5. A mark gets its key's outcome if that is true of it, retry or not: `applied` if the object shows its effect, and `conflict` if it has a condition.

**Rejected.** To take the operation from the replayed row. A copy that loads a checkpoint lacks it, so copies would differ.

**What no fix can do.** If another mark has undone the effect, the retry equals a different mark with that key, and stays `unknown`. A report from a backup of those releases does not show its age in formats, so its repeat can be `superseded`. The manual names both.

**The rest, measured.** A further run from 0.3.0 left 103 keys `unknown`. Each such reply was to the retry of a claim that had applied, in a load that soon releases its claims. All 375 marks that nothing had undone got their first outcome.
Take two histories under 0.3.0. In one, the key K claims a cab, which is then released. In the other, K adds some other mark, which is then dropped. Both leave the same checkpoint: the cab without marks, and K as `applied`. The claim with K must then get `applied` in the first, and must not in the second, where that would tell a dispatcher of a win that never was. So `unknown` is the only answer that is true in both. It ends with the keys, ten minutes after the migration.

**Cost.** None.

**Tests.** `OpenLimitsTest.theRepeatOfAReportOfAnEarlyFormatIsADuplicate`, and `aKeyOfFormatOneAnswersOnlyForWhatTheObjectShows`, which replaces a test that expected `unknown` for the true retry.
