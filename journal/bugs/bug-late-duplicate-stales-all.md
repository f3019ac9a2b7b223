# A late duplicate made all results stale

**How it was found.** One of five nodes lost all its links for 0.6 s, while the three clients wrote. The Java client's writes had all applied within 0.36 s.
After the links were back, all results were stale for 1.9 s. With 0.5.0 they stayed fresh.

**Cause.** A [stamped](../327-stamps.md) request that took over 500 ms made results stale for as long again, since the sender's next one is presumably as slow.
TCP also delivers requests that their sender has long taken elsewhere, and the Java client's large ones stay valid for 5 s.

**Fix.** The presumption waits for the ledger's answer, and holds only if a write applied by this request. `StampsTest` has it.

**Cost.** The mark comes one commit later. A late write that does apply still makes results stale for about a second, even if it was a single hiccup.
To wait for a second late write would spare that, but would double the time for which a slow way goes unmarked. That was not built.
