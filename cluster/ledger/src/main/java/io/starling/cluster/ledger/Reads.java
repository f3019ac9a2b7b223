package io.starling.cluster.ledger;

import io.starling.api.Exports;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.GetReply;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.catalog.CatalogImage;
import io.starling.cluster.ledger.table.Exported;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.ExportAsk;
import io.starling.cluster.wire.ExportResult;
import io.starling.cluster.wire.ExportSlice;
import io.starling.cluster.wire.ExportSlice.Stage;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Lookup;
import io.starling.cluster.wire.LookupResult;
import io.starling.cluster.wire.Step;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Answers lookups, exports and queries by id. They read committed state only, so any copy that is far enough may answer. */
final class Reads {
    private static final int MOST_WAITING_LOOKUPS = 10_000;
    private static final long LOOKUP_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Each export holds a copy of each record that changes while it runs. */
    private static final int ROOM_PER_CHEAP_EXPORT = 100;

    private static final int USUAL_EXPORTS = 2;

    /** Those beyond the usual are kept for spaces that have none. The exports of all spaces at once count as one space's. */
    private static final int MOST_EXPORTS = 16;

    private static final long EXPORT_ABANDONED_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int SLICE_OBJECTS = 2048;
    private static final int EMPTY_SLOT_BYTES = 64;

    private final Env env;
    private final ShardCopies copies;
    final FollowServer follows;
    private final List<WaitingLookup> lookups = new ArrayList<>();
    private final Map<Long, Export> exports = new LinkedHashMap<>();

    private record WaitingLookup(Address from, Lookup lookup, long nanos) {}

    private static final class Export {
        final ExportAsk hold;
        /** Several threads may add to it at once, each for its own shards. */
        final Map<Integer, TableImage> images = new ConcurrentSkipListMap<>();

        /** Taken with the image of shard 0. */
        volatile @Nullable CatalogImage fences;

        /** As in {@link ExportResult}. */
        volatile long earlier;

        long askedNanos;

        /** For lack of memory. It stays, so that its gateway is told why. */
        boolean ended;

        Export(ExportAsk hold) {
            this.hold = hold;
        }

        boolean awaits(int shard) {
            return !ended && hold.getShardsList().contains(shard) && !images.containsKey(shard);
        }
    }

    Reads(Env env, ShardCopies copies) {
        this.env = env;
        this.copies = copies;
        follows = new FollowServer(env, copies);
    }

    void onLookup(Address from, Lookup lookup) {
        if (!answer(from, lookup) && lookups.size() < MOST_WAITING_LOOKUPS) {
            lookups.add(new WaitingLookup(from, lookup, env.nanos()));
        }
    }

    /** Answers the lookups whose copies have caught up. */
    void flush() {
        lookups.removeIf(waiting -> answer(waiting.from(), waiting.lookup()));
        follows.flush();
    }

    void tick() {
        long nowNanos = env.nanos();
        lookups.removeIf(waiting -> nowNanos - waiting.nanos() > LOOKUP_WAIT_NANOS);
        for (Export export : List.copyOf(exports.values())) {
            if (nowNanos - export.askedNanos > EXPORT_ABANDONED_NANOS) {
                release(export.hold.getToken());
            } else if (isTooDear(export)) {
                export.ended = true;
                export.images.values().forEach(TableImage::close);
                export.images.clear();
                export.fences = null;
            }
        }
    }

    /** A quiet cluster's export costs next to nothing, and goes on however full the heap is. */
    private boolean isTooDear(Export export) {
        return env.room().isShort()
                && export.images.values().stream()
                                .mapToLong(TableImage::keptBytes)
                                .sum()
                        > env.room().limitBytes() / ROOM_PER_CHEAP_EXPORT;
    }

    /** The copy's table will not change before this step, so it serves each export that waits for a snapshot until then. */
    void beforeStep(ShardCopy copy, Step next) {
        if (exports.isEmpty()) {
            return;
        }
        for (Export export : exports.values()) {
            long wanted = export.hold.getSnapshot();
            // An export from a time in which the cluster did not serve would lack the marks that the step prolongs.
            boolean isDown = next.getDownMicros() > 0 && wanted > copy.snapshot;
            if (copy.table.snapshot() <= wanted
                    && wanted < next.getSnapshot()
                    && (!isDown || export.hold.getTakesEarlier())
                    && export.awaits(copy.shard)) {
                if (isDown) {
                    export.earlier = copy.snapshot;
                }
                export.images.put(copy.shard, copy.table.image());
                if (copy.shard == 0) {
                    export.fences = copy.table.fences.definitions();
                }
            }
        }
    }

    void onExportAsk(Address from, ExportAsk ask) {
        var result = ExportResult.newBuilder().setToken(ask.getToken()).setNumber(ask.getNumber());
        switch (ask.getAction()) {
            case HOLD -> hold(ask, result);
            case FETCH -> fetch(ask, result);
            default -> {
                release(ask.getToken());
                return;
            }
        }
        Export export = exports.get(ask.getToken());
        if (export != null && export.ended) {
            result.setFailure("it is short of memory for the objects that have changed since the export began");
        }
        Mail.send(env, from, LedgerMessage.newBuilder().setExportResult(result));
    }

    private void release(long token) {
        Export export = exports.remove(token);
        if (export != null) {
            export.images.values().forEach(TableImage::close);
        }
    }

