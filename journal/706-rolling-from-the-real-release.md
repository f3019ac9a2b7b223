# CI rolls from the real last release

## The problem

`.ci/next-level` made a "next release" by patching today's source with regular expressions ([550](550-levels-and-rolling-upgrades.md)). That tested the frame of levels, but never ran a released node beside a new one.
So it could not see a message that 0.7.0 misreads, or that an empty node of 0.7.0 starts at level 5. It also broke whenever `Border` or `Row` was reshaped.

## Options

| Where the old release comes from | Verdict |
|---|---|
| Its package, checked in | Tens of megabytes in the history for each release |
| A registry | The project is published in none. |
| Its commit, built by `git archive` and its own `./starling` | Chosen. It took 31 s on four cores, and runs beside the build of today's source. |

A copy without the history cannot do this. The step then exits with 77, and `.ci/run` lists it as `SKIPPED`.

## What the step does

It has as many restarts as before. Two of them now come with an emptied folder: a new node among four old ones, and an old one among four new ones. The fleet uses the old release's Java client.

The probe is a write whose meaning level 7 really changes: a removal that twelve reports have overtaken. At level 6 it ends the tags before it, and at level 7 it is `invalid`.
Each probe has ids of its own, so after the last restart of all nodes exactly those of the last probe must still have their tag. The next level needs another probe.
