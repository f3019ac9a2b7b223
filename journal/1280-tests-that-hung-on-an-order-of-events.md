# Tests that hung on an order of events

## Dropped reports

Four cases of `FlowControlTest` need some car's last report to be dropped. Their set-up widened the links while those reports still waited, so a client that [prefers its newest writes](1240-an-overload-that-ends-with-its-cause.md) could deliver them all, and results were rightly fresh.

Now the last reports of all 5,000 cars come at once, on links that would need 850 ms for them. The links widen only after one of them is refused. The cases' assertions are as before, and the 9.5 s of staleness count from the last such refusal.

Three set-ups failed. A client that hears nothing sees no overload, and had dropped nothing after 2 s. Behind a flood, or between two, some of the last reports still got through, so no case demands that all are dropped.

## A node that returns

`FailedWritesTest.andMakesNothingStale` is deterministic: it is seeded, and a probe of one absence gave the same stale milliseconds and bytes twice. But it looks every 20 ms. Looking each millisecond, five of its six absences were stale for 1 to 7 ms, all within 9 ms of the return.
So it passes on every run, and shows less than its name says. It is unchanged. `notEvenBetweenTwoSteps` looks after every event, and is expected to fail. No fix of that race was tried here.
