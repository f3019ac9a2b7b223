package io.starling.cluster.ledger.table;

import io.starling.api.v1.BackupId;
import io.starling.model.Restores;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Some backups, oldest first, each of which stands for all earlier ones of its space too. */
record Lineage(List<BackupId> backups) {
    static final Lineage NONE = new Lineage(List.of());

    static Lineage of(BackupId backup) {
        return new Lineage(List.of(backup));
    }

    boolean isEmpty() {
        return backups.isEmpty();
    }

    boolean covers(BackupId other) {
        return backups.stream()
                .anyMatch(each -> each.getOrigin() == other.getOrigin()
                        && each.getMade() <= other.getSnapshot()
                        && other.getSnapshot() <= each.getSnapshot());
    }

    boolean covers(Lineage others) {
        return others.backups.stream().allMatch(this::covers);
    }

    Lineage with(Lineage others) {
        List<BackupId> all = Stream.concat(
                        backups.stream().filter(each -> others.backups.contains(each) || !others.covers(each)),
                        others.without(this).backups.stream())
                .sorted(Comparator.comparingLong(BackupId::getSnapshot).thenComparingLong(BackupId::getOrigin))
                .toList();
        return new Lineage(all.subList(Math.max(0, all.size() - Restores.MOST_ANCESTORS), all.size()));
    }

    Lineage without(Lineage covered) {
        return new Lineage(
                backups.stream().filter(each -> !covered.covers(each)).toList());
    }
}
