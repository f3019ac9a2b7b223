package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.consensus.Lead;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.sources.Watermarks;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.tickets.Speakers;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.Elected;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LeaderMessage;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.StateEntry;
import java.util.Optional;

/** The cutter's side of its talk with the manager, which runs on a thread of its own so that it never holds up a cut. */
final class ManagerLink {
    private static final long NEWS_NANOS = MILLISECONDS.toNanos(100);

    private final Env env;
    private final ClusterState state;
    private final Lead consensus;
    private final Pulses pulses;
    private final SnapshotClock clock;
    private final GatewayLogs logs;
    private final Watermarks watermarks;
    private final Speakers speakers;
    private final long term;

    private Advice advice = Advice.getDefaultInstance();
    private Advice withChange = Advice.getDefaultInstance();
    private long newsNanos;
    private long paceNanos;
    private long firstSnapshot;

    ManagerLink(
            Env env,
            ClusterState state,
            Lead consensus,
            Pulses pulses,
            SnapshotClock clock,
            GatewayLogs logs,
            Watermarks watermarks,
            Speakers speakers) {
        this.env = env;
        this.state = state;
        this.consensus = consensus;
        this.pulses = pulses;
        this.clock = clock;
        this.logs = logs;
        this.watermarks = watermarks;
        this.speakers = speakers;
        term = env.random().nextLong() | 1;
        send(LeaderMessage.newBuilder()
                .setElected(Elected.newBuilder()
                        .setConfiguration(state.configuration().whole())
                        .setVersion(state.configuration().version())
                        .setNews(news())));
    }

    void stop() {
        send(LeaderMessage.newBuilder().setDeposed(true));
    }

    Advice advice() {
        return advice;
    }

    /** The change that the manager wants, until it has been committed. */
    Optional<Reconfiguration> change() {
        return withChange.hasChange()
                        && withChange.getVersion() == state.configuration().version()
                ? Optional.of(withChange.getChange())
                : Optional.empty();
    }

    void onAdvice(LeaderMessage message) {
        if (message.getTerm() != term) {
            return;
        }
        advice = message.getAdvice();
        withChange = advice.hasChange() ? advice : withChange;
        clock.onAdvice(advice, env.nanos());
        if (env.nanos() - newsNanos > NEWS_NANOS) {
            send(LeaderMessage.newBuilder().setNews(news()));
        }
        if (!advice.getSuccessor().isEmpty()) {
            consensus.handOver(advice.getSuccessor());
        } else if (advice.getVotersCount() > 0) {
            consensus.steerTo(advice.getVotersList());
        }
    }

    void onApplied(StateEntry entry) {
        firstSnapshot = firstSnapshot == 0 ? entry.getSnapshot() : firstSnapshot;
        if (entry.hasReconfiguration()) {
            for (NodeRecord node : entry.getReconfiguration().getJoinedList()) {
                if (node.getAdmission() == state.configuration().version()) {
                    consensus.introduceTo(node.getPeer().getNode());
                }
            }
            send(LeaderMessage.newBuilder().setNews(news().setChange(entry.getReconfiguration())));
        }
    }

    void onPublished(long sinceLastNanos) {
        paceNanos += (sinceLastNanos - paceNanos) / 8;
    }

    private CutNews.Builder news() {
        newsNanos = env.nanos();
        CutNews.Builder news = CutNews.newBuilder()
                .setStep(state.number())
                .setSnapshot(state.snapshot())
                .setStored(state.commit().getStored())
                .setClockGapMicros(state.commit().getClockGapMicros())
                .addAllDowntimes(state.downtimes())
                .addAllVoters(consensus.voters())
                .addAllLaggingVoters(consensus.laggingVoters())
                .addAllRefusing(speakers.late())
                .addAllLateSenders(speakers.lateSenders())
                .addAllTrailing(logs.trailing())
                .addAllLagging(logs.lagging())
                .addAllFollowing(logs.following(newsNanos))
                .setFirstSnapshot(firstSnapshot)
                .setDelayNanos(pulses.delayNanos())
                .setUsualDelayNanos(pulses.usualDelayNanos())
                .setPaceNanos(paceNanos);
        clock.offsetMicros().ifPresent(news::setTimeOffsetMicros);
        logs.overloadedNanos().ifPresent(news::setOverloadedNanos);
        watermarks.describe(news);
        return news;
    }

    private void send(LeaderMessage.Builder message) {
        env.send(
                new Address(env.self().node(), Address.MANAGER),
                Envelope.newBuilder().setLeader(message.setTerm(term)).build());
    }
}
