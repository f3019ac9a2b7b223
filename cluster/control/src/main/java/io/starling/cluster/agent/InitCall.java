package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.api.v1.InitReply;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.Ties;
import io.starling.model.ClusterId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One call of {@code init}. It asks this node and every seed what ties them to a cluster. If nothing does, it orders the
 * first seed to found one. It ends when this node has joined a cluster, whoever founded that, or when its time is up.
 */
final class InitCall {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
    private static final long ASKING_NANOS = SECONDS.toNanos(2);
    private static final long JOINING_NANOS = SECONDS.toNanos(8);

    private final Env env;
    private final SortedSet<String> seeds;
    private final Set<String> asked;
    private final List<Long> replaced;
    private final Reply<InitReply> reply;
    private final long question;
    private final long startedNanos;
    private final Map<String, Ties> answers = new TreeMap<>();

    private boolean ordered;
    private boolean over;

    InitCall(Env env, List<String> seeds, List<Long> replaced, Reply<InitReply> reply) {
        this.env = env;
        this.seeds = new TreeSet<>(seeds);
        this.reply = reply;
        asked = new TreeSet<>(seeds);
        asked.add(env.self().node());
        this.replaced = replaced;
        question = env.random().nextLong();
        startedNanos = env.nanos();
    }

    boolean isOver() {
        return over;
    }

    void onAnswer(String from, Ties ties) {
        if (ties.getQuestion() != question) {
            return;
        }
        answers.put(from, ties);
        if (isAsking()
                && silent().isEmpty()
                && withData().isEmpty()
                && refusal().isEmpty()) {
            ordered = true;
            var order = Envelope.newBuilder()
                    .setConsensus(ConsensusMessage.newBuilder().setFound(true));
            env.send(new Address(seeds.first(), Address.SEQUENCER), order.build());
        }
    }

    void onJoined(long cluster) {
        if (!over) {
            over = true;
            reply.done(InitReply.newBuilder()
                    .setClusterId(ClusterId.text(cluster))
                    .setFounded(ordered)
                    .build());
        }
    }

    void tick() {
        over |= reply.isAbandoned();
        if (over) {
            return;
        } else if (isAsking()) {
            var message =
                    Envelope.newBuilder().setMember(MemberMessage.newBuilder().setAskTies(question));
            asked.forEach(node -> env.send(new Address(node, Address.AGENT), message.build()));
        } else if (!ordered || env.nanos() - startedNanos >= ASKING_NANOS + JOINING_NANOS) {
            giveUp();
            return;
        }
        env.schedule(TICK_NANOS, this::tick);
    }

    private boolean isAsking() {
        return !over && env.nanos() - startedNanos < ASKING_NANOS;
    }

    /** Even a refusal waits until now, since a cluster that runs would have taken this node in meanwhile. */
    private void giveUp() {
        over = true;
        Optional<InitReply> refusal = refusal();
        if (ordered) {
            reply.unavailable("The seeds were told to found the cluster, but "
                    + env.self().node() + " has not joined it yet. Check that they all run, and reach each other.");
        } else if (!withData().isEmpty()) {
            reply.unavailable("A cluster exists already, by the folder of " + String.join(", ", withData()) + ", but "
                    + env.self().node() + " has not heard from its leader. Start its other nodes. To make a new cluster"
                    + " instead, stop all nodes and empty their folders.");
        } else if (refusal.isPresent()) {
            reply.done(refusal.get());
        } else {
            reply.unavailable("A cluster is founded only while all its seeds run, and there is no answer from "
                    + String.join(", ", silent()) + ".");
        }
    }

    private List<String> silent() {
        return asked.stream().filter(node -> !answers.containsKey(node)).toList();
    }

    private List<String> withData() {
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue().getHasData())
                .map(Map.Entry::getKey)
                .toList();
    }

    private Optional<InitReply> refusal() {
        return answers.entrySet().stream()
                .flatMap(answer -> refusal(answer.getKey(), answer.getValue()).stream())
                .findFirst();
    }

    private Optional<InitReply> refusal(String node, Ties ties) {
        if (ties.getNamed() != 0) {
            return refuse(
                    node + " was given the id of cluster " + ClusterId.text(ties.getNamed()) + ", and waits for that"
                            + " one. To make a new cluster, start the nodes without --cluster-id or STARLING_CLUSTER_ID.",
                    "");
        } else if (!seeds.equals(Set.copyOf(ties.getSeedsList()))) {
            return refuse(
                    "%s has the seeds %s, and %s has %s. Give them the same --seeds."
                            .formatted(node, ties.getSeedsList(), env.self().node(), seeds),
                    "");
        }
        return unlessReplaced(ties.getCalling(), node + " is being called by a node of")
                .or(() -> unlessReplaced(ties.getNoted(), node + " has an empty folder, but last ran in"));
    }

    private Optional<InitReply> unlessReplaced(long cluster, String evidence) {
        if (cluster == 0 || replaced.contains(cluster)) {
            return Optional.empty();
        }
        String id = ClusterId.text(cluster);
        return refuse(
                evidence + " cluster " + id
                        + ", which may still have your data. The node joins that one by itself once it"
                        + " serves and is in reach. To give it up for a new, empty cluster, add --replace " + id + ".",
                id);
    }

    private static Optional<InitReply> refuse(String reason, String replaceable) {
        return Optional.of(InitReply.newBuilder()
                .setRefusal(reason)
                .setReplaceable(replaceable)
                .build());
    }
}
