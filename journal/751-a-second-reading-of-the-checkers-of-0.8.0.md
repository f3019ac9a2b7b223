# A second reading of the checkers of 0.8.0

## The problem

The fixes of 0.8.0 changed the simulation's oracles, `verify`, CI's roll and the tests of limits. Whoever changes a checker has a failure that they want gone.
So an independent test, run by a model, read every such change since 0.7.0, and asked whether a true violation that was caught before can now pass.

## What could pass

| Checker | What passed | Now |
|---|---|---|
| `verify` | A late write that is `invalid` at level 6, if the run reaches level 7 later. That is just what a missing test of the level would do, and CI's roll is such a run. A planted history confirmed it. | The upgrade must lie between the overtaking report and the reply. `VerdictTest` has the case. |
| CI's roll | Probes that lose their newest reports in the last restart. It counted them, and no longer compared their `seq`. | It compares it again. |
| `Earshot` | Nothing today. But it learns who is a member from the views in polls, so a change of that message would excuse late writes unnoticed. | A seed fails if a node ends as an outsider. |

The first excuse followed a real failure: in the first roll from 0.7.0, a write that was overtaken before the upgrade was `invalid` after it. Excusing that is right, since level 6 noted nothing that could prove it first ([715](715-proving-a-late-write-first.md)).

## What is as strict

- The gap to the clocks has a wider range only for an even number of voters, where the product may choose too.
- The fences' oracle still compares events exactly, at both levels.
- The simulation's lone node is marked as a survivor of `recover`. That decides only whether it admits others. No seed runs an unmarked lone node any more, so only scripted tests cover its refusal.
- Every test of a limit that now asserts the documented behaviour was expected to fail before.
- `verify` dates heartbeats more strictly, and level 5's excuses are gone.

## Two fixes, by reading

Both fixes of [late-12](bugs/bug-late-12-two-partitions-in-a-row.md) hold. A leader without a majority hands on the cleared time that it inherited, so no chain of elections in a minority moves it.

The second has a cost that nobody has measured. A node with tickets now tells every gateway each 40 ms as soon as its leader is slow for 100 ms, and not only once that is lost. Among hundreds of gateways, that adds load to an overload.
