package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.events.EventStore;
import io.starling.cluster.storage.Rereader;
import java.util.concurrent.TimeUnit;

/** Reads all files of events for {@code recover}, whose plan must count damaged events as missing. {@link FileChecks} takes hours. */
final class EventCheck {
    /** So a plan and its confirmation share one pass. */
    private static final long VALID_NANOS = TimeUnit.HOURS.toNanos(1);

    private final Env env;
    private final Rereader reader;
    private boolean running;
    private int filesLeft = 1;
    private long endNanos;

    EventCheck(Env env, Env.Lane lane, EventStore events) {
        this.env = env;
        reader = new Rereader(env, lane, events::expected, name -> {});
    }

    /** It is 0 only after a recent pass. */
    int filesLeft() {
        return filesLeft == 0 && env.nanos() - endNanos > VALID_NANOS ? 1 : filesLeft;
    }

    void startIfDue() {
        if (!running && filesLeft() > 0) {
            running = true;
            reader.hurryThroughAll(left -> {
                filesLeft = left;
                running = left > 0;
                endNanos = env.nanos();
            });
        }
    }
}
