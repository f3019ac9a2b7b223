package io.starling.model;

import io.starling.api.v1.BackupId;
import io.starling.api.v1.FormerCluster;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVersion;
import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Turns exported objects into writes that pass {@link WriteRules}. */
public final class Restores {
    /** A space or an object lets go of older ones. This is part of the disk format. */
    public static final int MOST_ANCESTORS = 16;

    /** An object tells so many versions apart under which it has turned a write away. This is part of the disk format. */
    public static final int MOST_TIES = 128;

    /** With the longest names and as many ended ones, they take about two thirds of what a write may. */
    private static final int VISITS_PER_WRITE = 2048;

    private Restores() {}

    /** The writes that put an object back, in their order. It takes several if it has very many visits. */
    public static List<Write> writesOf(StoredObject stored) {
        List<Write> writes = new ArrayList<>();
        int visits = Math.max(stored.getVisitsCount(), stored.getEndedVisitsCount());
        for (int from = 0; from == 0 || from < visits; from += VISITS_PER_WRITE) {
            writes.add(Write.newBuilder()
                    .setOp(Write.Op.RESTORE)
                    .setId(stored.getId())
                    .setStored(stored.toBuilder()
                            .clearVisits()
                            .addAllVisits(share(stored.getVisitsList(), from))
                            .clearEndedVisits()
                            .addAllEndedVisits(share(stored.getEndedVisitsList(), from))
                            .setEarlierVisits(from > 0)
                            .setLaterVisits(from + VISITS_PER_WRITE < visits))
                    .build());
        }
        return writes;
    }

    private static <T> List<T> share(List<T> all, int from) {
        return all.subList(Math.min(all.size(), from), Math.min(all.size(), from + VISITS_PER_WRITE));
    }

    /** Takes the fences that the object visits in the target, of those that its backup has too. */
    public static StoredObject withEndedVisits(StoredObject stored, Collection<String> visited) {
        if (visited.isEmpty()) {
            return stored;
        }
        Set<String> ended = new TreeSet<>(visited);
        stored.getVisitsList().forEach(visit -> ended.remove(visit.getFence()));
        return stored.toBuilder().addAllEndedVisits(ended).build();
    }

    /** The object with no mark or field that is newer than its report. Release 0.6.0 could store and export such. */
    public static StoredObject mended(StoredObject stored) {
        StoredVersion ofReport = stored.hasSeq()
                ? StoredVersion.newBuilder()
                        .setEpoch(stored.getEpoch())
                        .setSeq(stored.getSeq())
                        .build()
                : StoredVersion.getDefaultInstance();
        var mended = stored.toBuilder();
        if (isAbove(stored.getMarksVersion(), stored)) {
            mended.setMarksVersion(ofReport);
        }
        stored.getOlderMarksMap()
                .forEach((name, version) -> mended.putOlderMarks(name, isAbove(version, stored) ? ofReport : version));
        for (int field = 0; field < stored.getMarkFieldsCount(); field++) {
            if (isAbove(stored.getMarkFields(field).getVersion(), stored)) {
                mended.getMarkFieldsBuilder(field).setVersion(ofReport);
            }
        }
        return mended.build();
    }

    /** What a space descends from by a recovery. Takes its origin under the former id, and when it was made. */
    public static BackupId ancestor(FormerCluster former, long origin, long made) {
        return BackupId.newBuilder()
                .setOrigin(origin)
                .setMade(made)
                .setSnapshot(Math.max(made, former.getLostAfter()))
                .setDoubtedFrom(made)
                .setDoubtedUntil(former.getRecovered())
                .build();
    }

    /** Whether an exported object is present, or a member, by a report from before this snapshot, and has been written in its space. */
    public static boolean wasPresentBefore(long snapshot, StoredObject held, long now) {
        return held.getPlaced()
                && held.getSourcesCount() == 0
                && held.getReported() < snapshot
                && (held.getExpires() == 0 || held.getExpires() > now || held.getVisitsCount() > 0);
    }

    public static boolean isMarked(StoredObject held) {
        return held.getMarksCount() + held.getMarkFieldsCount() > 0;
    }

    /** Whether a part's version is above that of the object's report, which may have none. */
    static boolean isAbove(StoredVersion version, StoredObject stored) {
        return (version.hasSeq() && !stored.hasSeq())
                || (version.getEpoch() != stored.getEpoch()
                        ? version.getEpoch() > stored.getEpoch()
                        : version.getSeq() > stored.getSeq());
    }
}
