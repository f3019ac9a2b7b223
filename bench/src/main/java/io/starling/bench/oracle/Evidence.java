package io.starling.bench.oracle;

import io.starling.bench.record.Acks;
import io.starling.bench.record.Census;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Marks;
import io.starling.bench.record.Sample;

/** Takes what a load sent and got back, from any thread: the oracle itself, or a file to be checked later. */
public interface Evidence {
    /** Comes before the reports are sent, with their fate unknown. */
    void sending(Acks unknown);

    /** Replaces what {@link #sending} said of the same slice and round. */
    void settled(Acks acks);

    /** Comes before the writes are sent, with their fate unknown. */
    void sending(Marks unknown);

    /** Replaces what {@link #sending} said under the same number. */
    void settled(Marks marks);

    /** Whether an answer at this snapshot can be checked. */
    boolean wants(long snapshot);

    /** The share of all snapshots that it wants. */
    default double wantedShare() {
        return 1;
    }

    void answered(Sample sample);

    void counted(Census census);

    /** Takes a fault that was plain without looking at the fleet. */
    void found(Finding finding);

    default void found(Finding.Kind kind, String detail) {
        found(Finding.newBuilder().setKind(kind).setDetail(detail).build());
    }
}
