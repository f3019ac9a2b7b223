# A module for each stage

**Problem.** `cluster` had 77,000 lines, or 44% of the code. Any of its packages could use any other, and two circles had formed: `queries` with `events`, and `ledger` with `memory`.
The architecture test missed both, since it compared only the innermost packages. A change to one stage compiled all of them.

**Method.** A script listed which class uses which, gave each package a stage, and printed every use that crossed stages. About 30 classes were used across a border.

**Decision.** [The table of modules](../docs/architecture.md#modules) has the result. Packages keep their names, and only these classes changed theirs:

| Classes | New package | Why |
|---|---|---|
| All of `ledger.rows` | `rows` | Gateways and `memory` use them too. This ends the second circle. |
| `Timeline`, `Reported`, `ClearCut` | `timeline` | Queries and events both ask whether a snapshot is stale. This ends the first. |
| `Install`, `Session`, `PartialEntries` and their kin | `parts` | They are the language between gateways and hosts. |
| `Mail`, `ShardMap` | `copies` | Three stages send to the ledger. |
| `Strain`; `Ordinals` | `cuts`; `shards` | Two stages use each. |

A test lives in its package's module, unless it needs a whole node or the simulation's oracles. Then it is in `simulation`. The simulated clock, network and disk are among the tests of `base`, since every stage's tests run on them.

**Not chosen.**

| Option | Why not |
|---|---|
| `feed` inside `regions`, as the review of 0.7.0 proposed | The ledger runs one end of it, so the ledger would depend on the regions. |
| `Account` and `CommonRows` in `base`, so that `queries` needs nothing of `writes` | About 25 members that only the actor of writes may touch would become public. Both stages are halves of one gateway, and the use goes one way. |
| `control` beside the stages, not above them | The leader runs code of theirs: `Speakers`, `Watermarks`, `Placement`, and the ledger's part of `recover`. |
| A `.proto` file for each module | `Envelope` holds every kind of message, so all are in `base`. |
| The server's tests beside the simulations | Those run on the real clock, and the simulations take every core. So `server` waits for `simulation`. |
