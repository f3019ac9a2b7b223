package io.starling.cluster.queries.plans;

import io.starling.api.v1.Query;
import io.starling.cluster.cuts.Snapshots;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The plan that feeds a mirror: an ordinary area over its district. It keeps what its reader gets as steps, since a callback
 * may not call the plans.
 */
final class MirrorSource extends Plan {
    /** A step takes this much beside its change. */
    private static final int STEP_BYTES = 48;

    /** A change or a piece. Without one, it says that those before it make the result exact at the snapshot. */
    @SuppressWarnings("ArrayRecordComponent") // Steps are never compared.
    record Step(long snapshot, byte @Nullable [] change) {
        long bytes() {
            return STEP_BYTES + (change == null ? 0L : change.length);
        }
    }

    private final PartSnapshots snapshots;
    private final ArrayDeque<Step> steps = new ArrayDeque<>();
    private long queuedBytes;
    private long exactThrough;
    private long firstBytes;
    private long spentBytes;

    MirrorSource(Audience audience, int number, Query area, PartSnapshots snapshots, long floor) {
        super(audience, number, new Request(new Search(area, true), 0, 0), false);
        this.snapshots = snapshots;
        this.floor = floor;
        urgent = true;
        salt = number;
    }

    /** The newest snapshot at which its steps make the result exact, or 0. */
    long exactThrough() {
        return exactThrough;
    }

    long queuedBytes() {
        return queuedBytes;
    }

    /** The length of its first result so far. */
    long firstBytes() {
        return firstBytes;
    }

    /** The length of its changes since the last call. Its first result is not counted, since a mirror's price pays for that. */
    long takeSpentBytes() {
        long bytes = spentBytes;
        spentBytes = 0;
        return bytes;
    }

    boolean hasSteps() {
        return !steps.isEmpty();
    }

    /** The next step that is worth taking, or null. Like a late host, it skips all snapshots but the last and anchors. */
    @Nullable
    Step nextStep() {
        for (Step step = steps.poll(); step != null; step = steps.poll()) {
            queuedBytes -= step.bytes();
            long behindMicros = exactThrough - step.snapshot;
            if (step.change != null || behindMicros == 0 || Snapshots.isAnchor(step.snapshot, behindMicros / 2)) {
                return step;
            }
        }
        return null;
    }

    void dropSteps() {
        steps.clear();
        queuedBytes = 0;
    }

    void onChange(long snapshot, byte[] change, int offset, int length) {
        noteExactBefore(snapshot);
        firstBytes += exactThrough == 0 ? length : 0;
        spentBytes += exactThrough == 0 ? 0 : length;
        if (length > 0) {
            add(new Step(snapshot, Arrays.copyOfRange(change, offset, offset + length)));
        }
    }

    /** It has had all changes before the snapshot that its hosts have in common. */
    void noteExactBefore(long limit) {
        while (isLive()) {
            long next = snapshots.commonFrom(this, exactThrough + 1);
            if (next == 0 || next >= limit) {
                return;
            }
            noteExact(next);
        }
    }

    /** All its guests wait for it. */
    @Override
    protected boolean isAwaited() {
        return true;
    }

    @Override
    protected String name() {
        return "(the gateway's mirror of a scarce tag)";
    }

    @Override
    protected void onCatchingUp(long snapshot, byte[] change, int offset, int length, boolean more) {
        onChange(snapshot, change, offset, length);
    }

    @Override
    protected void onLive(long snapshot) {
        noteExact(snapshot);
    }

    @Override
    protected void onInterrupted(long exact) {
        noteExact(exact);
    }

    @Override
    protected void onResting(String reason) {}

    /** One that starts over on late hosts is whole at a snapshot that its guests have passed. */
    private void noteExact(long snapshot) {
        if (snapshot > exactThrough) {
            exactThrough = snapshot;
            add(new Step(snapshot, null));
        }
    }

    private void add(Step step) {
        steps.add(step);
        queuedBytes += step.bytes();
    }
}
