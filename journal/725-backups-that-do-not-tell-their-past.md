# Backups that do not tell their past

**Problem.** From level 6 on, a space notes each backup that it takes in, and a backup names its ancestors. So restores can come in any order. Release 0.6.0 did neither, and merges with its data kept or revived ended ids and fences, with exit code 0.
The facts were never stored, so nothing can order them. The question was only when to refuse.

| Option | Why not, or why |
|---|---|
| An old backup goes only into an empty space. | It refuses a restore under a fleet that already reports, the repeat of an interrupted one, and a cluster's own backup from before its upgrade. |
| Every backup from before 0.8.0 counts as old. | Simple, but two fleets' backups of 0.7.0 could no longer be merged as documented. |
| Make up doubted ancestors, and have the tables name each id. | It works only if the older file comes first. In the other order the table lacks the doubt, and revives ids. |
| **Refuse where the space may hold a relative that neither side's ancestors cover.** | Chosen. What the fleet writes itself never counts, nor does the file's own earlier run. |

**One number says what is unknown.** A space and a backup each have a snapshot up to which they may have taken in backups without a trace. It is 0 for a cluster that began at level 6, and has no end for a file of 0.6.0.
The command compares it with the snapshots of the backups on the other side. That is up to the command, so it works at level 6.

**A wrong guess.** The file's format was to tell 0.6.0 from 0.7.0, but both wrote format 3. So a file counts as new if it has any field that 0.6.0 lacked. A plain one of 0.7.0 can pass for old, which errs towards refusing. From 0.8.0 on each file has its origins.

**What a test caught.** A table had one such time for all spaces, which any `RESTORE` without a backup raised. In an export, one tenant could thus see another's restore, and get its backups refused (`SpaceLeaksTest`). From level 7 on, such a write raises only its own space's time.

**Why `--merge`, and not `--space`.** `--space` also picks one space from a file, and moves a fleet out of `default`. Who gives it has not said that the fleets are unrelated.
