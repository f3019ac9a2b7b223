package io.starling.bench.oracle;

import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Timetable;
import io.starling.bench.record.Acks;
import java.util.ArrayList;
import java.util.List;

/** The fates of the reports around a short range of snapshots, by slice and then by rising round. */
record History(Fleet fleet, List<List<Acks>> bySlice) {
    /**
     * A report that may be an object's newest.
     *
     * @param applied the snapshot that applied it, or {@link Fates#UNKNOWN} unless that is known exactly
     */
    record State(int round, long applied, boolean mayBePresent, boolean mayBeAbsent) {
        static final State UNREPORTED = new State(-1, Fates.UNKNOWN, false, true);
    }

    /** Returns every state that the object may have at some snapshot in the range, newest first. */
    List<State> states(int object, long from, long to) {
        int slice = timetable().sliceOf(object);
        List<Acks> rounds = bySlice.get(slice);
        long ttlMicros = timetable().ttlSeconds(slice) * 1_000_000L;
        List<State> states = new ArrayList<>(2);
        for (int i = rounds.size() - 1; i >= 0; i--) {
            Acks acks = rounds.get(i);
            long fate = Fates.of(acks, object - timetable().firstOf(slice));
            boolean placed = !fleet.isRemoved(object, acks.getRound());
            if (fate == Fates.UNKNOWN && acks.getFloor() < to) {
                states.add(new State(acks.getRound(), fate, placed, !placed || acks.getFloor() + ttlMicros < to));
            } else if (fate > Fates.UNKNOWN && fate <= to) {
                long expires = fate + ttlMicros;
                states.add(new State(
                        acks.getRound(),
                        acks.getRounded() ? Fates.UNKNOWN : fate,
                        placed && from < expires,
                        !placed || to >= expires));
                if (fate <= from) {
                    return states;
                }
            }
        }
        states.add(State.UNREPORTED);
        return states;
    }

    Fix report(int object, int round) {
        Fix fix = new Fix();
        fleet.reportOfRound(object, round, fix);
        return fix;
    }

    /** Tells an object's story, for someone who has to find out why an answer was wrong. */
    String describe(int object) {
        int slice = timetable().sliceOf(object);
        StringBuilder story = new StringBuilder();
        for (Acks acks : bySlice.get(slice)) {
            long fate = Fates.of(acks, object - timetable().firstOf(slice));
            Fix fix = report(object, acks.getRound());
            story.append("\n      seq %d: %s with %s, "
                    .formatted(acks.getRound(), fix, fleet.labels().tagsOf(fix)));
            if (fate == Fates.UNKNOWN) {
                story.append("unknown, sent after ").append(acks.getFloor());
            } else {
                story.append(fate == Fates.NEVER ? "refused" : "applied at " + fate);
            }
        }
        return story.isEmpty() ? " It had not reported." : story.toString();
    }

    private Timetable timetable() {
        return fleet.timetable();
    }
}
