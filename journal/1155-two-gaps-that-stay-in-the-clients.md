# Two gaps that stay in the clients

Both were closed later: see [1260](1260-a-mark-in-doubt.md) and [the slow answer](bugs/bug-K171-an-answer-turns-late-on-its-way.md).

## A write after one that has ended as `unknown`

All three clients send an object's next write then, and `docs/promises.md` says that the unknown one may apply later. Versions put reports right. A claim that a proxy has held can still apply after its release, and last until it expires.

I tried the rule that Python has for withdrawn writes: wait until the last attempt's deadline. Against a mock that answers 502, a write then held its object for 74.6 s in place of 10.2 s, since each attempt's deadline is twice the last, up to 64 s.
The object's reports would wait as long, and keep results stale, after every outage of 10 s. That is worse than the gap. Nor would it be exact: a node that has taken a write in time may apply it until an `until` that the client never got.
A fix needs marks that name the mark they follow, so that the ledger can refuse the earlier one.

Python's `test_a_mark_leaves_only_when_no_node_would_take_the_unknown_one_before_it` and its twin in TypeScript are expected to fail.

## An answer that turns late on its way

`SlowAnswerTest.orHasTurnedLateOnTheWay` is expected to fail. A node refuses a report, and answers 250 ms later without it. The answer takes 300 ms, and is handed out as fresh.

None of these was built:

| Option | Against it |
|---|---|
| The answer waits for earlier writes, as a pong does | Any failed write in the space would delay every answer by up to 430 ms. |
| The node calls answers stale sooner | It does not know the way's length, so only a limit of 0 is safe. |
| The answer says how long before its question the oldest write came that it may lack, and clients add that to its age | Nothing but its size: a new public field in answers, batches and members, in gRPC, JSON and three clients. `Verdicts` must also search the lists for writes that are not yet due, or unrelated ones use up the time. |

The last is the one to build.
