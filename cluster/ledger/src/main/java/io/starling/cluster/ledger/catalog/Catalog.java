package io.starling.cluster.ledger.catalog;

import com.google.common.collect.Collections2;
import com.google.common.collect.Streams;
import com.google.common.primitives.UnsignedLongs;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceRestore;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.RestoredFence.Choice;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.CatalogHead;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.ForwarderCursor;
import io.starling.cluster.wire.SpaceGraves;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.StoredEdition;
import io.starling.cluster.wire.StoredGraves;
import io.starling.model.FenceRules;
import io.starling.model.Limits;
import io.starling.model.SpacePrefix;
import io.starling.model.SpaceRules;
import io.starling.model.geo.Place;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's spaces, fences and forwarders, which the common rows of batches change. The highest version wins, so a repeat or a late
 * copy changes nothing. The outcome of a row follows from the log alone.
 *
 * <p>It has no step of its own. The first table that comes to a step with common rows applies them here, and each table
 * knows the last such step that it has passed. So a catalog that does not change needs no checkpoint and no repair.
 */
public final class Catalog {
    private static final String DELETED_SPACE = "The space has been deleted.";
    private static final String FORGOTTEN =
            "The cluster has forgotten some deletions of fences for lack of room, so this put might undo one. ";

    /** The fences may weigh as much as so many tables may. */
    private static final int TABLES_OF_WEIGHT = Shards.COUNT / 2;

    /** From level 6 on, other spaces' fences have so many tables' room that one space cannot take. */
    private static final int SPARE_TABLES = TABLES_OF_WEIGHT / 4;

    public final Editions editions;
    public final Spaces spaces = new Spaces();

    private final NavigableMap<String, Edition> fences = new TreeMap<>(Catalog::byUtf8);
    private final Deletions deletions;
    private final Map<String, ForwarderCursor> forwarders = new TreeMap<>();
    private final Map<Integer, Long> weightBySpace = new TreeMap<>();
    private final Overlaps overlaps = new Overlaps();
    private long step;
    private long snapshot;

    /** A save from before this snapshot may be older than a retirement that is no longer known. */
    private long forwardersForgotten;

    private int level;
    /** Of the fences. */
    private long weight;

    public Catalog() {
        editions = new Editions(0);
        deletions = new Deletions(editions);
    }

    /**
     * Takes the editions in any order, with repeats and with some that are no longer needed.
     *
     * @throws Malformed if one is missing
     */
    public Catalog(CatalogHead head, Iterable<StoredEdition> stored) {
        editions = new Editions(head.getFloor());
        deletions = new Deletions(editions);
        var bySerial = new TreeMap<Long, StoredEdition>();
        stored.forEach(edition -> bySerial.putIfAbsent(edition.getSerial(), edition));
        bySerial.headMap(head.getEditions(), true).values().forEach(edition -> add(new Edition(edition)));
        Malformed.unless(editions.count() == head.getEditions(), "the last editions of fences are missing");
        reach(head);
    }

    /** The last that had common rows, or 0. */
    public long step() {
        return step;
    }

    public int fenceCount() {
        return fences.size();
    }

    /** The fence of this name once so many editions had been made, unless there was none. */
    public @Nullable Edition named(String name, long count) {
        return Stream.concat(
                        Stream.ofNullable(fences.getOrDefault(name, deletions.get(name))),
                        deletions.lapsed(name).stream())
                .flatMap(last -> Stream.ofNullable(editions.of(last.fence, count)))
                .filter(edition -> edition.shape != null)
                .findAny()
                .orElse(null);
    }

    /** Of the editions that no longer count, and are kept only until every table has met them and been saved. */
    public long outdatedWeight() {
        return editions.weight() - weight - deletions.weight();
    }

    /** Forgets what had ceased to count after so many editions, unless searches need it. */
    public void raiseFloor(long count) {
        editions.raiseFloor(count);
        deletions.free();
    }

    /** One space's, by name. Takes a name without its prefix. */
    public Collection<Edition> fencesAfter(int space, String name) {
        NavigableMap<String, Edition> later = fences.tailMap(SpacePrefix.before(space, name), false);
        return (space == SpacePrefix.DEFAULT ? later : later.headMap(SpacePrefix.beyond(space))).values();
    }

    /** The first so many of those whose shape holds the {@link Place}. */
    public FencesAt fencesAt(int space, String name, long place, int most) {
        return new FencesAt(editions, space, SpacePrefix.before(space, name), place, most);
    }

    public Collection<ForwarderCursor> forwarders() {
        return forwarders.values();
    }

    public CatalogHead head() {
        return deletions
                .addTo(CatalogHead.newBuilder())
                .setFormat(DiskFormat.CURRENT)
                .setStep(step)
                .setSnapshot(snapshot)
                .setEditions(editions.count())
                .setFloor(editions.floor())
                .addAllForwarders(forwarders.values())
                .setForwardersForgotten(forwardersForgotten)
                .setSpaces(spaces.stored())
                .build();
    }

