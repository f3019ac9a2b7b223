package io.starling.verify.check;

import io.starling.verify.history.Event;
import java.util.HashMap;
import java.util.Map;

/** The present stream of each gateway. */
final class Streams {
    private final Map<String, Stream> byGateway = new HashMap<>();
    private final Stream.Claims claims;

    Streams(Stream.Claims claims) {
        this.claims = claims;
    }

    void accept(Event event) {
        switch (event.kind()) {
            case WATCH_OPEN -> byGateway.remove(event.source());
            case WATCH_SENT -> of(event).onSent(event);
            case WATCH_FRAME -> of(event).onFrame(event);
            default -> {}
        }
    }

    private Stream of(Event event) {
        return byGateway.computeIfAbsent(event.source(), gateway -> new Stream(claims));
    }
}