    private boolean answer(Address to, Lookup lookup) {
        byte[] id = lookup.getId().toByteArray();
        ShardCopy copy = copies.get(IdBytes.shard(id));
        if (copy == null || copy.snapshot < lookup.getFloor()) {
            return false;
        }
        var reply = GetReply.newBuilder().setSnapshot(copy.snapshot);
        copy.table.present(id, copy.snapshot).ifPresent(reply::setObject);
        copy.table.expired(id, copy.snapshot).ifPresent(reply::setExpired);
        var result = LookupResult.newBuilder().setToken(lookup.getToken()).setReply(reply);
        Mail.send(env, to, LedgerMessage.newBuilder().setLookupResult(result));
        return true;
    }

    private void hold(ExportAsk ask, ExportResult.Builder result) {
        if (!exports.containsKey(ask.getToken()) && !hasRoomFor(ask)) {
            result.setFailure(Exports.BUSY + exports.size() + " exports");
            return;
        }
        Export export = exports.computeIfAbsent(ask.getToken(), token -> new Export(ask));
        export.askedNanos = env.nanos();
        result.addAllHeld(export.images.keySet()).setEarlier(export.earlier);
        for (int shard : ask.getShardsList()) {
            ShardCopy copy = copies.get(shard);
            if (export.awaits(shard) && (copy == null || copy.table.snapshot() > ask.getSnapshot())) {
                result.setFailure("it does not have shard " + shard + " at the export's snapshot");
            }
        }
    }

    private boolean hasRoomFor(ExportAsk ask) {
        boolean spaceHasOne = exports.values().stream()
                .anyMatch(each -> each.hold.hasSpace() == ask.hasSpace() && each.hold.getSpace() == ask.getSpace());
        return exports.size() < (spaceHasOne ? USUAL_EXPORTS : MOST_EXPORTS);
    }

    private void fetch(ExportAsk ask, ExportResult.Builder result) {
        Export export = exports.get(ask.getToken());
        TableImage image = export == null || ask.getShardsCount() != 1 ? null : export.images.get(ask.getShards(0));
        if (export == null || image == null || ask.getSlot() < 0) {
            result.setFailure("it no longer holds the export's snapshot");
            return;
        }
        var slice = ExportSlice.newBuilder()
                .setShard(ask.getShards(0))
                .setSlot(ask.getSlot())
                .setStage(ask.getStage());
        long snapshot = ask.getSnapshot();
        IntPredicate wanted = space -> !ask.hasSpace() || space == ask.getSpace();
        if (ask.getStage() == Stage.FENCES) {
            takeFences(slice, Objects.requireNonNull(export.fences), snapshot, wanted);
        } else if (ask.getStage() == Stage.KEYS) {
            takeObjects(slice, image.keyRuns(), slot -> image.keys(slot, snapshot), wanted);
        } else {
            if (ask.getSlot() == 0) {
                slice.addAllAncestors(image.ancestors())
                        .addAllFormer(image.formerClusters())
                        .setUnnotedUntil(image.unnotedUntil())
                        .addAllUnnotedSpaces(image.unnotedSpaces());
            }
            takeObjects(
                    slice,
                    image.slots(),
                    slot -> wanted.test(image.space(slot))
                            ? image
                                    .exported(slot, snapshot)
                                    .map(stored -> new Exported(image.space(slot), stored))
                                    .stream()
                                    .toList()
                            : List.of(),
                    wanted);
        }
        result.setSlice(slice);
    }

    private static void takeFences(ExportSlice.Builder slice, CatalogImage fences, long snapshot, IntPredicate wanted) {
        var puts = FenceList.newBuilder();
        var deletions = FenceOps.newBuilder();
        for (CommonRow row :
                take(slice, fences.slots(), slot -> fences.rows(slot, snapshot), CommonRow::getSerializedSize)) {
            if (row.hasPut() && wanted.test(SpacePrefix.spaceOf(row.getPut().getName()))) {
                puts.addFences(row.getPut());
            } else if (row.hasDelete()
                    && wanted.test(SpacePrefix.spaceOf(row.getDelete().getName()))) {
                deletions.addOpsBuilder().setDelete(row.getDelete());
            } else if (row.hasGraves() && wanted.test(row.getGraves().getSpace())) {
                slice.addGraves(row.getGraves());
            }
        }
        slice.setFences(puts.build().toByteString())
                .setDeletedFences(deletions.build().toByteString());
    }

    private static void takeObjects(
            ExportSlice.Builder slice, int end, IntFunction<List<Exported>> inSlot, IntPredicate wanted) {
        take(slice, end, inSlot, each -> each.stored().getSerializedSize()).stream()
                .filter(each -> wanted.test(each.space()))
                .forEach(each -> slice.addObjects(each.stored()).addSpaces(each.space()));
    }

    /** Returns what fills the slice, and notes in it where the next begins. */
    private static <T> List<T> take(
            ExportSlice.Builder slice, int end, IntFunction<List<T>> inSlot, ToIntFunction<T> size) {
        List<T> taken = new ArrayList<>();
        int slot = slice.getSlot();
        for (int bytes = 0; slot < end && taken.size() < SLICE_OBJECTS && bytes < Mail.ENOUGH_BYTES; slot++) {
            List<T> found = inSlot.apply(slot);
            taken.addAll(found);
            // An empty slot counts a little too, so that a long run of them does not hold up the ledger.
            bytes += EMPTY_SLOT_BYTES + found.stream().mapToInt(size).sum();
        }
        slice.setNextSlot(slot < end ? slot : 0);
        return taken;
    }
}
