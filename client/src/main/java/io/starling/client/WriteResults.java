package io.starling.client;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What became of a list of writes, by their positions in it. See {@link WriteResult} for the meanings. */
public final class WriteResults {
    private final Outcome[] outcomes;
    private final long[] snapshots;
    private final BitSet everUnknown = new BitSet(0);
    private @Nullable WriteDetail @Nullable [] details;

    WriteResults(int size) {
        outcomes = new Outcome[size];
        snapshots = new long[size];
    }

    public int size() {
        return outcomes.length;
    }

    public Outcome outcome(int index) {
        return outcomes[index];
    }

    public long snapshot(int index) {
        return snapshots[index];
    }

    /** Whether an attempt ended as unknown. A write that then ends as superseded may have been visible meanwhile. */
    public boolean wasUnknown(int index) {
        return everUnknown.get(index);
    }

    public WriteResult get(int index) {
        WriteDetail detail =
                Objects.requireNonNullElse(details == null ? null : details[index], WriteDetail.getDefaultInstance());
        return new WriteResult(
                outcomes[index],
                snapshots[index],
                detail.getEpoch(),
                detail.getSeq(),
                detail.getError(),
                detail.getExpires(),
                detail.getReason());
    }

    void markUnknown(int index) {
        everUnknown.set(index);
    }

    void set(int index, Outcome outcome, long snapshot, @Nullable WriteDetail detail) {
        outcomes[index] = outcome == Outcome.REFUSED && wasUnknown(index) ? Outcome.UNKNOWN : outcome;
        snapshots[index] = snapshot;
        if (detail != null) {
            if (details == null) {
                details = new WriteDetail[size()];
            }
            details[index] = detail;
        }
    }
}
