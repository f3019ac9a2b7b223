# The last sweeps of 0.6.0

**Problem.** The release was to pass 20,000 fresh seeds on its final code. That takes about 15 core-hours, and far fewer ran.

| Commit | Seeds from | Ran | Failed |
|---|---|---|---|
| a1e3c718, 0adcccea | 6610000, 6620000 | 3,300 | None |
| 2dd2885e | 6630000 | 1,500 | 6631096 (spaces); 6630057, 6630397, 6630849 (retirement) |
| bf46d1d0 | 7000000, 7010000, 7020000, 7030000 | 1,027 | 7030126 (spaces) |
| 463cf9aa | 7040000, 7050000 | 3,727 | None |
| e6bb4dc7 | 7060000, 7070000 | 2,649 | 7060014, 7070567, 7071171 (retirement) |

In the last three rows, half of the seeds have fields, and one in seven is aimed, in turn at each kind of moment.
The failures with spaces were [a wrong answer](bugs/bug-restarted-gateway-knows-no-spaces.md), which 463cf9aa fixes.

## Stale after a retirement

This still fails about one seed in 2,000, and did so in 6411 on 34ac77bf, by its symptoms. A cluster on two machines loses one, and takes no writes for 9 s, until that is retired. `LossDrill` wants fresh results 1 s later.

In five of the six seeds, results are then stale for writes that the Java client [has dropped](bugs/bug-dropped-writes-look-fresh.md) in the outage. It says so for 10 s, unless it sees them made good itself.
The simulated callers retry some of them past the client, and others never, such as renewals and repeats of settled writes. In 7071171, the debts of 16 single writes were still open. Why they were unpaid was not traced.

22 seeds were forced into this case:

| Build | Failed |
|---|---|
| 1dbde295 | 15 |
| 0adcccea, which had passed 3,000 seeds | 11. So the first guess, a regression since then, was wrong. |
| 1dbde295, with callers that retry through the same client | 16. So those retries are not the whole cause, which was the second guess. |
| 1dbde295, with a client that forgets what it drops | 1, in which the ledger did still lack writes. The others were fresh after 0.5 to 0.9 s. |

Neither the check nor the product was changed. Results err towards stale, and the manual allows these 10 s, so the check asks for more than is promised.
The client could hand its dropped writes to a node as debts once the overload is over, as it does with tags. That was not built. It would help callers with several senders, but a node that dies takes its debts with it.

`704027 COPIES` of [374](374-sweeps-after-the-protocol-changes.md) was read again, not run. One machine already had two of three votes, and has them again once a new node has replaced the dead voter, so the check is too strict there. No seed above met it.
