# The last seeds of 0.8.0, and a second reading

An independent test, run by a model, ran fresh seeds of the simulation and read the last changes. **It found no lost write and no wrong answer. It found one late result that was called fresh, which is mended.**
The release's code got 5,178 seeds, and not the 10,000 that a release needs.

## Seeds

| Build | Seeds | Failed |
|---|---|---|
| 1179ac69 | 1,340 | 4 |
| 4424479a, with the fixes below | 1,242 | 0 |
| 94c87671 | 5,178 | 1 |

Of the last row, 639 ran on a merge that differs from 94c87671 only in its documents. The later fix for nodes that stand by is in the server, which the simulation does not run.
That row had 1,566 plain seeds, 1,564 with the further questions, 1,028 by road, 508 with `UPGRADE`, 255 with `TRIES` and 257 with `LATE`. Those that passed ran for 35 simulated hours, with 62,276 faults and repairs, 8.4 million writes and 30.8 million checked answers.
They count up from 13, 14, 15 and 16 million, plus 100 or 200 million for their kind, in blocks that lie 10,000 apart. Whenever a run was stopped, its newest few seeds stayed unjudged and are not counted.

| Seed and build | Failure | Cause | Outcome |
|---|---|---|---|
| 10000057, 1179ac69 | A result was fresh for 70 ms without the client's own late write. | It trusted a pong from before it had named the write. | [Mended in all three clients](bugs/bug-late-a-named-write-and-an-older-pong.md) |
| 10000149 and 210020181, 1179ac69 | Stale for over 1 s after a loss | A client that never retries waited 5 s for a lost gateway. | [Mended](bugs/bug-other-a-lost-gateway-beside-a-draining-one.md) |
| 210020187, 1179ac69 | The same | As 9500258 below. With the same course up to the loss, and no reused `seq` after it, it passes. | The check was wrong. |
| 213010039, 94c87671 | A new watch by road ended with `RESOURCE_EXHAUSTED`. | The only gateway had been wiped, and had yet to fetch the map. That counts as having no room, for which only a running watch waits. | Open, as K126. The check is unchanged, and no scripted test has it. |

## Two checks were wrong

[Entry 951](951-the-recorded-check-of-the-further-questions.md) blamed the checks for two seeds. Both were replayed on their own builds. Its verdicts hold, but its details did not.

**9500258.** The stale object's removals had not been overtaken during the outage. They were the test's own, which use an old `seq` again on purpose. They failed in the outage and were `invalid` after it, so [by design](715-proving-a-late-write-first.md) they counted until they lapsed.
The test now sends none while it times a recovery, and its bound of 1 s has no new excuse. To excuse such staleness instead would have hidden every other cause for 10 s. `FailedWritesTest` has the case, and the manual states it.

**9520142.** To go by the process, as 951 proposed, would not have been enough: the other gateway woke in the same millisecond, and would have bound the client 250 ms later.
Now a gateway that is new to the client informs it only once it has itself heard the cluster for 250 ms. One that returns, or a second healthy one, binds it as before. `EarshotTest` has all three cases. The change alters no seed's course, and this seed passes with it.

A second reader, also a model, accepted both changes and the fixes of the Java client.

## Why there were not 10,000

- A seed costs about 7 core-seconds, and the seeds had only the time that the other checks left. For the last 20 minutes that was a share of six cores.
- **A mistake cost 17 minutes.** About one seed in a thousand has a crowd of 400 watches and runs for long, so the oracle keeps 0.4 to 1.2 million results, which take several GB. A few of those at once filled a heap of 23 GB, and the run did little but collect garbage.
It looked like a storm of results in the product, but the rates were ordinary. All four such seeds passed when they were run again with few others.
- The profile is flat: judging takes a tenth, and no method over 4%. The parallel collector paused for about a sixth of the time. No option was shown to make a seed cheaper.

Untried: the oracle could judge equal results of a crowd once, which would save both that memory and its time.

## What was read

| Changes | Found |
|---|---|
| The manager's: 93d4f442, 77f3478a, a910ff6a, 167f8d16, 4271dc40, cfe2b0a8, 156a8319, 5959b5a2, and the hand-over to the planner's thread | After many joins under load, new nodes that stood by took seats from the gateways for 12 s. That is mended. The rules for one role each and for long rounds were not read. |
| 9c6ee090 | Nothing. It only moves code. |
| 3a73e06e, by which `verify` awaits a new status | No check is looser. An answer after that status can still meet an untold downtime, but by then nearly all objects are removed. |
| The other changes to code and tests up to 94c87671, without the trials that were dropped and the writer of fixtures | Nothing |
| The fix for unread writes at a node that stands by | It errs towards stale. Any caller that closes with unread bytes makes the node doubt all recent writes to that gateway. Beyond 256 KiB, a rest that is cut exactly between two requests is not counted. |
| Five scripts of earlier bugs, adapted to this release | Three are as strict. The one for a clean stop no longer meets a refusal, and the one for a slow link also passes if results are stale throughout. |
