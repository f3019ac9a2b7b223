# Speed classes again

## The problem

Objects are to be grouped by speed class, and the classes are to pay for themselves. Since the rewrite, a grid for the present only listed moving objects before still ones.
A grid for look-ahead divided by class below its root, so all classes had the same times: the still were kept once for each, to no purpose.

## Options for the present

| Option | Result |
|---|---|
| A tree for each class | 12% dearer on `rush` (1,018 to 1,140 ns an update), and 10% on `fleets`. Each query is listed, and searches, three times, and the fast class's larger leaves have more covers. |
| One tree, with the classes apart in each leaf | Below. |
| The fast are filed only in coarse cells | Not built. It spares at most 2%, and an area's start would read thousands of records. |
| A still object skips the covers while it is far from any edge | Not built. Its noise is 3 m and edges in busy places are 10 m apart, so it is worth 5% at most, before its own upkeep. |

A report says where the object is now, so in the present no class can stray, and speed bounds nothing. A jump is just a long move.

## The choice

In the present, a leaf's moving objects fill its block from one end and the still from the other (4ce3704). One that comes or goes then touches only its own class's cache lines.
For look-ahead, each class has its own grids, and earns its own number of times (17fcdfd). That took `ahead` from 2,399 to 2,292 ns, and seed 3 of `mixed` from 2,938 to 2,549. Weighing its waste three times as much gave 2,243, so twice was chosen.

## What they gain

The rival is the same code with four lines changed: every object counts as moving, and all up to 33 m/s share one class for look-ahead. Both took turns in one JVM, once, at scale 0.12. Under 3% is noise.

| ns for each update | With classes | Without |
|---|---|---|
| `rush` | 1,228 | 1,225 |
| `ahead` | 2,544 | 2,601 |
| `fleets` | 1,525 | 1,514 |
| `shortage` | 1,749 | 1,706 |
| `gates` | 3,161 | 3,176 |
| `depots` | 1,122 | 1,111 |
| `awkward` | 1,352 | 1,349 |
| `pulse` | 1,232 | 1,219 |
| `mixed` 31, 32, 33, 34 | 1,279, 1,050, 1,222, 1,170 | 1,274, 1,063, 1,205, 1,175 |

**The classes cost nothing, and gain next to nothing.** On `ahead` they gained 2% in both of two runs, which is within the noise. The rival is strong because it too buys grids for more times when its margins are wasteful,
so a tighter margin only shifts where that trade ends. A weight of a quarter, and of three times, made `ahead` 10% and 1% dearer.
