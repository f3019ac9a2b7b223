# wrong-44: `replay` dropped a file's fix times

**Found by** the independent test of file input, run by a model, on real processes.

**How it showed.** By its events, a wait of 25 minutes in a CSV file lasted 0 s.

**Cause.** A row's time became only its `seq` and its turn. The report had no `fixTime`, so events got the time of processing.

**Fix.** Each fix is sent with its time. Three kinds of file that played before would then have failed:

- With `--ttl`, old fixes would expire at once. They get the time of playing, and the command says so.
- The cluster refuses times in early 1970, which a file has if it counts from 0. The same goes for those.
- It refuses a live write from over ten years ago, which is the age of several public data sets. Such a file is sent as history, as any is above `--speed 1`.

**Rejected.** To add one offset to all times under `--ttl` keeps the intervals. But it dates fixes in the future at a higher speed, and expires them at a lower one.

**Cost.** Replayed objects are as old as their fixes, so a cluster that has forgotten their ids since then calls them `invalid`.

**Test.** `TracesTest`.
