# Wall clocks decided where something else knew better

**Found by** a model's reading of the assumptions: known 7, 63 and [the rest of 62](bug-wrong-30-clocks-that-jump.md). Each case was then shown by a test.

| How it showed | Fix |
|---|---|
| Clocks that jumped during a stop, or a long stop during a gap, made objects expire early or late. | Each node notes how snapshot time stands to its machine's uptime, with the boot's id. If most voters' notes agree within a second, a start goes by them. |
| Clocks that stayed wrong were followed in the end, and the ages of reports with a `fixTime` drifted. | The earlier argument overlooked the senders. During a gap, ledger nodes sample recent reports. While most of their fix times agree with snapshot time, the leader does not steer. This acts from level 6 on. |
| A backup that was older than its cluster's gap could bring back expired objects silently. | `restore` names each object that is present by one of the two times and expired by the other, and exits with 1. |

One voter's note is not enough. A node that was down for weeks has missed the steering, and would move the time by all of it.

**Cost.** A restart without a reboot no longer closes a gap. A machine that is frozen without knowing it, while its node is stopped, counts too little, as it does while its node runs. Only Linux tells the uptime.
A fleet whose clocks are all as wrong as snapshot time keeps it wrong, though its ages are right.

**What is left.** In each row the nodes get the same inputs in both histories, which need different answers.

| One history | The other | Test, expected to fail |
|---|---|---|
| Most voters' machines reboot for a minute, and their clocks come up an hour ahead. | They were off for 61 minutes. A later fix time would tell, but the first query may come before it, and snapshots never go back. | `LedgerTest.anObjectKeepsItsTimeToLiveWhenTheClocksAreAheadAfterAPowerCut` |
| Clocks jump to a wrong time and stay there, while no report has a `fixTime`. | They were wrong, and have been put right. | `WrongClocksTest.clocksThatStayWrongChangeNoAge` |

A backup from during a gap has the second row's doubt. So objects that are present by both times are not named, and may expire early or late by the gap.

**Tests.** In `WrongClocksTest`, `aStopWithoutARebootOfMostMachinesCountsRightWhateverTheClocksDo` and `clocksThatStayWrongChangeNoAgeWhileFixTimesContradictThem` failed before. So did `RestoresTest.objectsWhoseExpiryDependsOnWhichClockWasRightAreNamed`.
