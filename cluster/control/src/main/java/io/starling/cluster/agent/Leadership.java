package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Silences;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.Poll;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which node leads, as far as this one knows. While none polls it, it asks the seeds and the voters. */
final class Leadership {
    private static final long LOST_NANOS = Silences.LEADER_NANOS;
    private static final long DEPOSED_NANOS = MILLISECONDS.toNanos(500);

    private final Env env;
    private final List<String> seeds;
    private final Map<String, Hint> hints = new HashMap<>();
    private final Map<String, Long> seekerNanos = new TreeMap<>();

    private List<String> voters;
    private @Nullable String leader;
    private boolean polled;
    private long polledNanos;
    private long step;
    private OptionalLong cutNanos = OptionalLong.empty();

    /** Whom another node follows, if anyone. */
    private record Hint(String leader, long heardNanos) {}

    /** @param voters as the node last knew them */
    Leadership(Env env, List<String> seeds, List<String> voters) {
        this.voters = voters;
        this.env = env;
        this.seeds = seeds;
        polledNanos = env.nanos();
    }

    /** The last one that it has heard of. */
    Optional<String> leader() {
        return Optional.ofNullable(leader);
    }

    boolean isLost() {
        return !polled || env.nanos() - polledNanos >= LOST_NANOS;
    }

    /** Whether a leader has lately made a cut, which takes most voters and most members. */
    boolean seesCuts() {
        return cutNanos.isPresent() && env.nanos() - cutNanos.getAsLong() < LOST_NANOS;
    }

    /** Seeking is quick only at first. A whole zone that is cut off would otherwise do little else. */
    boolean hasJustLost() {
        return isLost() && env.nanos() - polledNanos < 3 * LOST_NANOS;
    }

    /** Returns false if the sender has been deposed, and does not know it yet. */
    boolean onPoll(String from, Poll poll) {
        if (polled && !from.equals(leader) && poll.getStep() < step && env.nanos() - polledNanos < DEPOSED_NANOS) {
            return false;
        }
        leader = from;
        if (polled && poll.getStep() > step) {
            cutNanos = OptionalLong.of(env.nanos());
        }
        step = poll.getStep();
        polled = true;
        polledNanos = env.nanos();
        voters = poll.getVotersList();
        return true;
    }

    /** Polls may still arrive while the answers do not. */
    boolean isAmong(List<String> unreachable) {
        return leader != null && unreachable.contains(leader);
    }

    void seek() {
        known().forEach(node -> send(
                new Address(node, Address.AGENT), MemberMessage.newBuilder().setSeek(true)));
    }

    /** The nodes that have lately sought the leader here. */
    List<String> seekers() {
        seekerNanos.values().removeIf(nanos -> env.nanos() - nanos > DEPOSED_NANOS);
        return List.copyOf(seekerNanos.keySet());
    }

    void onSeek(Address from) {
        seekerNanos.put(from.node(), env.nanos());
        send(from, MemberMessage.newBuilder().setLeader(leader == null || isLost() ? "" : leader));
    }

    /** Returns whether to introduce this node to the one named. */
    boolean onHint(String from, String hinted) {
        hints.put(from, new Hint(hinted, env.nanos()));
        if (hinted.isEmpty() || !isLost()) {
            return false;
        }
        leader = hinted;
        return true;
    }

    void send(MemberMessage.Builder message) {
        if (leader != null) {
            send(new Address(leader, Address.MANAGER), message);
        }
    }

    /** Whom this node waits for and why, for when no leader answers. */
    String describe() {
        String heard = polled
                ? "last heard from a leader " + NANOSECONDS.toMillis(env.nanos() - polledNanos) + " ms ago"
                : "has not heard from a leader since it started";
        return "%s cannot reach a leader that hears from a majority of the cluster. It %s. %s"
                .formatted(
                        env.self().node(),
                        heard,
                        isLost() ? whyLost() : "The leader, " + leader + ", does not answer.");
    }

    String whyNoCuts() {
        return isLost() ? describe() : "Its leader, " + leader + ", commits nothing. `starling status` says why.";
    }

    private String whyLost() {
        List<String> silent = silent();
        for (String node : known().toList()) {
            Hint hint = hints.get(node);
            if (hint != null && !hint.leader.isEmpty()) {
                return node + " follows " + hint.leader + ", so the link between that and this node is bad.";
            }
        }
        return silent.isEmpty()
                ? "All the voters and seeds that it knows of answer it, so they may be cut off from each other."
                : "It waits for " + String.join(", ", silent) + ", which do not answer. To elect a leader, most voters"
                        + " must be up; after a crash, or a restart of most, all three, or four of five. One that is gone for good may be"
                        + " started under its name with an empty folder. If most are, see `starling recover`."
                        + (voters.isEmpty() ? "" : " The voters are " + String.join(", ", voters) + ".");
    }

    /** The seeds and voters that have not answered lately. */
    List<String> silent() {
        hints.values().removeIf(hint -> env.nanos() - hint.heardNanos > LOST_NANOS);
        return known().filter(node -> !hints.containsKey(node)).toList();
    }

    boolean knowsOthers() {
        return known().anyMatch(node -> !node.equals(env.self().node()));
    }

    /** The seeds and voters. */
    Stream<String> known() {
        return Stream.concat(seeds.stream(), voters.stream()).distinct();
    }

    private void send(Address to, MemberMessage.Builder message) {
        env.send(to, Envelope.newBuilder().setMember(message).build());
    }
}
