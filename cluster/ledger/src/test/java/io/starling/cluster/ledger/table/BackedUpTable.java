package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceRestore;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.catalog.CatalogImage;
import io.starling.model.FenceRules;
import io.starling.model.Restores;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster of one table, which is backed up and restored as by the commands. All share one clock. */
final class BackedUpTable {
    final FencedTable steps = new FencedTable();

    /** When its space was made. */
    long made;

    private long cluster;
    private final long[] clock;
    private final Function<StoredObject, List<Write>> writesOf;

    record Backup(BackupId id, List<BackupId> ancestors, List<StoredObject> objects, List<FenceOp> fences) {}

    BackedUpTable() {
        this(Restores::writesOf);
    }

    /** Takes what turns each object of a backup into writes. */
    BackedUpTable(Function<StoredObject, List<Write>> writesOf) {
        this.writesOf = writesOf;
        cluster = 1;
        clock = new long[] {steps.rows.snapshot};
    }

    BackedUpTable(BackedUpTable earlier) {
        writesOf = earlier.writesOf;
        clock = earlier.clock;
        cluster = ++clock[0];
    }

    List<Outcome> write(String... writes) {
        return take(List.of(), Stream.of(writes).map(TestTable::parse).toList());
    }

    List<Outcome> take(List<FenceOp> ops, List<Write> writes) {
        clock[0] += 1000;
        steps.take(steps.after(clock[0] - steps.rows.snapshot).build(), ops, writes);
        return steps.outcomes;
    }

    void pass(int seconds) {
        clock[0] += seconds * SECOND;
        write();
        write();
    }

    void forget() {
        clock[0] += 100 * SECOND;
        write("op:FORGET forget{gone_seconds:60}");
    }

    /** Takes the other's place under a new id, and lacks what that has taken since this one's last step. */
    void recoverFrom(BackedUpTable lost) {
        steps.rows.table.noteLoss(List.of(lost.cluster), steps.rows.snapshot, clock[0] + 1000);
        write();
        cluster = ++clock[0];
    }

    StoredObject object(String id) {
        write();
        return steps.rows.object(id);
    }

    Backup backup() {
        steps.reload();
        write();
        try (TableImage image = steps.rows.table.image()) {
            return new Backup(
                    id(clock[0]),
                    Stream.concat(
                                    image.ancestors().stream().flatMap(each -> each.getBackupsList().stream()),
                                    image.formerClusters().stream()
                                            .map(former -> Restores.ancestor(former, former.getCluster(), made)))
                            .toList(),
                    objects(),
                    fences());
        }
    }

    long now() {
        return clock[0];
    }

    List<StoredObject> objects() {
        try (TableImage image = steps.rows.table.image()) {
            return IntStream.range(0, image.slots())
                    .mapToObj(slot -> image.exported(slot, clock[0]))
                    .flatMap(Optional::stream)
                    .toList();
        }
    }

    /** Its puts and deletions. */
    List<FenceOp> fences() {
        CatalogImage all = steps.rows.table.fences.definitions();
        return IntStream.range(0, all.slots())
                .mapToObj(slot -> all.rows(slot, clock[0]))
                .flatMap(List::stream)
                .map(row -> row.hasPut()
                        ? FenceOp.newBuilder().setPut(row.getPut()).build()
                        : FenceOp.newBuilder().setDelete(row.getDelete()).build())
                .toList();
    }

    /** Comes before {@link #restore}. Returns the fences that it names. */
    Set<String> restoreFences(Backup backup) {
        var restore = FenceRestore.newBuilder()
                .setBackup(backup.id)
                .addAllAncestors(backup.ancestors)
                .setTarget(id(Long.MAX_VALUE))
                .setOwn(backup.id.getOrigin() == cluster);
        Set<String> named = new TreeSet<>();
        for (FenceOp op : backup.fences) {
            take(List.of(op.toBuilder().setRestore(restore).build()), List.of());
            if (steps.results.get(0).getOutcome() == Outcome.CONFLICT) {
                named.add(FenceRules.name(op));
            }
        }
        return named;
    }

    /** Returns the ids that it names. */
    Set<String> restore(Backup backup) {
        Set<String> named = restoreObjects(backup);
        var end = Forget.newBuilder().setGoneSeconds(1_000_000).setRestored(originOf(backup));
        take(
                List.of(),
                List.of(Write.newBuilder().setOp(Write.Op.FORGET).setForget(end).build()));
        named.addAll(lacking(backup, steps.outcomes.get(0) == Outcome.CONFLICT));
        return named;
    }

    private StoredObject originOf(Backup backup) {
        return StoredObject.newBuilder()
                .setExported(backup.id.getSnapshot())
                .setCluster(backup.id.getOrigin())
                .setBackup(backup.id)
                .addAllAncestors(backup.ancestors)
                .setTarget(id(Long.MAX_VALUE))
                .build();
    }

    /** The same without the last pass. */
    Set<String> restoreObjects(Backup backup) {
        StoredObject origin = originOf(backup);
        Set<String> named = new TreeSet<>();
        Map<String, StoredObject> held = Maps.uniqueIndex(objects(), StoredObject::getId);
        // Tables that have a name in common have put the same fence.
        Set<String> patient = backup.fences.stream()
                .map(FenceOp::getPut)
                .filter(fence -> fence.getLeaveAfterSeconds() > 0)
                .map(Fence::getName)
                .collect(Collectors.toSet());
        for (StoredObject saved : backup.objects) {
            List<String> visited =
                    held.getOrDefault(saved.getId(), StoredObject.getDefaultInstance()).getVisitsList().stream()
                            .map(StoredVisit::getFence)
                            .filter(patient::contains)
                            .toList();
            StoredObject object = Restores.withEndedVisits(saved, visited);
            for (Write write :
                    writesOf.apply(object.toBuilder().mergeFrom(origin).build())) {
                if (write.getStored().getEarlierVisits()) {
                    steps.reload();
                }
                assertThat(write.getSerializedSize()).as("what a client sends").isLessThan(1 << 20);
                Outcome outcome = take(List.of(), List.of(write)).get(0);
                assertThat(outcome).isNotIn(Outcome.INVALID, Outcome.REFUSED);
                if (outcome == Outcome.CONFLICT) {
                    named.add(object.getId());
                }
            }
        }
        return named;
    }

    private List<String> lacking(Backup backup, boolean doubts) {
        boolean returns = backup.id.getOrigin() != cluster
                && backup.ancestors.stream().anyMatch(stem -> stem.getOrigin() == cluster);
        return objects().stream()
                .filter(held ->
                        ((returns || doubts) && Restores.wasPresentBefore(backup.id.getSnapshot(), held, clock[0]))
                                || (returns && Restores.isMarked(held) && held.getSourcesCount() == 0))
                .map(StoredObject::getId)
                .filter(id ->
                        backup.objects.stream().noneMatch(saved -> saved.getId().equals(id)))
                .toList();
    }

    Set<String> restoreWithForgotten(Backup backup) {
        return restore(new Backup(
                backup.id,
                backup.ancestors,
                backup.objects.stream()
                        .map(object -> object.toBuilder().setRevive(true).build())
                        .toList(),
                backup.fences));
    }

    private BackupId id(long snapshot) {
        return BackupId.newBuilder()
                .setOrigin(cluster)
                .setMade(made)
                .setSnapshot(snapshot)
                .build();
    }
}
