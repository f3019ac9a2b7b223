package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Pulse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Times how long this voter takes from wanting to reach another until it has an answer. That covers its thread, its disk
 * and its network, which every cut waits for while it leads. Only a comparison tells whether the delay is its own.
 */
final class Pulses {
    /** On average. A fixed period could fall in step with the pauses that it should find. */
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(160);

    private static final long UNSEATED_PERIOD_NANOS = MILLISECONDS.toNanos(2_000);
    private static final int SMOOTHING = 16;

    private final Env env;
    private final Supplier<List<String>> voters;
    private final Map<String, Long> delaysOfOthers = new HashMap<>();

    private long delayNanos;
    private long answeredDueNanos;

    Pulses(Env env, Supplier<List<String>> voters) {
        this.env = env;
        this.voters = voters;
        answeredDueNanos = env.nanos();
        sendIn(PERIOD_NANOS);
    }

    long delayNanos() {
        return delayNanos;
    }

    /** The middle one of the other voters' delays, or this one's own if none has answered. */
    long usualDelayNanos() {
        long[] delays = delaysOfOthers.values().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        return delays.length == 0 ? delayNanos : delays[(delays.length - 1) / 2];
    }

    void onPulse(String from, Pulse pulse) {
        if (!pulse.hasDelayNanos()) {
            send(from, pulse.toBuilder().setDelayNanos(delayNanos));
            return;
        }
        delaysOfOthers.put(from, pulse.getDelayNanos());
        long tookNanos = env.nanos() - pulse.getDueNanos();
        // Only the first answer counts, so that another voter's delay does not. One long pause counts for little.
        if (pulse.getDueNanos() - answeredDueNanos > 0 && tookNanos >= 0) {
            answeredDueNanos = pulse.getDueNanos();
            delayNanos += (Math.min(tookNanos, PERIOD_NANOS) - delayNanos) / SMOOTHING;
        }
    }

    private void sendIn(long nanos) {
        long dueNanos = env.nanos() + nanos;
        env.schedule(nanos, () -> {
            List<String> all = voters.get();
            delaysOfOthers.keySet().retainAll(all);
            if (!all.contains(env.self().node())) {
                delayNanos = 0;
                sendIn(UNSEATED_PERIOD_NANOS);
                return;
            }
            all.stream()
                    .filter(node -> !node.equals(env.self().node()))
                    .forEach(node -> send(node, Pulse.newBuilder().setDueNanos(dueNanos)));
            sendIn(PERIOD_NANOS / 2 + env.random().nextLong(PERIOD_NANOS));
        });
    }

    private void send(String node, Pulse.Builder pulse) {
        env.send(
                new Address(node, Address.SEQUENCER),
                Envelope.newBuilder()
                        .setConsensus(ConsensusMessage.newBuilder().setPulse(pulse))
                        .build());
    }
}
