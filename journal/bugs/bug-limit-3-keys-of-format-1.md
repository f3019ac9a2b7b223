# A key of format 1 answers for another operation

**Found by** a model's reading of the changelog, and shown by the independent test of the known leads.

**How it shows.** For ten minutes after 0.3.0 has taken a mark, an upgraded cluster gives any other mark with that key the
first one's outcome. It should be `invalid`.

**Why it cannot be fixed.** Format 1 kept a key's outcome, and nothing of its operation. Take a car with the mark `a`, and two histories:

1. It gets `add b` under the key `k`, and then `drop b` under `j`.
2. It gets `add c` under `k`, and then `drop c` under `j`.

Their checkpoints are the same bytes. The next write is `add b` under `k`. After the first history it is a retry, and must
be `applied` and do nothing. After the second it must be `invalid`. The old log would tell, but only to copies that still have it.
A guess from the present marks, as a build of format 2 made, calls the true retry `invalid`.

**What is narrowed.** A holder's release never meets such a key. These keys also still age during the upgrade's outage, so
an operator who stops all marks eleven minutes before the new nodes start has none.

**Test.** `OpenLimitsTest.aKeyOfFormatOneIsInvalidForAnotherOperation`, expected to fail.
