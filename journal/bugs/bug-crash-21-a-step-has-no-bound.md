# crash-21: a step has no bound

**Found by** the independent test of fences, run by a model.

**How it showed.** One request with 4,000 fixes across 2,000 fences ended all nodes, and again at every start. So did 100,000 marks that
expired under 150 fences. Sixty cars that entered 20,000 fences stopped all nodes. A step with over 64 MiB of events ended each node that
was asked for them.

**Cause.** Nothing counted a step's work. Its events stayed in memory as objects, and went into one record and one message. Expiries,
releases and timers added visits without a look at the memory. Each new visit walked its object's whole list.

## The fix

At every level:
- `Visits` goes on from its last search, so judging, loading and compacting take linear time.
- A page of an image has at most 8,192 visits. The digest streams what one page would be, so it is unchanged.
- `Stepper` ends a slice by the work that was done, and starts none while events wait for the disk.
- Records over 1 MiB go to peers in pieces. Over 60 MiB of one step's events go by the disk, with the same hash.
- A replay trims the events, and stops with the heap that it needs if its visits cannot fit.

From level 6 on:
- `Meter` gives the rows of each step a budget, and a second one to objects near few fences. Other rows are refused, and so are the later
  rows of their objects.
- What a step does by itself runs up a debt that time pays off. A budget for each step would not do: steps come every few milliseconds,
  however long each takes, and one car at a stadium takes longer.
- A change that moves nothing applies at once. `Deferrals` keeps what the object was, until there is time and memory to judge it. A mere
  flag would lose the visits between two such changes.
- In a full table, a sweep finds the objects that free memory, beyond the one at which the scan waits.
- A space has at most 65,536 fences in one cell of the grid, and a line may cross as many.

**What failed.** At first a cheap later report could overtake a refused one in the same step, and its crossings were lost.

**Costs.** A burst of events is refused in part, and results are stale until it has been sent again. Under pressure, the events of marks
come later, and members of their fences are unavailable meanwhile. The effect on throughput was not measured.

**Deleting a space** deleted all its fences from the catalog in one step. From level 6 on, each of the next steps deletes 1,024. The deletion notes its last such step, so every table knows which steps change the catalog without a row.
`DeletedFencesTest` and `FencesOfASpaceTest` cover it.

**What is left.** Each of the 64 shards has its own budget, and judges an object whole. So a crowd that enters 20,000 fences makes 1.28 million events in one step.
With three real nodes on three cores, other writes waited 9 s behind 200 cars, and 14 to 20 s behind 40,000. It takes speed, or objects that are judged across steps. One case of `BoundedStepsTest` is expected to fail.

**Tests.** `BoundedStepsTest`, `UnboundedStepsTest` and `LargeRecordsTest`.
