package io.starling.server.api.grpc;

import io.grpc.ServerCall;
import io.starling.cluster.port.Writes;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.intake.Connection;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A stream of live writes that the node cannot serve. It reads what has come with the call before it refuses that. */
final class TurnedAwayCall<T> extends ServerCall.Listener<Guarded.Incoming<T>> {
    private static final int MOST_MS = 100;

    private final Connection connection;
    private final Arrivals arrivals = Arrivals.OF_CALL.get();
    private final LiveWriters writers;
    private final String space;
    private final long arrivedNanos;
    private final Runnable refusal;
    private final Future<?> timer;
    private boolean refused;

    TurnedAwayCall(ServerCall<?, ?> call, LiveWriters writers, String space, Runnable refusal) {
        this.writers = writers;
        this.space = space;
        this.refusal = refusal;
        connection = GrpcService.connectionOf(call);
        arrivedNanos = connection.earliestNanos();
        timer = connection.eventLoop().schedule(this::refuse, MOST_MS, TimeUnit.MILLISECONDS);
        arrivals.whenFull(reason -> refuse());
        call.request(Integer.MAX_VALUE);
    }

    @Override
    public void onMessage(Guarded.Incoming<T> incoming) {
        incoming.ifValid(message -> writers.onLost(space, arrivedNanos, (Writes) message));
        connection.post(this::refuse);
    }

    private void refuse() {
        if (refused) {
            return;
        }
        refused = true;
        timer.cancel(false);
        if (arrivals.hasBegunMessage()) {
            writers.open(space, arrivedNanos).fail();
        }
        refusal.run();
    }
}
