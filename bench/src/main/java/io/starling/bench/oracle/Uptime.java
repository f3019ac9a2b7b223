package io.starling.bench.oracle;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.verify.fences.Step.Expiry;

/** When the cluster cannot have been down, by the snapshots that applied writes. Any thread may call it. */
final class Uptime {
    /** A downtime is longer, and no write applies in it. */
    private static final long LEAST_DOWN_MICROS = 250_000;

    private final RangeSet<Long> afterWrites = TreeRangeSet.create();

    synchronized void onWritten(long snapshot) {
        afterWrites.add(Range.closed(snapshot, snapshot + LEAST_DOWN_MICROS));
    }

    /** Only downtime puts the leaves of an expiry off. */
    synchronized Expiry expiry(long applied, long expires) {
        boolean served = afterWrites.encloses(Range.closed(applied, expires + LEAST_DOWN_MICROS));
        return new Expiry(expires, expires, served ? expires : Long.MAX_VALUE);
    }
}
