# Each restart made the log longer than its checkpoints called for

**Found by** `LedgerTest.restartsDoNotMakeTheLogGrow`, once the trails of late writes had made checkpoints larger.

**How it showed.** After ten restarts, 3 s apart, a small log had ten files in place of six. Release 0.7.0 had nine in place of seven, just inside the test's limit.

**Cause.** Checkpoints are paced by the bytes logged. A start ends the last segment, whose reused file stays as large however little it holds. Those bytes counted for nothing.

**Fix.** That file counts as logged at the start. In eight seeds the disk then held 417 to 423 kB after ten restarts, against 519 to 531 before, and 300 to 306 without any.

**Not chosen.** To save all copies after each start would add the most writing just when a node is catching up.
