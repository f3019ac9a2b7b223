package io.starling.cli.backup;

import io.starling.api.v1.BackupId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a space from others of its name.
 *
 * @param own the space itself, under each id that its cluster has had
 * @param taken the backups that it has data from
 */
record Descent(List<BackupId> own, Collection<BackupId> taken) {
    /** A recovery changes a space's origin, but not when it was made. */
    static Descent of(SavedSpace saved) {
        Stream<BackupId> former = saved.ancestors.stream().filter(each -> each.getMade() == saved.id.getMade());
        return new Descent(Stream.concat(Stream.of(saved.id), former).toList(), saved.ancestors);
    }

    /** Whether it is the other, or has data from it. */
    boolean continues(Descent other) {
        return other.own.stream().anyMatch(this::includes);
    }

    /** Whether it has data from a space that the other has none from. */
    boolean hasTakenMoreThan(Descent other) {
        return !taken.stream().allMatch(other::includes);
    }

    /** Whether it is, or has data from, any space of the other's name and cluster, as that was from this snapshot on. */
    boolean knowsNameOf(Descent other, long since) {
        return all().filter(each -> each.getSnapshot() >= since)
                .anyMatch(each -> other.own.stream().anyMatch(id -> id.getOrigin() == each.getOrigin()));
    }

    private boolean includes(BackupId other) {
        return all().anyMatch(each -> each.getOrigin() == other.getOrigin()
                && (each.getMade() == other.getMade() || mayBeOlder(each.getMade() > other.getMade() ? each : other)));
    }

    /** An early backup does not say when its space was made, and gives its own snapshot. */
    private static boolean mayBeOlder(BackupId backup) {
        return backup.getDoubtedUntil() != 0 && backup.getDoubtedFrom() < backup.getMade();
    }

    private Stream<BackupId> all() {
        return Stream.concat(own.stream(), taken.stream());
    }
}
