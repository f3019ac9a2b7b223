package io.starling.api.flow;

import java.util.ArrayDeque;

/**
 * Paces a sender by a receiver that only now and then reports how far it has come. A {@link Window} would swing, since such
 * reports are old when they arrive. So this works out how fast the receiver goes, and where it should be by now. It holds
 * nothing back until the receiver has been late. All times are on the clock by which the receiver reports.
 */
public final class Pacer {
    private record Sent(long weight, long micros) {}

    private final long least;
    private final ArrayDeque<Sent> unreached = new ArrayDeque<>();
    private long unreachedWeight;
    private long reportedMicros;
    private long lagMicros;
    private double weightPerMicro;
    private boolean paces;
    private boolean wasLate;
    private boolean hasHeld;

    /** @param least what may always be on its way */
    public Pacer(long least) {
        this.least = least;
    }

    public boolean hasRoom(long nowMicros) {
        double dueWeight = weightPerMicro * (double) (nowMicros - reportedMicros + lagMicros);
        boolean room = !paces || (double) (unreachedWeight - least) < dueWeight;
        hasHeld |= !room;
        return room;
    }

    public void onSent(long weight, long nowMicros) {
        unreached.addLast(new Sent(weight, nowMicros));
        unreachedWeight += weight;
    }

    /**
     * At the second time, the receiver had done all that was sent up to the first.
     *
     * @param wantedLagMicros how far behind it is kept, so that it always has work
     */
    public void onReport(long reachedMicros, long madeMicros, long wantedLagMicros) {
        lagMicros = wantedLagMicros;
        if (madeMicros - reportedMicros < lagMicros / 2) {
            return; // It is too close to the last to show a speed.
        }
        long before = unreachedWeight;
        while (!unreached.isEmpty() && unreached.getFirst().micros <= reachedMicros) {
            unreachedWeight -= unreached.removeFirst().weight;
        }
        double speed = (double) (before - unreachedWeight) / (double) (madeMicros - reportedMicros);
        weightPerMicro = paces ? (weightPerMicro + speed) / 2 : speed;
        reportedMicros = madeMicros;
        boolean late = madeMicros - reachedMicros > (paces ? lagMicros / 2 : lagMicros);
        // One late report may be of a pause that is long over.
        paces = paces ? hasHeld || late : late && wasLate;
        wasLate = madeMicros - reachedMicros > lagMicros / 2;
        hasHeld = false;
    }
}
