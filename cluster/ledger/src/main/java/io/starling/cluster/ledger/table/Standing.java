package io.starling.cluster.ledger.table;

import io.starling.api.v1.BackupId;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.catalog.Lineage;

/**
 * How a backup's object stands to the table's. Versions cannot tell: marks have no order of their own, and a forgotten id starts
 * again with any seq.
 */
enum Standing {
    /** It is from this very space, which has seen all that came after it, but for {@link Losses}. */
    OWN,
    /** It has been restored here, or a later one has. */
    KNOWN,
    /** It descends from all backups that the table's object is from. */
    LATER,
    /** A later backup of its fleet has been restored here, which may or may not descend from it. */
    PERHAPS_EARLIER,
    /** The other way round. */
    PERHAPS_LATER,
    /** Neither knows of the other. */
    UNRELATED;

    /** @param restored what the table's space has taken in whole */
    static Standing of(StoredObject stored, Provenance object, Lineage restored, Losses losses) {
        Lineage sources = sourcesOf(stored);
        Lineage here = Lineage.of(stored.getTarget());
        if (!stored.hasBackup()) {
            return OWN;
        } else if (losses.wasThis(stored.getCluster()) && isOfTargetsSpace(stored)) {
            return restored.without(Lineage.of(stored.getBackup())).covers(stored.getBackup()) ? KNOWN : OWN;
        } else if (here.covers(sources)) {
            return lineageOf(stored).covers(restored) ? OWN : KNOWN;
        } else if (object.sources.covers(sources) || restored.covers(sources) || here.covers(stored.getBackup())) {
            return KNOWN;
        } else if (restored.doubtsAny(sources.backups()) || object.sources.doubtsAny(sources.backups())) {
            return PERHAPS_EARLIER;
        } else if (lineageOf(stored).doubtsAny(object.sources.backups())) {
            return PERHAPS_LATER;
        }
        return !object.sources.isEmpty() && lineageOf(stored).covers(object.sources) ? LATER : UNRELATED;
    }

    /** A recovery changes every origin, but not when a space was made. A backup that does not know that gives its snapshot. */
    private static boolean isOfTargetsSpace(StoredObject stored) {
        BackupId backup = stored.getBackup();
        long made = stored.getTarget().getMade();
        return backup.getMade() == backup.getSnapshot() ? made <= backup.getMade() : made == backup.getMade();
    }

    static Lineage sourcesOf(StoredObject stored) {
        return stored.getSourcesCount() > 0 ? new Lineage(stored.getSourcesList()) : Lineage.of(stored.getBackup());
    }

    static Lineage lineageOf(StoredObject stored) {
        return new Lineage(stored.getAncestorsList()).with(sourcesOf(stored)).with(Lineage.of(stored.getBackup()));
    }

    /** For an object that a backup lacks: its end is put down to the ancestors that follow its own sources. */
    static StoredObject asSuccessorOf(Provenance object, StoredObject nothing) {
        return nothing.toBuilder()
                .addAllSources(lineageOf(nothing).backups().stream()
                        .filter(each -> object.sources.backups().stream().anyMatch(Lineage.of(each)::covers))
                        .toList())
                .build();
    }

    boolean isNews() {
        return this != OWN && this != KNOWN;
    }

    /** Whether what the table lacks of it may have ended without a trace. */
    boolean isOutdated() {
        return this == KNOWN || this == PERHAPS_EARLIER;
    }
}
