# No write overtakes a mark, and none waits for memory that it does not need

[1260](1260-a-mark-in-doubt.md) left two ways past a mark in doubt: a report, and any write after an attempt that found no room. Closing them makes more writes wait for a refused one, which was a bug already (K52). So both have one design.

## The rule

A write leaves only once no earlier mark of its object can apply. A client learns that in one of two ways.

| Way | When | Takes |
|---|---|---|
| It sends the mark again until that has an outcome | Usually | A round trip |
| It waits until 6 s after the deadline of the last attempt whose outcome is unknown | The repeat finds no room, or the caller has an `until` or has withdrawn the mark | Up to 7 s with the defaults |

A node takes no attempt after its deadline, gives it up after 3 s, and no cut commits it over 2 s later. An attempt that left before the cluster's time was known has no deadline, and counts for 90 s.
Deadlines used to double with every attempt, up to 64 s. An attempt that found no room was in time, so it no longer doubles them.

## A write without room gives way

| Option | Against it |
|---|---|
| Later reports overtake it, and versions put the tags right | It breaks the order of the calls, and loses the first report's fence events. After five later reports the retry is `invalid`. It does nothing for marks. |
| It ends at its first refusal | The limit of memory rises in steps, so fast growth gets single refusals. Writes that apply a second later would fail. |
| **It ends once it has been refused twice and a later write waits** | The later one can wait for that second attempt, a second or so. |

Only a mark, or a report with tags or fields, ends so. Loads and jobs keep retrying, since nobody waits for them.

## Not built

The ledger could make a refusal for room final for all earlier copies, in fixed memory: it keeps the highest refused stamp in a few cells by the key's hash, and refuses marks with older stamps. No write would then wait, even behind a proxy.
That needs a stamp in every mark's row and the cells in every image, and holds only at level 8.
