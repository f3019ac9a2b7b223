package io.starling.verify.drive;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WriteReply;
import io.starling.verify.history.Event;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A call that always fails breaks no promise, so a run proves something only if each kind has succeeded. */
final class Successes implements Consumer<Event> {
    private final Map<String, Predicate<Event>> awaited = new LinkedHashMap<>();
    private long statusSnapshot;

    Successes() {
        Predicate<String> client = Event.CLIENT::equals;
        Predicate<String> webSocket = source -> source.endsWith(Event.WEB_SOCKET);
        Predicate<String> gateway = client.or(webSocket).negate();
        await("direct writes", Event.Kind.WRITE, gateway);
        await("direct queries", Event.Kind.QUERY, gateway);
        await("direct lookups", Event.Kind.GET, gateway);
        await("watches over gRPC", Event.Kind.WATCH_FRAME, gateway);
        await("watches over WebSocket", Event.Kind.WATCH_FRAME, webSocket);
        await("the client's writes", Event.Kind.WRITE, client);
        await("the client's queries", Event.Kind.QUERY, client);
        await("the client's lookups", Event.Kind.GET, client);
        await("the client's watches", Event.Kind.HEARD, client);
        await("batches of queries", Event.Kind.BATCH, client);
        await("changes of fences", Event.Kind.FENCE, client);
        await("lists of members", Event.Kind.MEMBERS, client);
    }

    @Override
    public void accept(Event event) {
        awaited.values().removeIf(success -> success.test(event));
        if (event.kind() == Event.Kind.CLOCK) {
            statusSnapshot =
                    Math.max(statusSnapshot, event.reply(ClusterStatus.parser()).getSnapshot());
        }
    }

    /** A status lags behind the answers, and tells only of the downtimes up to its own snapshot. */
    Optional<String> lackingStatus(long snapshot) {
        return statusSnapshot >= snapshot
                ? Optional.empty()
                : Optional.of("no gateway gave a status as new as the last answers");
    }

    /** Names the kinds that have not succeeded yet, if there are any. */
    Optional<String> lacking() {
        return awaited.isEmpty()
                ? Optional.empty()
                : Optional.of("these never succeeded: " + String.join(", ", awaited.keySet()));
    }

    private void await(String name, Event.Kind kind, Predicate<String> source) {
        awaited.put(name, event -> event.kind() == kind && source.test(event.source()) && isSuccess(event));
    }

    private static boolean isSuccess(Event event) {
        return switch (event.kind()) {
            case WRITE -> event.reply(WriteReply.parser()).getOutcomesList().contains(Outcome.APPLIED);
            case WATCH_FRAME -> event.reply(WatchFrame.parser()).getResultsCount() > 0;
            case HEARD -> true;
            default -> event.succeeded();
        };
    }
}
