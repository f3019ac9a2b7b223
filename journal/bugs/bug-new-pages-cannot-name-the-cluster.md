# A page of an allowed site could not name its cluster

**Found by** an independent try of the fixes to the clients, run by a model, from reading.

**How it showed.** A browser would refuse a request with `Starling-Cluster` to another site, and hide that header of `/readyz`.

**Cause.** The header was added, but not to the lists of those that a page may send and read.

**Fix.** It is in both. It costs nothing.

**Test.** `AccessTest.anAllowedSiteMayCallAndAnImpliedPortMakesNoOtherSite`.
