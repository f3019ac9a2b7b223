package io.starling.cluster.sequencer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.consensus.RaftConsensus;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.SequencerMessage;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.StateImage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The actor that takes part in the Raft group, keeps the replicated state, and leads when it is elected. */
public final class Sequencer implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

    private final Env env;
    private final NodeSettings settings;
    private final Consensus consensus;
    private final ClusterMeters meters;
    private final Understudy understudy;
    private ClusterState state = new ClusterState();
    private Past past;
    private @Nullable Leader leader;

    public Sequencer(Env env, NodeSettings settings) {
        this.env = env;
        this.settings = settings;
        meters = new ClusterMeters(env.meters());
        understudy = new Understudy(env, settings);
        past = new Past("", true, null);
        boolean mayVote = settings.roles().contains(NodeSettings.Role.VOTER);
        consensus = new RaftConsensus(env, settings.seeds(), mayVote, new Machine());
    }

    static void sendToAgent(Env env, String node, SequencerMessage.Builder message) {
        env.send(
                new Address(node, Address.AGENT),
                Envelope.newBuilder().setSequencer(message).build());
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        SequencerMessage body = message.getSequencer();
        if (message.hasConsensus()) {
            consensus.onMessage(from.node(), message.getConsensus());
            // Replaying its own log after a restart tells a node nothing about how lately the cluster ran.
            if (leader == null && from.node().equals(consensus.leader())) {
                past = new Past(from.node(), false, past.lastCut());
            }
        } else if (body.hasKnock()) {
            sendToAgent(env, from.node(), body.toBuilder());
        } else if (leader != null && body.hasHeartbeat()) {
            leader.onHeartbeat(from.node(), body.getHeartbeat());
        } else if (leader != null && body.hasCall()) {
            leader.onCall(from.node(), body.getCall());
        }
    }

    @Override
    public void onIdle() {
        var patience = new Patience(state.members().size(), settings.feedMicros());
        if (leader != null) {
            leader.advance();
        } else if (consensus.leader() != null && patience.isLarge() && !patience.crowded()) {
            understudy.rehearseIfDue(state, consensus, past);
        }
    }

    /**
     * What this node saw of the leader before it.
     *
     * @param cold whether it has seen none since it started
     * @param lastCut the last entry that it saw being made
     */
    record Past(String leader, boolean cold, SnapshotClock.@Nullable Reading lastCut) {}

    private final class Machine implements Consensus.Machine {
        @Override
        public void apply(ByteString bytes, boolean ofThisTerm) {
            StateEntry entry = parse(StateEntry.parser(), bytes);
            if (!state.apply(entry)) {
                return;
            }
            var now = new SnapshotClock.Reading(state.snapshot(), env.nanos());
            if (leader != null) {
                leader.onApplied(entry);
                past = new Past("", false, now);
            } else if (ofThisTerm) {
                // Hearing from a leader is not enough: it may die before its first cut has set the time.
                past = new Past(past.leader(), past.cold(), now);
            }
        }

        @Override
        public ByteString image() {
            return state.image().toByteString();
        }

        @Override
        public void restore(ByteString image) {
            onLeading(false);
            state = image.isEmpty() ? new ClusterState() : ClusterState.of(parse(StateImage.parser(), image));
        }

        @Override
        public void onLeading(boolean leading) {
            if (leader != null) {
                LOG.info("No longer leading the sequencer");
                leader.stop();
                leader = null;
                meters.clear();
            }
            if (leading) {
                LOG.info("Leading the sequencer from entry {}", state.number());
                leader = new Leader(env, settings, state, consensus, past, meters);
            }
        }

        private static <T> T parse(Parser<T> parser, ByteString bytes) {
            try {
                return parser.parseFrom(bytes);
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("The sequencer's log holds a record that this version cannot read", e);
            }
        }
    }
}
