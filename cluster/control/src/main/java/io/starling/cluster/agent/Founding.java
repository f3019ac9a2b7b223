package io.starling.cluster.agent;

import static io.starling.model.Invariant.check;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.v1.InitReply;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.Ties;
import io.starling.model.ClusterId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/** A node's part in {@code init}: it says that it waits, tells what ties it to a cluster, and runs the calls that it gets. */
final class Founding {
    /** A cluster that runs calls its seeds sooner than this, and so does a member that has lost its leader. */
    private static final long LISTEN_NANOS = MILLISECONDS.toNanos(450);

    private static final long CALLER_GONE_NANOS = MILLISECONDS.toNanos(3_000);
    private static final int MOST_CALLS = 100;

    private final Env env;
    private final NodeSettings settings;
    private final Affiliation affiliation;
    private final BooleanSupplier logIsBlank;
    private final List<InitCall> calls = new ArrayList<>();

    private boolean hasListened;
    private long callingCluster;
    private long calledNanos;
    private long joined;
    private volatile boolean waiting;

    Founding(Env env, NodeSettings settings, Affiliation affiliation, BooleanSupplier logIsBlank) {
        this.env = env;
        this.settings = settings;
        this.affiliation = affiliation;
        this.logIsBlank = logIsBlank;
        waiting = affiliation.stored() == 0;
        env.schedule(LISTEN_NANOS, () -> {
            hasListened = true;
            awaited().ifPresent(LoggerFactory.getLogger(Founding.class)::info);
        });
    }

    /** What a node with an empty folder waits for. Any thread may ask. */
    Optional<String> awaited() {
        if (!waiting || !logIsBlank.getAsBoolean()) {
            return Optional.empty();
        }
        String seeds = String.join(",", settings.seeds());
        if (settings.clusterId() != 0) {
            return Optional.of("%s has an empty folder, and waits to join cluster %s through the seeds %s."
                    .formatted(settings.name(), ClusterId.text(settings.clusterId()), seeds));
        }
        return Optional.of(
                settings.name() + " has an empty folder, and waits to join a cluster through the seeds " + seeds
                        + ". If the cluster is new, start all of those and run once: starling init --server "
                        + (settings.gateway() ? settings.api() : "GATEWAY"));
    }

    void init(List<Long> replaced, Reply<InitReply> reply) {
        calls.removeIf(InitCall::isOver);
        var call = new InitCall(env, settings.seeds(), replaced, reply);
        if (joined != 0) {
            call.onJoined(joined);
        } else if (calls.size() >= MOST_CALLS) {
            reply.unavailable(MOST_CALLS + " calls of init are waiting already. Try again in a moment.");
        } else {
            calls.add(call);
            call.tick();
        }
    }

    /** A node of this cluster has sent something. */
    void onCalledBy(long cluster) {
        callingCluster = cluster;
        calledNanos = env.nanos();
    }

    /** Stops the node, unless it has joined meanwhile. */
    void onRefusedBy(String lone) {
        check(
                affiliation.stored() != 0,
                "This node cannot join %s, whose cluster has never had a second member and admits none. To move to several"
                        + " nodes, take a backup, make a new cluster with three --seeds, and restore the backup into it.",
                lone);
    }

    void onJoined(long cluster) {
        joined = cluster;
        waiting = false;
        calls.forEach(call -> call.onJoined(cluster));
        calls.clear();
    }

    void onQuestion(Address from, long question) {
        if (!hasListened) {
            return;
        }
        var ties = Ties.newBuilder()
                .setQuestion(question)
                .addAllSeeds(settings.seeds())
                .setHasData(affiliation.stored() != 0 || !logIsBlank.getAsBoolean())
                .setNamed(settings.clusterId())
                .setNoted(affiliation.noted())
                .setCalling(env.nanos() - calledNanos < CALLER_GONE_NANOS ? callingCluster : 0);
        env.send(
                from,
                Envelope.newBuilder()
                        .setMember(MemberMessage.newBuilder().setTies(ties))
                        .build());
    }

    void onAnswer(String from, Ties ties) {
        calls.forEach(call -> call.onAnswer(from, ties));
    }
}
