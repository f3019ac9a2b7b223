# Joining and restarting under load

## The problem

A cluster should grow from 3 nodes to 12, drain to 5 and restart each node, with no stale result. At `88ed794` results were stale
for over a second when the nine newcomers joined. Within a second they became hosts, gateways, voters and ledger copies, while
their code was not compiled and the others split most of their regions. Every snapshot waits for its slowest host and gateway.

## The choice

| Commit | Change |
|---|---|
| `f199094` | Newcomers wait, and take work in turns: one for every three working nodes, each 3 s. Copies move last. |
| `e3f04b9` | A new host starts 16 parts in a turn, and more as it goes. |
| `d7edea4` | A node that stops goes on handing over for as long as regions leave it. |
| `db6f710` | A query in the list of exceptions ages by the same 500 ms clock as any other, and is not stale at once. [Taken back](#what-was-taken-back). |

They were measured only together. The price is time: the campaign's growth, with its 10 s of rest, takes 29 s and not 15.
Warming a newcomer with a made-up load was not built. It would compile for a load that is not the real one.

## Measured

`SCALE=S verify/campaign DIR 3 PORT resize`, with all processes on one 32-core VM. The full load takes 7 to 9 cores on the *fast* VM,
and 11 to 14 on the *slow* ones. Every promise was kept in every run.

| Commit | VM | Scale | Longest stale, recorder's queries | The bench's queries |
|---|---|---|---|---|
| `88ed794` | Slow | 0.1 | **1,248 ms** while growing | 44% of one second |
| `96f198f` | Fast | 0.1 | 0 | Under 0.05% of any second |
| `ca5bb52` | Slow | 0.1 | 0, 0 | 0, 0 |
| `832da5f` | Fast | 0.1 | 0, 0, 0 | 0, 0, 0 |
| `96f198f` | Fast | 0.25 | 0 | Under 0.05% of any second |
| `832da5f` | Fast | 0.25 | 0 | 0 |
| `ca5bb52` | Slow | 0.25 | **583 ms** while growing | **921 ms** then, and up to 85 ms in the restarts |

The first of the three runs of `832da5f` was made before its last rebase. In the run that failed the nodes took 22 to 25 cores at the time.

The recorder has only six standing queries, and the bench's trace showed a share to a tenth of a percent. Both could miss a
few stale queries, so the campaign now prints the longest spell of any.

## What was taken back

Letting exceptions age kept the promise of 500 ms. But the API says that a query in `except` is stale, and the bench counts what the
client marks, so the zeros above are too kind. `79885ad` marks them at once again.

Three runs at scale 0.1 on the fast VM then had no stale stream, and none of the recorder's queries was stale. The longest spell of any of
the bench's 30,000 queries was **36, 15 and 11 ms**. In a calm cluster it is about 1 ms, when a nearest query must widen its circle.

A gateway could hide such spells by holding back its progress for some tens of ms. That would delay every other query of the stream,
so it was not built.
