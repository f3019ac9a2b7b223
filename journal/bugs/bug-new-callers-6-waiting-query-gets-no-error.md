# callers-6: a query that waited for room never heard that its token was revoked

**Found by** the independent test of the clients and `ingest`, run by a model.

**How it showed.** On nearly full gateways, only 37 of 76 Java queries had had `onError` 30 s after the revocation. The rest stayed open and stale.

**Cause.** A denial failed the queries that had no stream, but those that wait for room are in a list of their own.

**Fix.** It fails those too. All 76 now hear of it. It costs nothing.

**Test.** `StandingQueryTest.aQueryThatWaitsForRoomHearsThatItsTokenIsDenied`.
