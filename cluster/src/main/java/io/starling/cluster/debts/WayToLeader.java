package io.starling.cluster.debts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.DebtMessage;
import io.starling.cluster.wire.Envelope;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets a node's debts to the leader, straight or through a peer. The leader answers each message by the way that it came.
 * When an answer is missing, the node tries all ways at once with an empty message, and takes the one that answers first.
 */
final class WayToLeader {
    /** A search costs only some empty messages, and must leave time for the audit. */
    private static final long ANSWER_NANOS = MILLISECONDS.toNanos(20);

    private final Env env;
    private final Supplier<Set<String>> peers;
    private @Nullable Address leader;
    private @Nullable Address way;
    private boolean awaitsAnswer;
    private boolean searching;
    private long searchNanos;

    WayToLeader(Env env, Supplier<Set<String>> peers) {
        this.env = env;
        this.peers = peers;
    }

    void onLeader(String node) {
        leader = new Address(node, Address.SEQUENCER);
        way = leader;
        awaitsAnswer = false;
    }

    void send(DebtMessage.Builder message) {
        sendBy(way, message);
        if (!awaitsAnswer) {
            awaitsAnswer = true;
            searchNanos = env.nanos() + ANSWER_NANOS;
        }
    }

    /** Searches if an answer is overdue, and then again after this long. */
    void review(long againNanos) {
        if (awaitsAnswer && env.nanos() - searchNanos >= 0) {
            searching = true;
            searchNanos = env.nanos() + againNanos;
            sendBy(leader, DebtMessage.newBuilder());
            peers.get().stream()
                    .filter(node -> !node.equals(env.self().node()))
                    .forEach(node -> sendBy(new Address(node, Address.WRITES), DebtMessage.newBuilder()));
        }
    }

    boolean isSearching() {
        return searching;
    }

    void onAnswer(Address from) {
        way = searching ? from : way;
        searching = false;
        awaitsAnswer &= !from.equals(way);
    }

    /** Passes on what goes between the leader and another node. */
    void passOn(Address from, DebtMessage message) {
        post(from.slot() == Address.SEQUENCER ? new Address(message.getDebtor(), Address.WRITES) : leader, message);
    }

    private void sendBy(@Nullable Address first, DebtMessage.Builder message) {
        boolean straight = first != null && first.equals(leader);
        post(first, message.setDebtor(straight ? "" : env.self().node()).build());
    }

    private void post(@Nullable Address to, DebtMessage message) {
        if (to != null) {
            env.send(to, Envelope.newBuilder().setDebts(message).build());
        }
    }
}
