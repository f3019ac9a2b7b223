# Ages drifted while most voters' clocks were wrong

**Found by** [a check of histories](../670-the-last-check-of-histories.md) on real processes. It was known bug 62, and an assumption hid it.

**How it showed.** Most voters' clocks were an hour off for some minutes. The ages and expiries of reports with a `fixTime` were wrong by up to 13 s.

**Cause.** Snapshot time steered towards those clocks at 5%, away from the senders' true time.

**Fix.** After a jump of over 10 s, `SnapshotClock` does not steer until the clocks have kept their new time for as long as they kept the old, or for an hour. The commit carries that count through elections, and a start from the clocks clears it.
So clocks that are wrong for under an hour change no age, and a cluster that started under wrong clocks soon follows their correction. Only the leader reads the count, and release 0.6.0 ignores it, so it needs no level.

**Cost.** Clocks that had long been wrong and are put right are followed up to an hour later. `status` shows the gap for as long.

**What is left.** Clocks that stay wrong for longer are followed, as before. Never to steer would end that, but nodes see the very same when clocks that were wrong are put right.
Snapshot time would then stay wrong for ever, and with it the time of each event without a fix time, and each wait that is billed from one. Any rule is wrong in one of those two histories. [Fix times](bug-wrong-30-clocks-across-a-stop.md) now tell them apart, where there are any.

**Tests.** `WrongClocksTest.clocksThatAreWrongForAWhileChangeNoAge` failed before the fix. `clocksThatStayWrongChangeNoAge` shows the rest, and is expected to fail.
