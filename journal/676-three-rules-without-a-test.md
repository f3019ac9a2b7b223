# Three rules without a test

**Problem.** [650](650-a-second-reading-of-changed-tests.md) left three faults that could be planted without failing a test. Each rule might have been needless, or wrong. All three are needed, and the product passes the new cases.

| Planted fault | What it takes to show | What then goes wrong |
|---|---|---|
| The scout for tags vouches before it has checked all arrivals | 20,000 queries that want one tag. 9,000 were too few. | Progress covers a result that lacks the object. |
| It forgets no history when the map changes | A query on a late host that the scout does not use, and a tag that goes just as its box is split. Three of 15 timings show it. | The same |
| The age of held writes ignores the unanswered one | Cuts that go on while outcomes do not come | Cuts show no doubt of a write that has waited for 30 ms. |

Two attempts at the second failed: 60 random seeds with held feeds, and a gateway whose cuts are late. A new query begins at the newest snapshot that its gateway has seen, so it takes an old one that is placed again.

## The changed tests

The tests that were changed since 55b1d4cd were read again, those of 650 too. None was loosened to hide a failure. These accept more than before, or something else:

| Test | Why that is right |
|---|---|
| `LedgerTest` accepts a stop at an unknown level after flipped bytes. | That stop existed before, and is meant. |
| `ThreadPlatformTest` repeats its long turn. | It does so only after a collection, which excuses a turn. The verdict is not repeated. |
| `IngestSpaceIT` gives a query a minute, and six cases of the Python and TypeScript clients have a scripted clock. | They test no speed. |
| `PaceTest`, `CrewTest` and `LauncherIT` expect other numbers. | They pin settings that were changed on purpose. |
| `verify` gives each closing stage 30 s, where all shared them. | It still reads all objects back before it removes them, and running out of time is still inconclusive. |

`UpgradeGateTest` had a case that wanted a node to start beside 0.5.0, and was expected to fail. That wait is meant, so the case now demands it. Two loops in `DoubtsTest` had no end if results never turned stale, and now fail after 1 s.
