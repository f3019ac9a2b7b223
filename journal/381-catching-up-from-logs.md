# A copy catches up from logs, unless an image is fewer bytes

This replaces the rule of [entry 11](11-catch-up-by-image.md) on when to fetch an image.

**Problem.** Peers kept 2 s of steps. A copy that was further behind fetched whole images, at 20 MB/s whatever the link had to spare, and asked again for chunks that were only late.
One pause on full links cost 72 images in 40 s.

| Option | Verdict |
|---|---|
| Always an image | A row takes about 11 bytes on a link, and an object in an image several times that. So this is dearer for any absence of a few seconds. |
| Always the logs | It has no bound, and peers would need more disk. |
| Only the objects that changed | Not built. In `rush` every object changes within 2 s, so it is nearly an image, and it needs a third way into a table. |
| Whichever is fewer bytes | Chosen. The copy counts the batches that it lacks. |

- Steps are kept for 30 s. The log on disk is not kept any longer for that, since it holds about three images' worth anyway.
- A copy also takes an image after 4 s without any progress. It counts ticks, so its own pause strands nothing.
- Catching up on a full link takes several times the absence. Live batches would fill the heap meanwhile, so they are dropped from it and read back from the node's own log.
- Images are repair traffic. An asker sends small reminders, whose answer travels behind the chunk. So it asks again only for one that was lost.
- Checkpoints wait while the log's syncs are long, and take smaller slices of a slow disk.

| Real processes, a tenth of `rush`, links at 80% | Images | Three whole copies again |
|---|---|---|
| A pause of 4 s, with the rule but rows of 72 bytes | 15 | Not within 15 s |
| The same with rows in columns | 0 | 3.7 s |
| A pause of 5 s, with old batches as repair traffic | 0 | 12.9 s |

These are single runs, in which the host withheld 3, 18 and 9 s of CPU. Other changes came between them. Repair that gives way is slower, as intended.
On two machines, writes now go on within 500 ms while an emptied node is refilled at 5 Mbit/s. That was run only in the simulation.

**Not solved.** A node that is away for over 8 s is removed, and its copies are made anew from images. Images still come at 20 MB/s at most, for the collector's sake.
