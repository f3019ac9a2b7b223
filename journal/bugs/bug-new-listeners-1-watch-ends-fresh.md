# listeners-1: `starling watch` left a fresh line as its last through an outage

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** The command was cut off, came back, and was cut off again while a slow reader took its first new result. In 5 of 20 tries that line, which was fresh and listed a removed car, stayed the last.

**Cause.** The Java client compares staleness with what it last told only after `onResult`. By then the result was stale again, so nothing was told, though the listener had read "fresh".

**Fix.** If a result that was told as stale is fresh when `onResult` begins, `onStale` follows in any case.

**Cost.** A listener can hear "stale" twice in a row.

**Test.** `StandingQueryTest.aListenerThatSawAFreshResultHearsThatItTurnedStaleMeanwhile`.
