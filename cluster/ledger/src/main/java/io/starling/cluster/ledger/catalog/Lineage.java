package io.starling.cluster.ledger.catalog;

import io.starling.api.v1.BackupId;
import io.starling.model.Restores;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Some backups, oldest first, each of which stands for all earlier ones of its space too. */
public record Lineage(List<BackupId> backups) {
    public static final Lineage NONE = new Lineage(List.of());

    public static Lineage of(BackupId backup) {
        return new Lineage(List.of(backup));
    }

    public boolean isEmpty() {
        return backups.isEmpty();
    }

    public boolean covers(BackupId other) {
        return backups.stream()
                .anyMatch(each -> each.getOrigin() == other.getOrigin()
                        && each.getMade() <= other.getSnapshot()
                        && other.getSnapshot() <= each.getSnapshot());
    }

    public boolean covers(Lineage others) {
        return others.backups.stream().allMatch(this::covers);
    }

    /** Whether the other is an earlier backup of the same fleet, of which these may or may not hold the outcome. */
    public boolean doubts(BackupId other) {
        return !covers(other) && doubtsSpan(other.getOrigin(), other.getSnapshot(), other.getSnapshot());
    }

    public boolean doubtsAny(List<BackupId> others) {
        return others.stream().anyMatch(this::doubts);
    }

    private boolean doubtsSpan(long origin, long from, long until) {
        return backups.stream()
                .anyMatch(each ->
                        each.getOrigin() == origin && each.getDoubtedFrom() <= from && until <= each.getDoubtedUntil());
    }

    private boolean standsFor(BackupId other) {
        return covers(other)
                && (other.getDoubtedUntil() == 0
                        || doubtsSpan(other.getOrigin(), other.getDoubtedFrom(), other.getDoubtedUntil()));
    }

    public Lineage with(Lineage others) {
        List<BackupId> all = Stream.concat(
                        backups.stream().filter(each -> others.backups.contains(each) || !others.standsFor(each)),
                        others.backups.stream().filter(each -> !standsFor(each)))
                .sorted(Comparator.comparingLong(BackupId::getSnapshot).thenComparingLong(BackupId::getOrigin))
                .toList();
        return new Lineage(all.subList(Math.max(0, all.size() - Restores.MOST_ANCESTORS), all.size()));
    }

    public Lineage without(Lineage covered) {
        return new Lineage(
                backups.stream().filter(each -> !covered.covers(each)).toList());
    }
}
