package io.starling.cluster.node;

import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.RecoverRequest;
import io.starling.cluster.agent.Agent;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Platform;
import io.starling.cluster.ledger.FullDisk;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.rescue.Survivors;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Sets one cluster up: repeats {@code init} until it has succeeded, and never runs it again. */
public final class Operator {
    private final InitRequest request;
    private boolean founded;

    /** Whether a sole seed starts as the one survivor of a recovery, since only such a cluster of one may grow. */
    public boolean soleSeedHasSurvived = true;

    /** Gives the limits for each start of a node that cannot be recovered, from the size of its heap. */
    public LongFunction<MirrorLimits> mirrorLimits = MirrorLimits::forHeap;

    /** @param replaced the ids of clusters in which the nodes ran before */
    public Operator(String... replaced) {
        request = InitRequest.newBuilder().addAllReplace(List.of(replaced)).build();
    }

    /** While there is no cluster, every seed gets its own call, so that the calls race. */
    public Node start(NodeSettings settings, Platform platform) {
        return start(settings, platform, Level.unstored());
    }

    public Node start(NodeSettings settings, Platform platform, Level level) {
        return onStarted(
                settings, Node.start(settings, platform, level, mirrorLimits.apply(platform.heapBytes()), () -> {
                    throw new IllegalStateException("This node cannot be recovered.");
                }));
    }

    /** The same for a node that can be recovered. The task starts it again, once it has crashed for that. */
    public Node start(NodeSettings settings, SimNode machine, Level level, Runnable startAgain) {
        if (soleSeedHasSurvived && settings.seeds().equals(List.of(settings.name()))) {
            Survivors.mark(machine.disk(Address.AGENT));
        }
        Agent.finishRecovery(settings, machine::disk);
        new FullDisk(machine.disk(Address.LEDGER), settings.events(), machine.heapBytes()).makeRoom();
        return onStarted(
                settings,
                Node.start(
                        settings,
                        machine.boot(),
                        level,
                        () -> machine.inProcess(() -> {
                            machine.crash();
                            startAgain.run();
                        })));
    }

    private Node onStarted(NodeSettings settings, Node node) {
        if (settings.seeds().contains(settings.name())) {
            init(node.admin());
        }
        return node;
    }

    /** Repeats {@code recover} until the node, which may restart meanwhile, has answered. */
    public static RecoverReply recover(World world, Supplier<AdminPort> node, String plan) {
        for (int attempt = 0; attempt < 10; attempt++) {
            List<Optional<RecoverReply>> replies = new ArrayList<>();
            AdminPort asked = node.get();
            asked.recover(RecoverRequest.newBuilder().setConfirm(plan).build(), new Reply<>() {
                @Override
                public void done(RecoverReply reply) {
                    replies.add(Optional.of(reply));
                }

                @Override
                public void unavailable(String reason) {
                    replies.add(Optional.empty());
                }
            });
            world.runUntil(() -> !replies.isEmpty() || !asked.equals(node.get()), World.millis(30_000));
            if (!replies.isEmpty() && replies.get(0).isPresent()) {
                return replies.get(0).get();
            }
        }
        throw new AssertionError("recover gets no answer");
    }

    /** Leaves {@code init} to the test. */
    public void dismiss() {
        founded = true;
    }

    public void init(AdminPort node) {
        if (founded) {
            return;
        }
        node.init(request, new Reply<>() {
            @Override
            public void done(InitReply reply) {
                if (reply.hasRefusal()) {
                    throw new IllegalStateException(reply.getRefusal());
                }
                founded = true;
            }

            @Override
            public void unavailable(String reason) {
                init(node);
            }

            @Override
            public boolean isAbandoned() {
                return founded;
            }
        });
    }
}