    /** Takes on all that the other catalog has beyond it. Returns false if that one has already forgotten some of it. */
    public boolean catchUpWith(Catalog other) {
        if (other.step <= step || other.editions.floor() > editions.count()) {
            return other.step <= step;
        }
        while (editions.count() < other.editions.count()) {
            add(new Edition(other.editions.numbered(editions.count() + 1).stored()));
        }
        reach(other.head());
        return true;
    }

    private void reach(CatalogHead head) {
        step = head.getStep();
        snapshot = head.getSnapshot();
        spaces.reach(head.getSpaces());
        forwardersForgotten = head.getForwardersForgotten();
        forwarders.clear();
        head.getForwardersList().forEach(cursor -> forwarders.put(cursor.getName(), cursor));
        deletions.reach(head);
    }

    /** Comes before the rows of each step that has any, or in which {@link Spaces#sweepsAt}. */
    public void begin(Step next) {
        step = next.getNumber();
        snapshot = next.getSnapshot();
        level = next.getLevel();
        deletions.lapse(snapshot);
        deleteSomeOfDeletedSpaces();
    }

    /** Takes the {@link GrowthLimit} of the row's batch. */
    public FenceResult apply(CommonRow row, int limit) {
        return spaces.history.guard(row, snapshot, () -> effect(row, limit));
    }

    private FenceResult effect(CommonRow row, int limit) {
        return switch (row.getOfCase()) {
            case PUT, DELETE -> edit(row, limit).build();
            case GRAVES ->
                restore(row.getGraves(), row.getRestore().getBackup(), limit).build();
            case FORWARDER -> move(row.getForwarder(), row.getForwarderSeen()).build();
            case PUT_SPACE -> put(row.getPutSpace()).build();
            case DELETE_SPACE -> deleteSpace(row.getDeleteSpace()).build();
            case OF_NOT_SET -> invalid("The cluster cannot read this write.").build();
        };
    }

    private FenceResult.Builder put(Space space) {
        return spaces.put(space, snapshot)
                ? outcome(Outcome.APPLIED, snapshot)
                : invalid("A cluster has at most " + SpaceRules.SPACES + " spaces. Delete some first.");
    }

    /** Its fences and forwarders go with it. The outcome is DUPLICATE if there is no such space. */
    private FenceResult.Builder deleteSpace(DeleteSpaceRequest request) {
        OptionalInt deleted = spaces.delete(request, step, snapshot);
        deleted.ifPresent(space -> {
            forwarders.keySet().removeIf(forwarder -> SpacePrefix.spaceOf(forwarder) == space);
            if (level < Level.SIX) {
                deleteSomeOfDeletedSpaces();
            }
        });
        return outcome(deleted.isPresent() ? Outcome.APPLIED : Outcome.DUPLICATE, spaces.version());
    }

    private StoredEdition.Builder nextStored(@Nullable Edition known) {
        long next = editions.count() + 1;
        return StoredEdition.newBuilder()
                .setSerial(next)
                .setFence(known == null ? next : known.fence)
                .setStep(step)
                .setSnapshot(snapshot);
    }

    private Edition nextEdition(@Nullable Edition known, CommonRow row) {
        var edition = nextStored(known).setRow(bare(row));
        if (row.hasRestore()) {
            edition.setSource(row.getRestore().getBackup()).setPrecedesObjects(level >= Level.EIGHT && row.hasPut());
            if (edition.getPrecedesObjects() && known != null) {
                edition.setLengthenedBy(
                        Edition.leaveAfterMicrosOf(row.getPut()) > known.leaveAfterMicros
                                ? edition.getSource().getSnapshot()
                                : known.lengthenedBy);
            }
        }
        return new Edition(edition.build());
    }

    private static CommonRow bare(CommonRow row) {
        return row.toBuilder().clearRestore().clearPutSeen().build();
    }

    /** The outcome of a put or delete that is not the newest of its name, or may not be. */
    private FenceResult.@Nullable Builder turnAway(CommonRow row) {
        Edition live = fences.get(Edition.nameOf(row));
        List<Edition> deleted = live == null ? deletions.counting(Edition.nameOf(row)) : List.of();
        return deleted.isEmpty()
                ? turnAway(live, row)
                : deleted.stream()
                        .flatMap(each -> Stream.ofNullable(turnAway(each, row)))
                        .findFirst()
                        .orElse(null);
    }

