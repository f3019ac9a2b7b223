package io.starling.cluster.sequencer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.consensus.RaftConsensus;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.KeepAlives;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.tickets.Speakers;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LeaderMessage;
import io.starling.cluster.wire.LogRemains;
import io.starling.cluster.wire.Rehearse;
import io.starling.cluster.wire.RescueMessage;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.StateImage;
import io.starling.cluster.wire.Word;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The actor that takes part in the Raft group, keeps the replicated state, and cuts while it leads. */
public final class Sequencer implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

    private final Env env;
    private final Consensus consensus;
    private final CutMeters meters;
    private final Pulses pulses;
    private final Speakers speakers;

    private ClusterState state = new ClusterState();
    private @Nullable Cutter cutter;
    private boolean rehearsed;
    private String lastLeader = "";

    public Sequencer(Env env, NodeSettings settings) {
        this.env = env;
        meters = new CutMeters(env);
        speakers = new Speakers(env.nanos());
        boolean mayVote = settings.roles().contains(NodeSettings.Role.VOTER);
        var setup = new RaftConsensus.Setup(settings.seeds(), mayVote, settings.clusterId() != 0);
        consensus = new RaftConsensus(env, setup, new Machine());
        pulses = new Pulses(env, consensus::voters);
    }

    /** Any thread may ask. */
    public Consensus.Log log() {
        return consensus.log();
    }

    /** Any thread may call {@link Consensus#leave} through this. */
    public void leave(Runnable done) {
        env.execute(() -> consensus.leave(done));
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (cutter != null || (message.hasConsensus() && from.node().equals(consensus.leader()))) {
            speakers.onLed(env.nanos());
        }
        if (message.getConsensus().hasPulse()) {
            pulses.onPulse(from.node(), message.getConsensus().getPulse());
        } else if (message.hasConsensus()) {
            consensus.onMessage(from.node(), message.getConsensus());
        } else if (message.hasRescue()) {
            answerRescue(message.getRescue());
        } else if (message.hasKeepAlive()) {
            onKeepAlive(from);
        } else if (message.hasWords()) {
            message.getWords().getWordsList().forEach(word -> onWord(from, word));
        } else if (cutter != null && message.hasCuts()) {
            cutter.onMessage(from, message.getCuts());
        } else if (cutter != null && message.hasLeader()) {
            cutter.onAdvice(message.getLeader());
        }
    }

    @Override
    public void onForeign(Address from, Envelope message) {
        if (message.getConsensus().hasStanding()) {
            consensus.onForeign(from.node(), message.getConsensus().getStanding());
        }
    }

    @Override
    public void onIdle() {
        if (cutter != null) {
            cutter.advance();
        } else {
            String leader = consensus.leader();
            lastLeader = leader == null || leader.equals(env.self().node()) ? lastLeader : leader;
            rehearseIfDue();
        }
    }

    private void onWord(Address from, Word word) {
        if (cutter != null) {
            cutter.onWord(from, word);
        } else {
            speakers.onWord(word, env.nanos());
        }
    }

    /** Its own agent says when a voter should open the connections that it would need as the leader. */
    private void onKeepAlive(Address from) {
        if (from.node().equals(env.self().node()) && from.slot() == Address.AGENT) {
            Configuration configuration = state.configuration();
            configuration.keepers().forEach(node -> KeepAlives.send(env, new Address(node, Address.LEDGER)));
            configuration
                    .gateways()
                    .forEach(node -> KeepAlives.send(env, new Address(Configuration.name(node), Address.WRITES)));
        }
    }

    private void answerRescue(RescueMessage ask) {
        Consensus.StoredLog log = consensus.stored();
        ClusterState all = stateOf(log.image());
        log.entries().forEach(entry -> all.apply(parse(StateEntry.parser(), entry)));
        var answer = RescueMessage.newBuilder()
                .setQuestion(ask.getQuestion())
                .setLog(LogRemains.newBuilder()
                        .setSeat(log.seat())
                        .setEnd(log.end())
                        .setState(all.image()));
        env.send(
                new Address(ask.getAsk().getAsker(), Address.AGENT),
                Envelope.newBuilder().setRescue(answer).build());
    }

    private static ClusterState stateOf(ByteString bytes) {
        return bytes.isEmpty() ? new ClusterState() : ClusterState.of(parse(StateImage.parser(), bytes));
    }

    /** A sole voter always leads, and nobody takes over from one of two. */
    private void rehearseIfDue() {
        if (!rehearsed
                && state.commit().getWritersCount() > 0
                && consensus.voters().size() > 2
                && consensus.voters().contains(env.self().node())) {
            rehearsed = true;
            var script = Rehearse.newBuilder().setState(state.image()).addAllVoters(consensus.voters());
            env.send(
                    new Address(env.self().node(), Address.MANAGER),
                    Envelope.newBuilder()
                            .setLeader(LeaderMessage.newBuilder().setRehearse(script))
                            .build());
        }
    }

    static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The sequencer's log holds a record that this version cannot read", e);
        }
    }

    private final class Machine implements Consensus.Machine {
        @Override
        public void apply(ByteString bytes, boolean ofThisTerm) {
            StateEntry entry = parse(StateEntry.parser(), bytes);
            boolean applied = state.apply(entry);
            takeLevel();
            if (applied && cutter != null) {
                cutter.onApplied(entry);
            }
        }

        @Override
        public ByteString image() {
            return state.image().toByteString();
        }

        @Override
        public void restore(ByteString image) {
            onLeading(false);
            state = stateOf(image);
            takeLevel();
        }

        /** An outdated one is the log's past, which the folder's level may lag. Its cluster migrates from either. */
        private void takeLevel() {
            int level = state.configuration().level();
            if (!env.level().isOutdated(level)) {
                env.level().raiseTo(level);
            }
        }

        @Override
        public boolean allowsVoters(List<String> voters, List<String> next) {
            return state.configuration().places().keepsVotesSpread(voters, next);
        }

        @Override
        public void onLeading(boolean leading) {
            if (cutter != null) {
                LOG.info("No longer leading the sequencer");
                cutter.stop();
                cutter = null;
            }
            if (leading) {
                rehearsed = true;
                LOG.info("Leading the sequencer from step {}", state.number());
                cutter = new Cutter(env, state, consensus, pulses, speakers, meters, lastLeader);
            }
        }
    }
}
