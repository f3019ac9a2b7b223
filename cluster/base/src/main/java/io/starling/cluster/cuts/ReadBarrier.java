package io.starling.cluster.cuts;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Report;

/**
 * Tells a gateway's actor from which snapshot on a read sees every write that was acknowledged before it arrived. A cut
 * echoes the time, on this node's clock, of a beat that the leader had before it proposed the cut.
 */
public final class ReadBarrier {
    private final Env env;
    private long floor;
    private long askedNanos;
    private boolean wanted;

    public ReadBarrier(Env env) {
        this.env = env;
    }

    public void onCut(Cut cut) {
        wanted = false;
        if (cut.getFloor() != 0) {
            floor = cut.getFloor();
            askedNanos = cut.getAskedNanos();
        }
    }

    /** Whether {@link #floor} is no older than any snapshot that was committed at that time. */
    public boolean hasPassed(long arrivedNanos) {
        return floor != 0 && askedNanos - arrivedNanos > 0;
    }

    /** The oldest snapshot from which a read that has passed may be answered. */
    public long floor() {
        return floor;
    }

    /** Asks for a cut soon, which an idle cluster would not make. Call it at every turn: it asks once after each cut. */
    public void want() {
        if (!wanted) {
            wanted = true;
            env.send(
                    new Address(env.self().node(), Address.WRITES),
                    Envelope.newBuilder()
                            .setReport(Report.newBuilder().setBarrier(true))
                            .build());
        }
    }
}
