package io.starling.cluster.env;

import io.starling.cluster.wire.Envelope;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Keeps clusters apart. Whatever a node's actors send to another node names their cluster, and they get only what
 * names the same one. An address proves nothing, since another cluster may run where a member once did.
 *
 * <p>Each message also names its sender's {@link Level}, so that no node gets anything of a level before its folder has it.
 * A node that awaits a level names none. It takes no part in a cluster that still runs at an outdated one, so such a cluster
 * elects a leader of this release only once most of its voters run this release.
 */
public final class Border implements Spawner {
    /** That of the folder, before any actor could raise it. */
    public final int levelAtStart;

    private final Spawner platform;
    private final Level level;
    private final RoadMaps maps = new RoadMaps();

    /** Nothing crosses until the node has looked for its cluster's id on its disk. */
    private volatile boolean open;

    private volatile long cluster;

    private volatile boolean joined;

    private volatile boolean held;
    private volatile boolean warned;

    public Border(Spawner platform, Level level) {
        this.platform = platform;
        this.level = level;
        levelAtStart = level.current();
    }

    /** Takes the id of the node's cluster, or 0 if it may join any, and whether it has ever been a member. */
    public void open(long id, boolean member) {
        joined = member;
        cluster = id;
        open = true;
    }

    public boolean hasJoined() {
        return joined;
    }

    /** Takes the node out of its cluster's work for good. Its actors then get only what a recovery needs. */
    public void hold() {
        held = true;
    }

    public long cluster() {
        return cluster;
    }

    @Override
    public <A extends Actor> A spawn(int slot, Function<Env, A> constructor) {
        return platform.spawn(slot, env -> new Checked<>(env, constructor)).actor;
    }

    /** A call from another cluster may be from the recovered one. */
    private boolean servesRecovery(Address from, Envelope message) {
        return message.hasRescue()
                || (message.hasLedger() && from.slot() == Address.LEDGER)
                || (message.getCluster() != 0 && message.getCluster() != cluster);
    }

    /** Founding and joining need these before both nodes know the id. Raft and the cuts name their own group. */
    private static boolean needsNoId(Envelope message) {
        return switch (message.getBodyCase()) {
            case CONSENSUS, CUTS, KEEP_ALIVE, WORDS -> true;
            case MEMBER -> !message.getMember().hasCall() || message.getCluster() == 0;
            default -> false;
        };
    }

    /** A recovery must find such a sender, so that it does not give up a node that runs. */
    private boolean keepsOut(Address from, Envelope message) {
        boolean outdated = joined
                && level.isAwaited()
                && message.getLevel() != 0
                && level.isOutdated(message.getLevel())
                && !message.hasRescue();
        if (outdated && !warned) {
            warned = true;
            LoggerFactory.getLogger(Border.class)
                    .warn(
                            "This node waits, since {} runs an earlier release at level {}. To upgrade, stop all nodes and"
                                    + " start them on this release. To go back, start this node on the earlier release.",
                            from.node(),
                            message.getLevel());
        }
        return outdated;
    }

    private final class Checked<A extends Actor> implements Actor {
        private final String self;
        private final A actor;

        Checked(Env env, Function<Env, A> constructor) {
            self = env.self().node();
            actor = constructor.apply(new Stamping(env));
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            if (held && !servesRecovery(from, message)) {
                return;
            } else if (from.node().equals(self)) {
                actor.onMessage(from, message);
            } else if (open) {
                onRemote(from, message, cluster);
            }
        }

        private void onRemote(Address from, Envelope message, long own) {
            if (own == 0 || message.getCluster() == 0) {
                if (needsNoId(message)) {
                    actor.onMessage(from, message);
                }
            } else if (message.getCluster() == own) {
                // Nothing of an unknown level is read. The agent's next message then stops the node.
                if ((message.getLevel() <= level.newest() || message.hasMember()) && !keepsOut(from, message)) {
                    // A node that is never admitted may go to another cluster. Its agent takes the level when it joins.
                    if (joined || !message.hasMember()) {
                        level.raiseTo(message.getLevel());
                    }
                    actor.onMessage(from, message);
                }
            } else {
                actor.onForeign(from, message);
            }
        }

        @Override
        public void onRoom(Address to) {
            actor.onRoom(to);
        }

        @Override
        public void onLoss(Address to) {
            actor.onLoss(to);
        }

        @Override
        public void onIdle() {
            actor.onIdle();
        }
    }

    private final class Stamping extends ForwardingEnv {
        Stamping(Env env) {
            super(env);
        }

        @Override
        public RoadMaps maps() {
            return maps;
        }

        @Override
        public Level level() {
            return level;
        }

        @Override
        public void send(Address to, Envelope message, Traffic traffic) {
            if (held && !servesRecovery(self(), message)) {
                return;
            } else if (to.node().equals(self().node())) {
                super.send(to, message, traffic);
            } else if (open) {
                super.send(
                        to,
                        message.toBuilder()
                                .setCluster(cluster)
                                .setLevel(joined && !level.isAwaited() ? level.current() : 0)
                                .build(),
                        traffic);
            }
        }
    }
}
