# Copies that differ could serve again, go unseen, or spread

**Found by** a model's reading of the assumptions: known 6 and 65. Each case was then shown in the simulation.

| How it showed | Cause | Fix |
|---|---|---|
| A cluster that had stopped for differing copies served again after a restart, and a wrong copy could give images. | The dispute was in memory. | A copy that has differed leaves the file `disputed-NN` until a majority confirms it or it is deleted. After a start it asks for a comparison at once. |
| Copies could differ in keys, versions or dropped names until that changed an outcome. | The digest left them out. | From level 6 on it has them. The logs of all releases give equal digests from every checkpoint. |
| One copy was wrong, one disk was lost, and the third copy was a little behind. It took an image, and all three then agreed on the wrong table. | An image was chosen whenever it was smaller. | The view says when a shard has only one sound copy. Any other that has its own table then catches up from the logs, and so disputes the wrong one. |

To commit disputes through Raft was not built. The copy itself must know, since it must give no image, and its own disk tells it before any leader can.

**Cost.** A digest reads 13 more numbers for each id, and makes the table copy the pages of versions that change meanwhile. A last witness may need longer to catch up. A restart no longer ends a dispute.

**What is left.** Both cases need a node that computes wrongly, which is beyond the faults that the promises cover.

- A changed copy answers until its next comparison. To compare each answer would not end that: whichever node sends the answer can change it after the comparison, and a caller has only that node's word.
- Once the logs are gone, a change of the only up-to-date copy spreads. In one history memory turns a tag from `busy` to `free`, with its version. In the other, a report that the third copy missed does so. All disks are then equal, and in the second history the cluster must serve `free`.

The digest still leaves out derived speeds and the trace of forgotten ids. A difference there is found once it changes an object.

**Tests.** `TableDigestTest`, and in `DifferingCopiesTest` `aRestartEndsNoDispute` and `theLastRightCopyCatchesUpFromTheLogsThoughAnImageIsSmaller`, failed before.
`aChangedCopyNeverAnswers` and `theLastRightCopyIsHeardAfterALongAbsence` show the rest, and are expected to fail.
