# A second reading of changed tests

**Problem.** Several tests of 0.6.0 were written or changed by the author of the code that they test, and nobody else had read them. Some had never been seen to fail.

**Method.** Each was compared with its form in 0.5.0 (1cdd3ac7), or with the test that it replaced. Where reading could not show that a test bites, a fault was planted in a scratch copy of the product.
None of this found a bug in the product.

## Planted faults

| Fault | Caught by |
|---|---|
| A one-shot query, a watch, a query by id, a lookup or a fence ignores its space (five faults) | The simulation, in both of the first two seeds that have spaces |
| A batch ignores its space | Nothing in the simulation could, since only `default` sent batches. The other spaces now do, and both seeds catch it. |
| A batch includes changes after its snapshot, or uses a plan past its interruption | The simulation, twice within 8 and 7 seeds |
| A batch skips its read barrier | **None of 40 seeds.** The new `BatchesTest` does. Its first form, with only the hosts late, did not: the gateway's cuts must be late too. |
| A batch takes a snapshot that a late host has skipped | **None of 40 seeds.** `BatchesTest` does, in all three cases. |
| The scout for tags tells no query of an arrival, or keeps no tags | `ScoutsTest`, in 7 of 15 cases |
| It trusts a twin that is behind | **None of the six default seeds**, and 9 of 100. The default is now 24 seeds, of which one catches it. |
| It forgets no history when the map changes, or vouches before it has checked all arrivals | **None of 100 seeds. Not mended.** The second probably needs over 4,000 queries for one arrival, since so many are checked in a turn. |
| Roles grow onto all large nodes, onto small ones, or stop short of a third | The new case in `HeadcountTest`. No test had nodes of two sizes under load there. |
| Held writes have no age, or none from past waits | `HeldWritesTest`, in 5 of 8 cases |
| Their age ignores the write that is unanswered right now (`waitedNanos`) | **Not `HeldWritesTest`. Not mended.** By reading, `Credit` learns of that wait at the next tick, so the term adds one tick at most. |

## What reading found

| Test | Verdict |
|---|---|
| `PacerTest` | It has the three scenarios of `AdmissionTest` for regions, with the same limits. It is stricter in taking the longest lag, but had lost the check that refusals still go on at the end of an overload. That is back. |
| `WindowTest` | It accepted 98% of the throughput, where `AdmissionTest` demanded all. A case with the old conditions and limit is back, and passes. |
| `HostMemoryTest` | It looked at the host's memory after a fixed 20 ms, when the next region may be loading there, and had been loosened from one lost region to one lost box. It now looks at the moment of the loss, and checks both. It passes on 30 seeds. So did the old form on this code, so the failure that its author saw was not reproduced. |
| `CrewTest` | As strict as before. Its two bounds on threads were equal, so either could have gone unnoticed. A new case separates them. |
| `HeldWritesTest` | Simulated and seeded. Its comparison of snapshots is the right oracle. |
| `Ingest*IT` | All cases of `IngestFaultsIT` are kept. One wait, after which a wrongly kept partition shows, had shrunk from 2 s to exactly the 500 ms of the promise, and is restored. `IngestSpaceIT` gave its queries 5 s on a busy machine, and now has the minute that the others have. |
| The failure tests of the Python and TypeScript clients | The cases for overtaking went with that mechanism. In each language, three cases needed a third attempt within one real second. Their clock now moves only with requests. |
| `GrowthTest` | The ledger's keeps its limit, apart from the record of forgotten ids, which has a bound of its own. That of `ingest` went with reading ahead, and its three cases of retention are in `PartitionsTest`. |
| `LateSenderTest`, `ReadinessTest` | The rules for late senders became debts, and `DebtsTest` has cases for their scenarios, of which only the names were compared. A refused write that nobody retries now makes results stale, so cases that expect fresh results now retry. Their limits are the same or tighter. |
| `SeveralAddressesTest` | Stricter: it runs on a simulated clock, with either address silent. A client no longer follows a name to another cluster, so that verdict is reversed on purpose. |
