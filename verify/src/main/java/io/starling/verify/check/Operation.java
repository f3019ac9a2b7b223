package io.starling.verify.check;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.List;

/** One write, with every attempt to send it. */
final class Operation {
    /** @param stored for a superseded write, the version that beat it */
    record Attempt(Event event, Outcome outcome, long snapshot, Version stored) {
        boolean holds() {
            return outcome == Outcome.APPLIED || outcome == Outcome.DUPLICATE;
        }

        @Override
        public String toString() {
            return outcome + " at " + snapshot + " (" + Findings.describe(event) + ")";
        }
    }

    final Write write;
    final Version version;
    final List<Attempt> attempts = new ArrayList<>();

    /** The attempt that was sent first. */
    Event first;

    /** Its place in the first request. */
    final int index;

    /** The snapshot from which an answer said that it is applied, or 0. */
    long seenFrom;

    Operation(Write write, Event first, int index) {
        this.write = write;
        this.version = Version.of(write);
        this.first = first;
        this.index = index;
    }

    boolean isMark() {
        return write.getOp() == Write.Op.MARK;
    }

    /** Marks that race have the same one. */
    String round() {
        String key = write.getMark().getKey();
        return key.substring(0, key.indexOf('/') + 1);
    }

    /** The snapshot that applied it, or 0 if nobody said so. */
    long appliedAt() {
        return attempts.stream()
                .filter(Attempt::holds)
                .mapToLong(Attempt::snapshot)
                .findFirst()
                .orElse(seenFrom);
    }

    /** The snapshot that applied a mark, or at which it conflicted. */
    long settledAt() {
        return attempts.stream().mapToLong(Attempt::snapshot).max().orElse(0);
    }

    long count(Outcome outcome) {
        return attempts.stream().filter(attempt -> attempt.outcome == outcome).count();
    }

    boolean wasRefused() {
        return count(Outcome.REFUSED) + count(Outcome.INVALID) == attempts.size();
    }

    @Override
    public String toString() {
        return write.getOp() + " " + write.getId() + " "
                + (isMark() ? write.getMark().getKey() : version) + " " + attempts;
    }
}