    private FenceResult.@Nullable Builder turnAway(@Nullable Edition known, CommonRow row) {
        FenceRestore restore = row.getRestore();
        if (known == null) {
            long since = Math.max(
                    restore.getBackup().getSnapshot(), restore.getTarget().getMade());
            boolean outdated = restore.getOutdated() || (row.hasRestore() && since < deletions.forgotten());
            return restore.getLacking()
                    ? outcome(Outcome.DUPLICATE, snapshot)
                    : row.hasPut() && outdated && !restore.getRevive() ? outcome(Outcome.CONFLICT, snapshot) : null;
        } else if (Edition.versionOf(row) == known.version
                && known.stored().getRow().equals(bare(row))) {
            return outcome(Outcome.DUPLICATE, known.snapshot);
        }
        Choice byVersion = Long.compareUnsigned(Edition.versionOf(row), known.version) > 0 ? Choice.TAKE : Choice.KEEP;
        return switch (row.hasRestore() ? RestoredFence.choose(known, row) : byVersion) {
            case TAKE -> null;
            case KEEP -> outcome(Outcome.SUPERSEDED, snapshot).setVersion(known.version);
            case DISPUTED -> outcome(Outcome.CONFLICT, snapshot);
        };
    }

    private FenceResult.Builder edit(CommonRow row, int limit) {
        String name = Edition.nameOf(row);
        if (spaces.isDeletedBy(SpacePrefix.spaceOf(name), step)) {
            return invalid(DELETED_SPACE);
        }
        if (level >= Level.SIX) {
            makeRoom(limit);
        }
        Edition known = fences.getOrDefault(name, deletions.get(name));
        FenceResult.Builder turnedAway = turnAway(row);
        if (turnedAway != null) {
            return turnedAway;
        } else if (row.hasPutSeen() && row.getPutSeen() < deletions.forgotten()) {
            return row.getPutSeen() == 0
                    ? invalid(FORGOTTEN + "Send it with Starling-Sent, or with a recent snapshot as `seen`.")
                    : outcome(Outcome.REFUSED, 0)
                            .setRetryAfterMs(1)
                            .setError(FORGOTTEN + "Send it again, with a new stamp or `seen`.");
        }
        int own = spaces.fences().getOrDefault(SpacePrefix.spaceOf(name), 0);
        if (row.hasPut() && !hasRoom(own, fences.size(), FenceRules.FENCES) && !fences.containsKey(name)) {
            return invalid(limitInWords(FenceRules.FENCES, "fences") + " Delete some first.");
        }
        Edition edition = nextEdition(known, row);
        if (level >= Level.SIX && !overlaps.allow(known, edition)) {
            return invalid(Overlaps.REFUSAL);
        }
        long added = edition.weight() - (known == null ? 0 : known.weight());
        // The edition that a put replaces keeps its memory until the next checkpoints.
        return addIfItFits(edition, added, added > 0 || (level >= Level.SIX && row.hasPut()), limit);
    }

    /** A backup's graves keep their age, and end no fence. */
    private FenceResult.Builder restore(SpaceGraves graves, BackupId backup, int limit) {
        if (spaces.isDeletedBy(graves.getSpace(), step)) {
            return invalid(DELETED_SPACE);
        }
        makeRoom(limit);
        var plot = new Graves.Plot(graves.getSpace(), backup, graves.getGraves().getPairs());
        StoredGraves lot = Graves.of(
                List.of(plot), UnsignedLongs.min(snapshot, graves.getGraves().getSnapshot()));
        if (deletions.has(plot)) {
            return outcome(Outcome.DUPLICATE, snapshot);
        } else if (deletions.lacksRoomFor(lot, GrowthLimit.ceilingBytes(limit), snapshot)) {
            deletions.noteForgotten(lot);
            return outcome(Outcome.SUPERSEDED, snapshot);
        }
        var edition = new Edition(nextStored(null).setGraves(lot).build());
        return addIfItFits(edition, edition.weight(), true, limit);
    }

    private FenceResult.Builder addIfItFits(Edition edition, long added, boolean grows, int limit) {
        if ((grows && !GrowthLimit.allowsNewIds(limit))
                || (added > 0 && ceilingFor(edition.space, added) > GrowthLimit.ceilingBytes(limit))) {
            return outcome(Outcome.REFUSED, 0)
                    .setError(
                            "The cluster has no memory for this fence. Delete some fences, or give its nodes more memory.");
        }
        add(edition);
        return outcome(Outcome.APPLIED, snapshot);
    }

