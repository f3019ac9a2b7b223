package io.starling.cluster.ledger.catalog;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.Fence;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.StoredEdition;
import io.starling.cluster.wire.StoredGraves;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Effort;
import org.jspecify.annotations.Nullable;

/** What one accepted put or delete made of a fence. Editions are counted without gaps, and the count is each one's serial. */
public final class Edition {
    // With the encoded row's length, about the bytes that it takes. Refusals rest on them, so they are part of the
    // format.
    private static final int WEIGHT = 300;
    private static final int SHAPE_WEIGHT = 700;
    private static final int WEIGHT_PER_BYTE = 3;

    public final long serial;
    /** The same in all editions of a fence, and never used for another. */
    public final long fence;

    public final long snapshot;
    public final String name;
    public final int space;
    /** Null if the fence is deleted. */
    public final @Nullable Shape shape;

    public final @Nullable LabelFilter filter;
    public final String channel;
    public final long leaveAfterMicros;
    /** Or {@link ObjectState#NEVER}. */
    public final long dwellMicros;

    public final boolean cross;

    /** Whether a restore has put it, whose objects come after it. */
    public final boolean precedesObjects;

    /** The snapshot of the last backup that has made the fence wait longer, or 0. */
    public final long lengthenedBy;

    final long step;
    final long version;
    /** The backup that it is from. */
    final @Nullable BackupId source;

    /** Empty unless it stands for these, and is of no fence. They thus reach disks and peers like any edition. */
    final StoredGraves graves;

    private final byte[] row;
    final long[] outline;
    /** The serial of its successor. */
    long until = Long.MAX_VALUE;
    /** As long as the catalog keeps that. */
    @Nullable
    Edition previous;
    /** Its place in the catalog's list of all. */
    int index;

    Edition(StoredEdition stored) {
        serial = stored.getSerial();
        fence = stored.getFence();
        step = stored.getStep();
        snapshot = stored.getSnapshot();
        row = stored.getRow().toByteArray();
        source = stored.hasSource() ? stored.getSource() : null;
        precedesObjects = stored.getPrecedesObjects();
        lengthenedBy = stored.getLengthenedBy();
        graves = stored.getGraves();
        name = nameOf(stored.getRow());
        space = SpacePrefix.spaceOf(name);
        version = versionOf(stored.getRow());
        Fence put = stored.getRow().getPut();
        shape = stored.getRow().hasPut() ? Shape.of(put) : null;
        outline = shape == null ? Shape.noOutline() : shape.outline();
        filter = put.getFilter().getSerializedSize() == 0 ? null : new LabelFilter(put.getFilter());
        channel = put.getChannel().intern();
        leaveAfterMicros = leaveAfterMicrosOf(put);
        dwellMicros = put.hasDwellSeconds() ? Math.round(put.getDwellSeconds() * 1e6) : ObjectState.NEVER;
        cross = put.getCross();
    }

    static long leaveAfterMicrosOf(Fence put) {
        return Math.round(put.getLeaveAfterSeconds() * 1e6);
    }

    static String nameOf(CommonRow row) {
        return row.hasPut() ? row.getPut().getName() : row.getDelete().getName();
    }

    static long versionOf(CommonRow row) {
        return row.hasPut() ? row.getPut().getVersion() : row.getDelete().getVersion();
    }

    /** Whether it is the fence's edition once so many have been made. */
    public boolean holdsAt(long count) {
        return serial <= count && count < until;
    }

    /** Whether its restore may yet replace a report of this snapshot, which it has then never met. */
    public boolean mayOutdate(long reported) {
        return precedesObjects && source != null && reported <= source.getSnapshot();
    }

    public boolean isFromAnyOf(Lineage backups) {
        return source != null && backups.covers(source);
    }

    public boolean isFromABackupAfter(long snapshot) {
        return source != null && source.getSnapshot() > snapshot;
    }

    /** Whether a caller has put it over an earlier one, so that no backup knows of the visits that it begins. */
    public boolean isOwnChange() {
        return serial != fence && source == null;
    }

    /** Whether a backup's space has had this fence, as far as a visit that arrived at this snapshot shows. */
    public boolean isKnownToBackups(long arrived) {
        return source != null || (serial == fence && arrived < snapshot);
    }

    boolean isGraves() {
        return name.isEmpty();
    }

    /** Stands in for one that is no longer kept. */
    public static Edition withOnly(String name, String channel) {
        var former = StoredEdition.newBuilder();
        former.getRowBuilder()
                .getPutBuilder()
                .setName(name)
                .setChannel(channel)
                .getCircleBuilder()
                .setMeters(1);
        return new Edition(former.build());
    }

    public @Nullable Edition previous() {
        return previous;
    }

    public boolean contains(int lonE7, int latE7, Effort effort) {
        return outline.length > 1
                ? Shape.contains(outline, lonE7, latE7)
                : shape != null && shape.contains(lonE7, latE7, effort);
    }

    public long weight() {
        return WEIGHT
                + (shape == null ? 0 : SHAPE_WEIGHT)
                + (long) WEIGHT_PER_BYTE * row.length
                + Graves.weight(graves);
    }

    /** Any thread may call it. */
    public StoredEdition stored() {
        try {
            var stored = StoredEdition.newBuilder()
                    .setSerial(serial)
                    .setFence(fence)
                    .setStep(step)
                    .setSnapshot(snapshot)
                    .setPrecedesObjects(precedesObjects)
                    .setLengthenedBy(lengthenedBy)
                    .setRow(CommonRow.parseFrom(row));
            if (isGraves()) {
                stored.setGraves(graves);
            }
            return (source == null ? stored : stored.setSource(source)).build();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The fence " + name + " has been damaged in memory", e);
        }
    }
}
