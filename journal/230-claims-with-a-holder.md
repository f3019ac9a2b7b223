# Claims with a holder

## The problem

A renewal was a keyed mark with a condition. Each kept a key for ten minutes, so 11 million renewals filled 2 GB heaps. It could
not tell who had added a mark, so a late release dropped the next dispatcher's claim. And once a driver's position had expired,
in a tunnel, the renewal got `conflict`, the claim lapsed, and the driver was claimed twice.

## Choices

These were made by reasoning, and only the chosen ways were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where a holder lies | In the shared set of labels, behind what regions see | A field in the record would cost every object, and every report's cache lines. |
| A mark without a holder meets a held one | `conflict`, both ways | Letting it through would let an old dispatcher take a claim over, or make it last for ever. |
| A drop without a holder | Removes anyone's marks | An operator would have no way to free a driver. |
| A holder drops what it no longer has | `applied` | With `conflict`, a retry could not tell its own success from a loss, and there is nothing to do in either case. |
| A renewal with a shorter time | Keeps the later expiry | Without a key, a late copy of an old renewal could cut short what a newer one had promised. |
| Which `reason`, if several hold | The first of `absent`, `filter`, `holder` | |
| Who is told the expiry | Only a holder | Every mark with a time to live would become an exception in its batch's outcomes. |

A key keeps the reason beside the outcome, in the same byte. The expiry is worked out again from the first snapshot.

## Checking writes that may apply twice

The simulation's oracle learns when each write applied by retrying it. A renewal without a key applies again at each attempt, so
that does not work. Such a write now gets one attempt. If its outcome is lost, the oracle allows that holder's marks to linger or
to go, from then on. Every claim there has a holder of its own, so the doubt ends with the claim.

## A key of format 1

It has no hash of its operation. We first compared the retry with the object's marks, and called it `invalid` if they disagreed. But
a true retry of a claim that had since been released disagrees too. Such a key now gives its first outcome whatever the operation,
as it did in 0.3.0.
