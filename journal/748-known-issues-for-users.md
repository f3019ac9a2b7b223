# Known issues that a user can act on

**Problem.** An independent review of 0.7.0, made by a model, found that known issues took 772 of the README's 1,363 words, with almost no remedies.
The full list had about 100 rows without ids. It mixed bugs with limits of capacity, with cases that no system can end, and with notes such as "in one simulation". Some were told three times.

**Decision.** Each fact stands in one place.

| Kind | Place |
|---|---|
| A bug, or an outage that a user must act on | `docs/known-issues.md`, with an id, who is affected, the symptom and the remedy |
| What a load costs | `docs/sizing.md` |
| A case that looks like an ordinary one, or whose facts were never stored | The assumptions of `docs/promises.md` |
| A bug that only `starling upgrade` ends | One row for all, and a mark in the changelog |
| A seed, a trace or a guess | Here |

The README repeats five issues that a cluster of three can meet in its first week. A new issue takes the next free id, wherever it stands in the list.

**Not chosen.**

| Option | Why not |
|---|---|
| The ids of `bugs/` | They name finds. One of them, such as hang-23, covers several symptoms with different remedies, and many rows never had one. |
| Moving every small issue here | A test that is expected to fail would have no line in the manual, and the list would look better than the product. |
| Calling the waits for a third voter assumptions only | [No rule can end them](bugs/bug-hang-23-either-other-voter.md), but an operator who meets one looks among the issues for the remedy. |

**Lab notes that left the list.** Each was a failed seed, and each now has its cause: [a visit that ended 0.2 s early](bugs/bug-wrong-38-leave-after-an-outage.md),
[progress that was fresh as nodes joined](bugs/bug-late-12-two-partitions-in-a-row.md), and [a cluster of two that seemed not whole](bugs/bug-hang-35-not-whole-after-growth.md).

**Open, with no test.** An independent test of 0.7.0, run by a model, found these two.

- 1,000 nodes on one machine applied almost no write of `--scale 0.02`, in three runs of three. 0.6.0 applied nearly all in its one run, though it was often stale.
  The idle cluster was healthy. Under load the leader changed, and the regions were redrawn 45 times. Leases that wait behind planning are a suspect. 250 nodes took 22 cores.
- Among two million objects, the map showed a count as live that was 3.6 s old. On a phone, its hover box hid the pin and the count.

**The package** no longer has the journal, which was 265,000 words beside the manual's 30,000. So the manual names entries by number, and `.ci/check-package` refuses a link to one.
