# upkeep-3: `certs` overwrote the authority's key

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** `ca.crt` had been moved to a client. The next renewal made a new authority over the only copy of the old key. And two nodes with the same first name got one folder.

**Cause.** Only the certificate was looked for, and the folders were not compared.

**Fix.** Both are errors that say what to do, before anything is written.

**Cost.** None.

**Tests.** Two in `CertsCommandTest`.
