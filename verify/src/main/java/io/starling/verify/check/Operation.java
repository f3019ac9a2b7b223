package io.starling.verify.check;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** One write, with every attempt to send it. */
final class Operation {
    record Attempt(Event event, Outcome outcome, long snapshot, WriteDetail detail, long until) {
        /** Whether its reply leaves room for it to have applied the write at this snapshot. */
        boolean mayApplyAt(long applied) {
            return outcome != Outcome.REFUSED && (outcome != Outcome.UNKNOWN || until == 0 || applied <= until);
        }

        /** For a superseded write, the version that beat it. */
        Version stored() {
            return new Version(detail.getEpoch(), detail.getSeq());
        }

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

    /** A holder's renewal or release. It applies anew at each attempt, so each is an operation of its own. */
    boolean isKeyless() {
        return isMark() && write.getMark().getKey().isEmpty();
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

    /** The attempt that brought an overtaken write's labels, unless one of which little is known may have come sooner. */
    Optional<Attempt> overtaken() {
        boolean dated = attempts.stream()
                .noneMatch(attempt -> attempt.holds()
                        || attempt.outcome == Outcome.UNKNOWN
                        || attempt.event.source().equals(Event.CLIENT));
        return attempts.stream()
                .filter(attempt -> dated && attempt.outcome == Outcome.SUPERSEDED)
                .min(Comparator.comparingLong(Attempt::snapshot));
    }

    /** When it takes its turn among its object's writes. An overtaken one may have been refused before. */
    long turnMicros() {
        return overtaken().map(Attempt::event).orElse(first).sent();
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
                + (isMark() ? write.getMark().getKey() + " " + write.getMark().getHolder() : version) + " " + attempts;
    }
}
