# A check of upgrades, stops and old programs

The wire, flow control, format 5 and the way in which nodes stop had all changed. These runs, on 73bc87fa, checked three promises: programs for 0.5.0 keep working,
old folders open whole, and no way of stopping loses an acknowledged write or leaves a node drained. Writers at every node noted each acknowledgement, and all those ids were read back after each step.

| Run | Result |
|---|---|
| The examples and commands of 0.5.0, with its three clients | All work. |
| The bench of 0.5.0 at a scale of 0.005, against three nodes on JDK 25 | 0 wrong of 13,415, none refused, never stale. On two cores, with JDK 17: 0 wrong, 1,550 refused, 40% stale. |
| Folders of 1cdd3ac7 and 734aa1fd, from three nodes killed under writes; then killed again, and two disks emptied in turn | None lost of 31,830 and 29,970 ids. 412 ids at the limits of names, labels and numbers read as before. |
| Posts of 2 to 29 MB, with and without TLS: fast, at 200 kB/s, chunked, HTTP/1.0, unread until sent, six at once | Every line applied. |
| Six nodes: two waves, killed halfway out, a second wave halfway, all killed halfway, staggered; `--stop-within` 13 and 60 | None lost of 38,140 and 35,260 ids. On eight cores (steal 0 s) three nodes left in 7 to 9 s with a gap in writes of 0.1 s, and all were back in 2 to 5 s. |
| Two nodes: at once, one by one, restarts | None lost of 11,850. One that stops alone waits 6 to 11 s, since the other needs it. |
| 265 simulated stops of 3 to 9 nodes, with random gaps, waves, kills and zones, and a model of `Handover` | None lost, none left drained, all back within 10 s. |
| Limits of 320 MiB for a small node and 512 MiB for a large one, filled with ids | They refuse at 227 and 433 MiB resident. |
| lz4 and zstd with no temporary folder; a removal full of nulls | Applied; a clear error; applied. |

In one simulated stop, the only node of a zone and then a second of five left. The second waited for all of its time, since the rest would have depended on the absent zone.

A first try ran three clusters at once on two cores. They lost their leaders and refused writes. Run one at a time on those cores, the same programs passed.

Two bugs were fixed: [underscores](bugs/bug-init-refuses-underscores.md) and [the launcher's flags](bugs/bug-launcher-changes-values.md).
