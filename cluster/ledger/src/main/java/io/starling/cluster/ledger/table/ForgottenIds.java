package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.wire.ImageForgotten;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A run of ids that a table has forgotten: a Bloom filter of them, and how late and how new the last of each space was. All
 * of its arithmetic is part of the disk format.
 *
 * <p>From level 6 on it also has each id's own version. In a backlog every report is older than the moment at which the
 * removal before it applied, so only that tells a return from a late report.
 */
final class ForgottenIds {
    /** With 32 bits for each, a full filter mistakes about one other id in five million for its own. */
    static final int CAPACITY = 4096;

    static final int FILTER_BYTES = 4 * CAPACITY;

    /** For ids that were forgotten below level 6. */
    static final int ANY_SPACE = -1;

    private static final int BITS = FILTER_BYTES * Byte.SIZE;
    private static final int PROBES = 22;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** Empty if the run stands for any id. */
    private final byte[] filter;

    private final ForgottenVersions versions;
    private int count;
    private final Map<Integer, Bounds> bySpace = new TreeMap<>();

    private record Bounds(long reportedBy, long goneBy, Version newest) {
        static final Bounds NONE = new Bounds(Long.MIN_VALUE, Long.MIN_VALUE, Version.NONE);

        static Bounds of(ImageForgotten saved) {
            return new Bounds(saved.getReportedBy(), saved.getGoneBy(), Version.of(saved.getNewest()));
        }

        Bounds max(Bounds other) {
            return new Bounds(
                    Math.max(reportedBy, other.reportedBy), Math.max(goneBy, other.goneBy), newest.max(other.newest));
        }

        boolean reach(Horizon.Of what, long micros, Version version) {
            return micros <= (what == Horizon.Of.REPORT ? reportedBy : goneBy) && !version.isAfter(newest);
        }

        ImageForgotten.Builder save() {
            return ImageForgotten.newBuilder()
                    .setReportedBy(reportedBy)
                    .setGoneBy(goneBy)
                    .setNewest(newest.stored());
        }
    }

    private ForgottenIds(byte[] filter, List<ByteString> savedVersions) {
        this.filter = filter;
        versions = new ForgottenVersions(savedVersions);
    }

    static ForgottenIds named() {
        return new ForgottenIds(new byte[FILTER_BYTES], List.of());
    }

    static ForgottenIds nameless() {
        return new ForgottenIds(new byte[0], List.of());
    }

    boolean isFull() {
        return count >= CAPACITY;
    }

    void add(long idHash, int space, long reported, long gone, Version version) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(idHash, probe);
            filter[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
        }
        count++;
        if (space != ANY_SPACE) {
            versions.add(idHash, version);
        }
        bySpace.merge(space, new Bounds(reported, gone, version), Bounds::max);
    }

    /** For a nameless run. */
    void absorb(ForgottenIds other) {
        other.bySpace.forEach((space, bounds) -> bySpace.merge(space, bounds, Bounds::max));
    }

    long goneBy() {
        return bySpace.values().stream().reduce(Bounds.NONE, Bounds::max).goneBy;
    }

    long goneBelowSixBy() {
        return bounds(ANY_SPACE).goneBy;
    }

    /** Whether the id may be among these, and may have outlasted this time and this version. */
    boolean mayOutlast(long idHash, int space, Horizon.Of what, long micros, Version version) {
        boolean unversionedMay = bounds(ANY_SPACE).reach(what, micros, version);
        if (!unversionedMay && !bounds(space).reach(what, micros, version)) {
            return false;
        }
        for (int probe = 0; probe < PROBES && filter.length > 0; probe++) {
            int bit = bit(idHash, probe);
            if ((filter[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return unversionedMay || filter.length == 0 || !version.isAfter(versions.of(idHash));
    }

    long bytes() {
        return filter.length + versions.bytes();
    }

    private Bounds bounds(int space) {
        return bySpace.getOrDefault(space, Bounds.NONE);
    }

    ImageForgotten save() {
        ImageForgotten.Builder saved = bounds(ANY_SPACE).save();
        bySpace.forEach((space, bounds) -> {
            if (space != ANY_SPACE) {
                saved.addSpaces(bounds.save().setSpace(space));
            }
        });
        return saved.setFilter(isFull() ? UnsafeByteOperations.unsafeWrap(filter) : ByteString.copyFrom(filter))
                .setCount(count)
                .addAllVersions(versions.save())
                .build();
    }

    static ForgottenIds load(ImageForgotten saved, boolean named) {
        Malformed.unless(
                saved.getFilter().size() == (named ? FILTER_BYTES : 0), "a filter of forgotten ids has a wrong size");
        var run = new ForgottenIds(saved.getFilter().toByteArray(), saved.getVersionsList());
        run.count = saved.getCount();
        run.bySpace.put(ANY_SPACE, Bounds.of(saved));
        saved.getSpacesList().forEach(each -> run.bySpace.put(each.getSpace(), Bounds.of(each)));
        return run;
    }

    /** Probes at even steps would make two ids with the same step share most of their bits. */
    private static int bit(long idHash, int probe) {
        return (int) HashCommon.murmurHash3(idHash + probe * GOLDEN_RATIO) & (BITS - 1);
    }
}
