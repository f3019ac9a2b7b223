package io.starling.verify.check;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.verify.check.Operation.Attempt;
import io.starling.verify.fresh.DueWrites;
import io.starling.verify.history.Event;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Picks the attempts from which a write counts for freshness. */
final class Tries {
    /** These refusals make nothing stale. */
    private static final Pattern NO_ROOM = Pattern.compile("memory|reached its limit maxIds");

    private final List<Fault> faults;

    /** The wall clock at time 0. */
    long startMillis;

    Tries(List<Fault> faults) {
        this.faults = faults;
    }

    List<DueWrites.Try> of(Operation write) {
        if (write.attempts.stream().anyMatch(Tries::isExcused)) {
            return List.of();
        }
        return write.attempts.stream()
                .map(Attempt::event)
                .filter(event -> isCall(event)
                        || (event.succeeded() && faultsAround(event).allMatch(Fault::isPause)))
                .map(event -> new DueWrites.Try(event.sent(), isCall(event) ? event.sent() : awakeMicros(event)))
                .toList();
    }

    private static boolean isExcused(Attempt attempt) {
        return switch (attempt.outcome()) {
            case INVALID -> true;
            case REFUSED, UNKNOWN -> wasRefusedForRoom(attempt) || wasRetriedForRoom(attempt);
            default -> wasRetriedForRoom(attempt);
        };
    }

    /** To a caller whose requests may be repeated, a gateway says unknown in place of refused. One that it means has an until. */
    private static boolean wasRefusedForRoom(Attempt attempt) {
        WriteReply reply = attempt.event().reply(WriteReply.parser());
        return NO_ROOM.matcher(reply.getReason()).find()
                && (attempt.outcome() == Outcome.REFUSED || reply.getUntil() == 0);
    }

    /** The Java client retries by itself, and names such a refusal beside its last outcome. */
    private static boolean wasRetriedForRoom(Attempt attempt) {
        return isCall(attempt.event())
                && NO_ROOM.matcher(attempt.detail().getError()).find();
    }

    private static boolean isCall(Event event) {
        return event.source().equals(Event.CLIENT);
    }

    /** A paused node gets its requests when it wakes. */
    private long awakeMicros(Event request) {
        return faultsAround(request)
                .mapToLong(pause -> (pause.endMillis() - startMillis) * 1000)
                .reduce(request.reached(), Math::max);
    }

    /** The others cannot tell a node that they do not hear from one that has died with nothing to do. */
    private Stream<Fault> faultsAround(Event request) {
        long fromMillis = startMillis + request.sent() / 1000;
        long toMillis = startMillis + (request.reached() + DueWrites.FRESH_MICROS) / 1000;
        return faults.stream()
                .filter(fault -> fault.cutOff().contains(request.source())
                        && fault.startMillis() <= toMillis
                        && fault.endMillis() >= fromMillis);
    }
}
