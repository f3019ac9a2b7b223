package io.starling.cluster.sequencer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.StateImage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a follower of a large cluster rehearse a leader's first cut, on a copy of the state and with nothing sent. Code that
 * has never run takes most of a second over that cut, and the whole city would wait.
 */
final class Understudy {
    private static final Logger LOG = LoggerFactory.getLogger(Understudy.class);
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Env env;
    private final NodeSettings settings;
    private Env.@Nullable Lane lane;
    private long dueNanos;
    private boolean rehearsing;

    Understudy(Env env, NodeSettings settings) {
        this.env = env;
        this.settings = settings;
        dueNanos = env.nanos() + PERIOD_NANOS;
    }

    void rehearseIfDue(ClusterState state, Consensus consensus, Sequencer.Past past) {
        if (rehearsing || env.nanos() - dueNanos < 0 || !state.outage().isEmpty()) {
            return;
        }
        rehearsing = true;
        dueNanos = env.nanos() + PERIOD_NANOS;
        lane = lane != null ? lane : env.newLane("understudy");
        StateImage image = state.image();
        var stage = new Stage(env, List.copyOf(consensus.voters()));
        Runnable job = () -> {
            try {
                rehearse(image, stage, settings, past);
            } catch (InvalidProtocolBufferException | RuntimeException e) {
                LOG.warn("A rehearsal failed, so this node may be slower to take the lead", e);
            }
        };
        lane.submit(job, () -> rehearsing = false);
    }

    static void rehearse(StateImage image, Stage stage, NodeSettings settings, Sequencer.Past past)
            throws InvalidProtocolBufferException {
        ClusterState state = ClusterState.of(image);
        var leader = new Leader(stage, settings, state, stage, past, new ClusterMeters(new NoMeters()));
        for (NodeRecord member : state.members().values()) {
            leader.onHeartbeat(Spread.name(member), Heartbeat.parseFrom(heartbeatOf(member, stage.nanos())));
        }
        leader.advance();
        for (ByteString proposal : stage.proposals) {
            StateEntry entry = StateEntry.parseFrom(proposal).toBuilder()
                    .setReconfiguration(Reconfiguration.getDefaultInstance())
                    .build();
            state.apply(entry);
            leader.onApplied(entry);
        }
    }

    private static ByteString heartbeatOf(NodeRecord member, long nowNanos) {
        Heartbeat.Builder beat = Heartbeat.newBuilder()
                .setIncarnation(member.getPeer().getIncarnation())
                .setLeaderSentNanos(nowNanos)
                .setNode(member);
        beat.getVitalsBuilder().setLateNanos(1);
        HostReport.Builder host = beat.addHostsBuilder().getReportBuilder().setSnapshot(1);
        host.addRegionsBuilder().setReady(true);
        return beat.build().toByteString();
    }

    /** A world in which time stands still, and nothing that a leader does has an effect. */
    static final class Stage extends ForwardingEnv implements Consensus {
        final List<ByteString> proposals = new ArrayList<>();

        final List<ByteString> sent = new ArrayList<>();
        private final RandomGenerator random = new SplittableRandom(0);
        private final List<String> voters;
        private final long nanos;

        Stage(Env env, List<String> voters) {
            super(env);
            this.voters = voters;
            nanos = env.nanos();
        }

        @Override
        public void send(Address to, Envelope message) {
            sent.add(message.toByteString());
        }

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {}

        @Override
        public void onMessage(String fromNode, ConsensusMessage message) {}

        @Override
        public void propose(ByteString entry) {
            proposals.add(entry);
        }

        @Override
        public @Nullable String leader() {
            return null;
        }

        @Override
        public List<String> voters() {
            return voters;
        }

        @Override
        public List<String> laggingVoters() {
            return List.of();
        }

        @Override
        public void steerTo(List<String> wanted) {}

        @Override
        public void handOver(String toNode) {}
    }
}
