# Counts, and queries by id

## Counts

Folding members into a number at the gateway needs nothing new, but a count of half a city would then send half a city. So each region
counts its own part, and the gateway adds the parts at each common snapshot. A count never resumes from an earlier snapshot, because a part that
resumes knows only the difference. The first version did resume, and 71 of 150 simulated seeds failed.

## Queries by id

Regions are cut by place, and do not know where an id is.

| Option | Cost | Verdict |
|---|---|---|
| A part in every region | One part for each box: hundreds on 200 machines, for each rider | No |
| Look the id up, and put a part where it is | A lookup at each border, and a guard everywhere while it is absent | No: it needs a new kind of part, and both ways to fail over |
| Ask the ledger at intervals | Nothing is known between two answers, so progress could not speak for the query | No |
| The ledger compares each followed record at each step | About 15 ns for each id and step: 0.2 cores for 100,000 ids (calculated) | No: it grows with the beat |
| **The ledger marks followed slots, and tells of those that were written** | One bit's test for each write | Chosen |

The gateway follows each id once, at one copy of its shard. Nothing is ever sent twice: a gap in the numbers, or 100 ms of lateness, ends the
session, and its ids start again at the next copy. All of a gateway's queries by id wait for its slowest session, which is simpler than
one timeline for each shard, and costs them that 100 ms when a ledger node is lost.

The simulation found two faults:

- The table expires marks before a step's writes, and told its followers then too. An object could leave and enter in one change.
- Patience doubled with each failure and stayed so for three seconds. A node that was lost soon after another fault left these queries stale for over a second.
