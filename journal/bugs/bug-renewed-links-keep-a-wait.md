# A wait was not withdrawn on links that had been replaced

**Found by** a model's reading of the code, and then shown on real processes. No release had it.

**How it showed.** A proxy led only a Java client's first links for words to one node. Results stayed stale for 0.3 s after the waiting write had applied, which was until a second after those links had ended.

**Cause.** A client [renews the links](bug-late-10-unheard-behind-a-balancer.md) on which it tells of a wait. A node keeps the last word for a second, and no other link need lead there.

**Fix.** In Java, a replaced link stays open until the next renewal, and says only that the wait has ended. The same case was then stale for 0.04 s. To withdraw the word at the renewal would be untrue, since the writes still wait.

**Cost.** Three more open connections behind a balancer.

**What stays.** Python and TypeScript have the same fault, and no fix was tried. It only marks results stale for up to a second too long.

**Tests.** `BalancedWritesTest.aWaitIsAlsoWithdrawnOnTheConnectionsThatHaveJustBeenReplaced`. Its like in `test_backlog.py` is expected to fail. `aLongWaitKeepsTryingNewConnectionsButHoldsNoMore` now counts exactly three more.
