# The documents disagreed, and promises had vanished from them

**Found by** the independent list of promises, made by a model.

**How it showed.** Eight pairs of statements contradicted each other. `promises.md` said nothing of fences, spaces or batches. About twenty statements of 0.5.0 were gone.

**Cause.** The manual was shortened while features were added.

**Fix.** Three contradictions ended with fixes of the system: late marks, refusals at a starting node, and scaling down. The overshoot of `maxIds` is narrowed and stated once.
The texts on sources and on losing a machine now agree, and `promises.md` has the missing parts. It also says what only `operations.md` had said, that a write without room makes nothing stale.
Otherwise one new id in a full cluster would keep all its results stale.

The vanished statements were compared with the code or its tests, but not tried anew. Those that a user needs are back. Two stay reversed, as the changelog says: a bad tokens file no longer keeps its earlier tokens, and a stalled sender makes results stale.

**Cost.** None.

**Test.** None is new. `LogLinesTest`, `StandbyTrustTest`, `BalancerTest`, `DrainTest` and `SecondHistoryTest` cover several of the statements.
