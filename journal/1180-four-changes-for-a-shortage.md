# Four changes for a shortage, timed again

An independent study, made by a model, proposed four small changes for `shortage`. **The two that take threads away hold up. The two flags of the JVM gain little, and one costs 3 to 4 GB.** None is applied yet, and none reaches the target of 0.1% stale in every run.

| Change | On a node of six cores |
|---|---|
| 1 | One optimizing compiler in place of two |
| 2 | A young generation of 512 MB in place of 128 |
| 3 | Two actors for queries in place of four |
| 4 | Two helpers in place of five, and three hands in a `Crew` in place of six |

## Every run

Five nodes and the bench shared a quiet machine of 32 cores, at the full load, for 15 measured seconds. The base is bd69fa36. The builds ran in turn, and in the opposite order in the second round. No answer was wrong, and no write was refused.

*Gen* is the cores of the bench's generator, whose work is constant, so it shows how slow the machine was. *Queued* is the seconds a second for which the nodes' threads waited for a core. Each cell has the three rounds.

| Build | p99, ms | Stale, % | Cores | Queued | Paused, ms/s | GB | Gen | Steal |
|---|---|---|---|---|---|---|---|---|
| Base | 934, 1248, 656 | 11.3, 20.4, 5.7 | 15.3, 15.6, 14.3 | 10.3, 12.5, 9.2 | 135, 158, 115 | 10.5, 11.0, 10.7 | 1.14, 1.14, 1.04 | 0.06 at most |
| 1 | 2611, 1101, 330 | 34, 12.4, 0.5 | 16.4, 15.1, 14.1 | 14.1, 10.1, 7.0 | 203, 138, 96 | 11.7, 11.1, 10.0 | 1.20, 1.09, 1.05 | **1.22**, 0.01, 0.01 |
| 1 and 2 | 357, 966, 678 | 0.6, 12.0, 6.0 | 14.0, 15.6, 14.6 | 7.0, 11.0, 9.5 | 51, 67, 61 | 13.9, 14.6, 14.5 | 1.05, 1.16, 1.08 | 0.03 at most |
| All | 167, 810, 172 | 0.11, 6.9, 0.13 | 11.6, 14.4, 11.5 | 3.2, 6.4, 3.3 | 25, 58, 22 | 12.4, 14.2, 12.3 | 1.01, 1.14, 1.00 | 0.03 at most |
| **On a second such machine** | | | | | | | | |
| 3 and 4 | 286, 360, 298 | 0.59, 0.86, 0.45 | 13.8, 13.9, 13.1 | 4.9, 5.3, 4.7 | 100, 98, 79 | 10.1, 10.1, 9.8 | 1.14, 1.13, 1.04 | 0.06 at most |
| All | 480, 2509, 256 | 1.6, 34, 0.36 | 13.3, 17.5, 13.4 | 5.6, 10.5, 4.1 | 50, 85, 32 | 14.7, 14.3, 12.6 | 1.00, 1.43, 1.15 | 0, **0.76**, **0.79** |

- **3 and 4 won all three pairs** on top of 1 and 2, and about halved the queueing. Alone they were under 1% stale in each run, at the same gen as the base, though on another machine. They were not timed singly.
- **1 and 2 won two pairs of three**, and one of those had the quicker machine. On top of 3 and 4 they showed no gain, but two of those pairs had steal. Change 2 does halve the pauses.
- **1 alone won both quiet pairs**, and the compilers' cores fell by only a tenth.
- One build ranges from 0.1 to 7% stale with no steal. The machine is at its edge in the incident, so three pairs show only large effects.

## Why change 4 fails `CrewTest`

The test is right, and the change is too broad. Four cases say that a crew of two grows to four hands on four cores, or three on three. The change halves the cores in that rule at every size.
`--hosts` is already half the cores, so up to 16 cores a crew could then never grow. The launcher's half of the change begins only at six cores, so below that the pool and the crew disagree. `Stepper` and `Env.threadsFor` also go on asking for all cores, from a pool that no longer has them.

## How each should follow a node's size

This is reasoned. Only nodes of six cores with every role, on a shared machine, were timed.

| Change | Rule |
|---|---|
| 4 | One number, `Env.workers()`, for `Crew`, `Stepper` and `threadsFor`, and a pool of the platform's own in place of the common one and its flag. It is half the cores from six on where a node has several busy roles. It is all of them otherwise, since a machine with [one role](842-one-role-for-each-large-machine.md) has nobody to leave them to. `CrewTest` then keeps its figures. |
| 3 | The count is fixed at the start, and roles are not. So run `(cores + 2) / 3` up to eight cores, and keep today's number above that until large gateways have been timed. [Mirrors](1182-mirrors-for-scarce-tags.md) also cost less with fewer actors. |
| 1 | As proposed, from four to eight cores. Below that the JVM has one anyway. Take it last, and only if a cold start is no slower. |
| 2 | Leave it out for now. If pauses matter once the rest is in, use a twelfth of the heap, between 128 and 512 MB, and decide that in the launcher alone. |

Changes 3 and 4 lower a node's peak, so they still need a run on separate machines. With all four, `mixed` 30709 was 53% stale and 53525 wholly.
