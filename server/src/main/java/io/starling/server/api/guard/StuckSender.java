package io.starling.server.api.guard;

import io.starling.server.api.intake.Connection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/** Hangs up on a sender whose live writes wait behind replies that it has stopped reading, since they keep its space stale. */
public final class StuckSender {
    /** As for a subscriber. */
    private static final long MOST_UNREAD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int LOOK_MS = 200;

    private final Connection connection;
    private final BooleanSupplier writesWait;
    private final LongPredicate hasReadNothingFor;
    private final AtomicBoolean lookDue = new AtomicBoolean();

    /** Both questions are asked on the connection's loop. */
    public StuckSender(Connection connection, BooleanSupplier writesWait, LongPredicate hasReadNothingFor) {
        this.connection = connection;
        this.writesWait = writesWait;
        this.hasReadNothingFor = hasReadNothingFor;
    }

    /** Keeps looking for as long as writes wait. Any thread may call. */
    public void watch() {
        if (!lookDue.getAndSet(true)) {
            connection.post(() -> {
                var unused = connection.eventLoop().schedule(this::look, LOOK_MS, TimeUnit.MILLISECONDS);
            });
        }
    }

    private void look() {
        lookDue.set(false);
        if (!connection.isOpen() || !writesWait.getAsBoolean()) {
            return;
        }
        if (hasReadNothingFor.test(MOST_UNREAD_NANOS)) {
            connection.abortAfter(0);
        } else {
            watch();
        }
    }
}
