# `backup` did not start again when its gateway vanished

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** The machine that served the export lost its cable. After 30 s `backup` exited with 1, though two nodes served.

**Cause.** It started again only on `UNAVAILABLE`. Silence ends an export with `DEADLINE_EXCEEDED`.

**Fix.** It starts again on both. A cluster that stays silent is now given up after five such waits.

**Test.** `BackupsTest`.
