package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.AdminAnswer;
import io.starling.cluster.wire.AdminCall;
import io.starling.cluster.wire.SequencerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Puts admin requests to the leader, again and again until one is answered or its time is up. */
final class AdminCalls implements AdminPort {
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(400);
    private static final int TRIES = 5;
    private static final int MOST_WAITING = 1_000;

    private final Env env;
    private final Consumer<SequencerMessage.Builder> toLeader;
    private final Map<Long, Reply<ClusterStatus>> waiting = new HashMap<>();

    AdminCalls(Env env, Consumer<SequencerMessage.Builder> toLeader) {
        this.env = env;
        this.toLeader = toLeader;
    }

    @Override
    public void status(Reply<ClusterStatus> reply) {
        env.execute(() -> start(AdminCall.newBuilder(), reply));
    }

    @Override
    public void drain(DrainRequest request, Reply<ClusterStatus> reply) {
        env.execute(() -> start(AdminCall.newBuilder().setDrain(request), reply));
    }

    void onAnswer(AdminAnswer answer) {
        Reply<ClusterStatus> reply = waiting.remove(answer.getId());
        if (reply == null) {
            return;
        }
        try {
            reply.done(ClusterStatus.parseFrom(answer.getStatus()));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The leader sent a broken status", e);
        }
    }

    private void start(AdminCall.Builder call, Reply<ClusterStatus> reply) {
        if (waiting.size() >= MOST_WAITING) {
            reply.unavailable(MOST_WAITING + " admin requests are waiting already. Try again in a moment.");
            return;
        }
        call.setId(env.random().nextLong());
        waiting.put(call.getId(), reply);
        ask(call.build(), TRIES);
    }

    private void ask(AdminCall call, int triesLeft) {
        Reply<ClusterStatus> reply = waiting.get(call.getId());
        if (reply == null) {
            return;
        }
        if (triesLeft == 0) {
            waiting.remove(call.getId());
            reply.unavailable("The node cannot reach a leader that hears from a majority of the cluster.");
            return;
        }
        toLeader.accept(SequencerMessage.newBuilder().setCall(call));
        env.schedule(RETRY_NANOS, () -> ask(call, triesLeft - 1));
    }
}
