package io.starling.server.api.http;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.HttpHeaders;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.WritePort;
import io.starling.model.BadInput;
import java.util.concurrent.TimeUnit;

/** How a caller learns the cluster's clock over HTTP, stamps its writes by it, and keeps to its credit. */
final class StampHeaders {
    private static final String TIME = "starling-time";
    private static final String SENT = "starling-sent";
    private static final String DEADLINE = "starling-deadline";
    private static final String CREDIT = "starling-credit";
    private static final String HELD = "starling-held";

    private StampHeaders() {}

    static void tellTime(HttpHeaders reply, WritePort writes) {
        long time = writes.stampTime();
        if (time != 0) {
            reply.set(TIME, time);
        }
    }

    /** Throws {@link BadInput}. */
    static Stamp read(HttpHeaders request) {
        return new Stamp(millis(request, SENT), millis(request, DEADLINE));
    }

    static void grant(HttpHeaders reply, int creditMillis) {
        if (creditMillis != 0) {
            reply.set(CREDIT, creditMillis);
        }
    }

    /** Throws {@link BadInput}. */
    static long heldNanos(HttpHeaders request) {
        String text = request.get(HELD, "0");
        Integer millis = Ints.tryParse(text);
        if (millis == null || millis < 0) {
            throw BadInput.of("%s must be whole milliseconds from 0, not %s", HELD, BadInput.quote(text));
        }
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    private static long millis(HttpHeaders request, String name) {
        String text = request.get(name, "0");
        Long millis = Longs.tryParse(text);
        if (millis == null) {
            throw BadInput.of(
                    "%s must be whole milliseconds on the clock of %s, not %s", name, TIME, BadInput.quote(text));
        }
        return millis;
    }
}