    private FenceResult.Builder move(ForwarderCursor cursor, long seen) {
        if (spaces.isDeletedBy(SpacePrefix.spaceOf(cursor.getName()), step)) {
            return invalid(DELETED_SPACE);
        }
        if (seen != 0 && seen < forwardersForgotten) {
            return outcome(Outcome.REFUSED, 0)
                    .setError("The cluster has forgotten its retired forwarders since this call began. Call again.");
        }
        ForwarderCursor known = forwarders.get(cursor.getName());
        int space = SpacePrefix.spaceOf(cursor.getName());
        if (known == null && !hasRoomBeside(forwarders.values(), space)) {
            if (!hasRoomBeside(Collections2.filter(forwarders.values(), each -> !each.getRetired()), space)) {
                return invalid(
                        limitInWords(FenceRules.FORWARDERS, "forwarders") + " Retire one that is no longer used.");
            }
            forwarders.values().removeIf(ForwarderCursor::getRetired);
            forwardersForgotten = level >= Level.SIX ? snapshot : 0;
        }
        Comparator<ForwarderCursor> order = Comparator.comparingLong(ForwarderCursor::getVersion)
                .thenComparing(ForwarderCursor::getRetired)
                .thenComparingLong(ForwarderCursor::getSnapshot)
                .thenComparingInt(ForwarderCursor::getShard)
                .thenComparingInt(ForwarderCursor::getOrdinal);
        if (known != null && order.compare(cursor, known) <= 0) {
            return outcome(known.equals(cursor) ? Outcome.DUPLICATE : Outcome.SUPERSEDED, snapshot)
                    .setVersion(known.getVersion());
        }
        forwarders.put(cursor.getName(), cursor);
        return outcome(Outcome.APPLIED, snapshot);
    }

    /** The ceiling that the fences need if this space's grow by so much. */
    private long ceilingFor(int space, long added) {
        long all = weight + deletions.weight() + added;
        long own = all - weight + weightBySpace.getOrDefault(space, 0L);
        return level >= Level.SIX
                ? Math.max(own / TABLES_OF_WEIGHT, all / (TABLES_OF_WEIGHT + SPARE_TABLES))
                : all / TABLES_OF_WEIGHT;
    }

    private boolean hasRoomBeside(Collection<ForwarderCursor> cursors, int space) {
        long own = cursors.stream()
                .filter(each -> SpacePrefix.spaceOf(each.getName()) == space)
                .count();
        return hasRoom(own, cursors.size(), FenceRules.FORWARDERS);
    }

    /** Whether a space may have one more of something. Before level 6 all spaces had one share together. */
    private boolean hasRoom(long own, long all, int share) {
        return level >= Level.SIX ? own < share && all < (long) Limits.SPACE_SHARES * share : all < share;
    }

    private String limitInWords(int share, String what) {
        return level >= Level.SIX
                ? "A space has at most " + share + " " + what + ", and a cluster " + Limits.SPACE_SHARES * share + "."
                : "A cluster has at most " + share + " " + what + ".";
    }

    private void add(Edition edition) {
        Edition live = fences.remove(edition.name);
        Edition known = live != null ? live : deletions.giveWayTo(edition);
        if (edition.shape == null) {
            deletions.add(edition);
        } else {
            fences.put(edition.name, edition);
        }
        long added = (edition.shape == null ? 0 : edition.weight()) - (live == null ? 0 : live.weight());
        weight += added;
        weightBySpace.merge(edition.space, added, Long::sum);
        weightBySpace.remove(edition.space, 0L);
        spaces.countFences(edition.space, (edition.shape == null ? 0 : 1) - (live == null ? 0 : 1));
        overlaps.replace(known, edition);
        editions.add(edition);
    }

    private void makeRoom(int limit) {
        List<Edition> oldest = deletions.makeRoom(GrowthLimit.ceilingBytes(limit), snapshot);
        if (!oldest.isEmpty()) {
            add(new Edition(nextStored(null).setGraves(Graves.of(oldest)).build()));
        }
    }

    private void deleteSomeOfDeletedSpaces() {
        List<Edition> some = spaces.fences().keySet().stream()
                .filter(space -> spaces.isDeletedBy(space, step))
                .flatMap(space -> Streams.stream(fencesAfter(space, "").iterator()))
                .limit(level >= Level.SIX ? Spaces.FENCES_PER_STEP : Long.MAX_VALUE)
                .toList();
        for (Edition fence : some) {
            var delete = FenceDelete.newBuilder().setName(fence.name).setVersion(fence.version);
            add(nextEdition(fence, CommonRow.newBuilder().setDelete(delete).build()));
        }
    }

    /** UTF-8 puts the surrogates after all other characters. */
    static int byUtf8(String one, String other) {
        for (int i = 0; i < Math.min(one.length(), other.length()); i++) {
            if (one.charAt(i) != other.charAt(i)) {
                return Integer.compare(one.codePointAt(i), other.codePointAt(i));
            }
        }
        return one.length() - other.length();
    }

    private static FenceResult.Builder invalid(String error) {
        return outcome(Outcome.INVALID, 0).setError(error);
    }

    private static FenceResult.Builder outcome(Outcome outcome, long snapshot) {
        return FenceResult.newBuilder().setOutcome(outcome).setSnapshot(snapshot);
    }
}
