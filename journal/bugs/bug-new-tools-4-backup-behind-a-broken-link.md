# No backup through a gateway with one broken link

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A gateway had lost its link to one ledger node, and served writes and lookups. `backup` could reach only
that gateway, and exited with 1 after 51 s: "The export has made no progress for too long".

**Cause.** An export turned to other copies only when a node told it of a failure. Silence ended it, and the next began at the same copy.

**Fix.** Nodes that have not set their tables aside a second after the export's snapshot are left out of its next attempt.
The backup now succeeds. A link that breaks later in an export still ends it, and `backup` starts again.

**Cost.** Behind a broken link an export starts about 1.2 s later.

**Test.** `ExportTest.anExportGoesRoundABrokenLink`.
