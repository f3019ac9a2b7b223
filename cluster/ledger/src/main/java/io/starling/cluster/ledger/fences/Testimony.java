package io.starling.cluster.ledger.fences;

/**
 * What a backup's visits of one object count for against the table's.
 *
 * @param wasHere this space may have told of the object's visits, so those that it lacks begin with an event
 * @param dates the table may have missed the start of a visit that it found under way
 * @param follows the backup has seen what became of the visits that the table had when it was taken
 * @param own the backup is of this very space
 * @param beginsVisits the object gets each visit of the backup that it lacks, if it is inside, or has the backup's report
 * @param sharedThrough the table knows of the visits that began up to this snapshot, so those that it lacks have ended here
 */
public record Testimony(
        boolean wasHere, boolean dates, boolean follows, boolean own, boolean beginsVisits, long sharedThrough) {
    /** Below level 6. */
    public static final Testimony UNORDERED = new Testimony(false, true, false, false, false, 0);
}
