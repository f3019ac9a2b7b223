package io.starling.cluster.rescue;

import io.starling.api.v1.RecoverReply;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Border;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.NodeRemains;
import io.starling.cluster.wire.RescueAsk;
import io.starling.cluster.wire.RescueAsk.Stage;
import io.starling.cluster.wire.RescueMessage;
import io.starling.cluster.wire.Succession;
import io.starling.model.ClusterId;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in {@code recover}. One message ends it for everybody: a survivor that gets the succession restarts into
 * the new cluster, and any other node of the old one stops for good.
 */
public final class Rescue {
    private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);

    /** For so long, founders call the voters that were given up. After that they tell only those that call them. */
    private static final long WARNING_MICROS = TimeUnit.DAYS.toMicros(7);

    /** A node that was given up tells the others so many times before it stops, since they may reach no survivor. */
    private static final int FAREWELLS = 5;

    private static final int MOST_CALLS = 8;

    private final Env env;
    private final Border border;
    private final Supplier<NodeRemains.Builder> remains;
    private final Runnable restart;
    private final RescueFiles files;
    private final List<RescueCall> calls = new ArrayList<>();

    /** The one that made this node's cluster. It is empty if none did, or if the node joined later. */
    private final Succession origin;

    /** The one that has ended this node's cluster. */
    private @Nullable Succession end;

    private long held;
    private int farewells;

    /** Fails on a node that was given up. */
    public Rescue(Env env, Border border, Supplier<NodeRemains.Builder> remains, Runnable restart) {
        this.env = env;
        this.border = border;
        this.remains = remains;
        this.restart = restart;
        files = new RescueFiles(env.disk());
        files.checkNotGivenUp();
        origin = files.succession().orElse(Succession.getDefaultInstance());
        held = files.held();
        if (held != 0) {
            border.hold();
            LOG.warn(describe());
        }
    }

    /** The actors that answer besides the agent. The log no longer changes once the node is held. */
    static List<Integer> askedAt(Stage stage) {
        return stage == Stage.LOOK || stage == Stage.HOLD
                ? List.of(Address.SEQUENCER, Address.LEDGER)
                : List.of(Address.LEDGER);
    }

    static void send(Env env, String node, RescueMessage.Builder message) {
        env.send(
                new Address(node, Address.AGENT),
                Envelope.newBuilder().setRescue(message).build());
    }

    /** Takes the plan that the operator has confirmed, if any, and the only cluster that may be recovered, or 0. */
    public void recover(String confirmed, long named, Reply<RecoverReply> reply) {
        calls.removeIf(RescueCall::isOver);
        if (origin.hasReport() && Plan.parse(origin.getReport().getPlan()).fulfils(Plan.parse(confirmed))) {
            reply.done(origin.getReport());
        } else if (!border.hasJoined()) {
            reply.done(RecoverReply.newBuilder()
                    .setRefusal(env.self().node() + " has an empty folder. Ask a node that has the cluster's data.")
                    .build());
        } else if (named != 0 && named != border.cluster()) {
            reply.done(RecoverReply.newBuilder()
                    .setRefusal(env.self().node() + " is of the cluster " + ClusterId.text(border.cluster())
                            + ", and not of " + ClusterId.text(named) + ".")
                    .build());
        } else if (calls.size() >= MOST_CALLS) {
            reply.unavailable(MOST_CALLS + " calls of recover are under way already.");
        } else {
            var call = new RescueCall(
                    env,
                    Stream.concat(origin.getFormerList().stream(), Stream.of(border.cluster()))
                            .toList(),
                    confirmed,
                    reply);
            calls.add(call);
            call.tick();
        }
    }

    /** What a held node should tell its operator, or else nothing. */
    public String describe() {
        return held == 0
                ? ""
                : "This node has left its cluster for a recovery that has not ended. Run `starling recover` again. If the cluster serves without this node, empty its folder instead.";
    }

    public void onMessage(Address from, Envelope envelope) {
        RescueMessage message = envelope.getRescue();
        switch (message.getBodyCase()) {
            case ASK -> onAsk(envelope);
            case NODE, LOG, LEDGER -> calls.forEach(call -> call.onAnswer(from, message));
            case SUCCESSION -> onSuccession(message.getSuccession());
            case BODY_NOT_SET -> {}
        }
    }

    /** Returns whether the sender's cluster and this one have a recovery between them. */
    public boolean onForeign(String node, Envelope message) {
        Succession theirs = message.getRescue().getSuccession();
        if (isAbandoned(theirs, message.getCluster())) {
            tell(node, origin.toBuilder().addFormer(message.getCluster()).build());
        } else if (message.getRescue().hasSuccession()) {
            onSuccession(theirs);
        } else if (origin.getFormerList().contains(message.getCluster())) {
            tell(node, origin);
        } else if (held != 0 && !message.hasRescue()) {
            send(env, node, RescueMessage.newBuilder());
        } else {
            return false;
        }
        return true;
    }

    /** Whether that cluster can never serve, since this node was to be among its founders and has been recovered otherwise. */
    private boolean isAbandoned(Succession attempt, long cluster) {
        return isFounderOf(attempt)
                && attempt.getReport().getClusterId().equals(ClusterId.text(cluster))
                && !origin.getFormerList().contains(cluster)
                && origin.getFormerList().containsAll(attempt.getFormerList());
    }

    private boolean isFounderOf(Succession succession) {
        return succession.getGroup().getFounders().getVotersList().stream()
                .anyMatch(seat -> seat.getNode().equals(env.self().node()));
    }

    /** Takes whether a leader polls this node. */
    public void tick(boolean led) {
        if (end != null && held == 0) {
            tellAll(remains.get().getVotersList(), end);
            if (++farewells == FAREWELLS) {
                files.checkNotGivenUp();
            }
        } else if (isFounderOf(origin)) {
            if (!led) {
                tellAll(origin.getReport().getSurvivorsList(), origin);
            }
            if (env.wallMicros() - origin.getState().getEntry().getSnapshot() < WARNING_MICROS) {
                tellAll(origin.getGroup().getGivenUpList(), origin);
            }
        }
    }

    private void onAsk(Envelope envelope) {
        RescueAsk ask = envelope.getRescue().getAsk();
        if (!border.hasJoined() || end != null) {
            return;
        } else if (ask.getStage() != Stage.LOOK && ask.getPlan() != held) {
            LOG.warn("This node leaves its cluster, which {} recovers on an operator's word.", ask.getAsker());
            held = ask.getPlan();
            files.hold(held);
            border.hold();
        }
        askedAt(ask.getStage()).forEach(slot -> env.send(new Address(env.self().node(), slot), envelope));
        send(
                env,
                ask.getAsker(),
                RescueMessage.newBuilder()
                        .setQuestion(envelope.getRescue().getQuestion())
                        .setNode(remains.get().setHeld(held).addAllFormer(origin.getFormerList())));
    }

    /** A survivor that another call has held since belongs to that one. */
    private void onSuccession(Succession next) {
        boolean named = held != 0
                && next.getReport().getSurvivorsList().contains(env.self().node())
                && next.getReport().getFormerClusterId().equals(ClusterId.text(border.cluster()));
        if (end != null || !next.getFormerList().contains(border.cluster()) || (named && next.getPlan() != held)) {
            return;
        }
        String id = next.getReport().getClusterId();
        Invariant.check(
                border.hasJoined(),
                "The cluster that this node's --cluster-id names has been recovered as %s. Give it that id.",
                id);
        end = next;
        if (named) {
            env.level().raiseTo(next.getState().getEntry().getReconfiguration().getLevel());
            files.store(next);
            LOG.warn("The cluster is recovered as {}, and this node restarts into it.", id);
            restart.run();
        } else {
            border.hold();
            held = 0;
            files.giveUpFor(ClusterId.parse(id));
            tick(false);
        }
    }

    private void tellAll(List<String> nodes, Succession succession) {
        nodes.forEach(node -> tell(node, succession));
    }

    /** Whoever is no survivor needs only the ids. */
    private void tell(String node, Succession succession) {
        Succession news = succession.getReport().getSurvivorsList().contains(node)
                ? succession
                : Succession.newBuilder()
                        .addAllFormer(succession.getFormerList())
                        .setReport(RecoverReply.newBuilder()
                                .setClusterId(succession.getReport().getClusterId()))
                        .build();
        send(env, node, RescueMessage.newBuilder().setSuccession(news));
    }
}
