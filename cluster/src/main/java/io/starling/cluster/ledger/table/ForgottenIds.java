package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.wire.ImageForgotten;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A run of ids that a table has forgotten: a Bloom filter of them, and how late and how new the last of them was. All
 * of its arithmetic is part of the disk format.
 */
final class ForgottenIds {
    /** With 32 bits for each, a full filter mistakes about one other id in five million for its own. */
    static final int CAPACITY = 4096;

    static final int FILTER_BYTES = 4 * CAPACITY;

    private static final int BITS = FILTER_BYTES * Byte.SIZE;
    private static final int PROBES = 22;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** Empty if the run stands for any id. */
    private final byte[] filter;

    private int count;
    private long reportedBy = Long.MIN_VALUE;
    private long goneBy = Long.MIN_VALUE;
    private Version newest = Version.NONE;

    private ForgottenIds(byte[] filter) {
        this.filter = filter;
    }

    static ForgottenIds named() {
        return new ForgottenIds(new byte[FILTER_BYTES]);
    }

    static ForgottenIds nameless() {
        return new ForgottenIds(new byte[0]);
    }

    boolean isFull() {
        return count >= CAPACITY;
    }

    void add(long idHash, long reported, long gone, Version version) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(idHash, probe);
            filter[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
        }
        count++;
        reportedBy = Math.max(reportedBy, reported);
        goneBy = Math.max(goneBy, gone);
        newest = newest.max(version);
    }

    /** For a nameless run. */
    void absorb(ForgottenIds other) {
        reportedBy = Math.max(reportedBy, other.reportedBy);
        goneBy = Math.max(goneBy, other.goneBy);
        newest = newest.max(other.newest);
    }

    /** Whether the id may be among these, and may have outlasted this time and this version. */
    boolean mayOutlast(long idHash, Horizon.Of what, long micros, Version version) {
        if (micros > (what == Horizon.Of.REPORT ? reportedBy : goneBy) || version.isAfter(newest)) {
            return false;
        }
        for (int probe = 0; probe < PROBES && filter.length > 0; probe++) {
            int bit = bit(idHash, probe);
            if ((filter[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    ImageForgotten save() {
        return ImageForgotten.newBuilder()
                .setFilter(isFull() ? UnsafeByteOperations.unsafeWrap(filter) : ByteString.copyFrom(filter))
                .setCount(count)
                .setReportedBy(reportedBy)
                .setGoneBy(goneBy)
                .setNewest(newest.stored())
                .build();
    }

    static ForgottenIds load(ImageForgotten saved, boolean named) {
        Malformed.unless(
                saved.getFilter().size() == (named ? FILTER_BYTES : 0), "a filter of forgotten ids has a wrong size");
        var run = new ForgottenIds(saved.getFilter().toByteArray());
        run.count = saved.getCount();
        run.reportedBy = saved.getReportedBy();
        run.goneBy = saved.getGoneBy();
        run.newest = Version.of(saved.getNewest());
        return run;
    }

    /** Probes at even steps would make two ids with the same step share most of their bits. */
    private static int bit(long idHash, int probe) {
        return (int) HashCommon.murmurHash3(idHash + probe * GOLDEN_RATIO) & (BITS - 1);
    }
}
