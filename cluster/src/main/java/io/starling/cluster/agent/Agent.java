package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Platform;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.Lead;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.SequencerMessage;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's one link to the sequencer's leader. */
public final class Agent implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

    /** Reports that come closer together than this share a heartbeat. */
    private static final long LEAST_GAP_NANOS = MICROSECONDS.toNanos(1_500);

    private static final long LOST_NANOS = MILLISECONDS.toNanos(1_200);
    private static final int LOST_PERIODS = 5;
    private static final long DEPOSED_NANOS = MILLISECONDS.toNanos(300);
    private static final long USAGE_NANOS = MILLISECONDS.toNanos(200);

    /** Often enough that the transport keeps the connections. A new leader would else make two for every member. */
    private static final long KNOCK_NANOS = SECONDS.toNanos(20);

    private final Env env;
    private final NodeSettings settings;
    private final Platform platform;
    private final NodeRecord record;
    private final Reports reports = new Reports();
    private final Coverage coverage = new Coverage();
    private final AdminCalls admin;
    private Platform.Usage usage;
    private List<String> voters = List.of();
    private @Nullable String leader;
    private long cluster;
    private long leaderNumber;
    private long leaderNanos;
    private long leaderSentNanos;
    private long view;
    private long snapshot;
    private long periodNanos = MILLISECONDS.toNanos(80);
    private long sentNanos;
    private long usageNanos;
    private long lateNanos;
    private boolean urgent;
    private boolean standby;
    private boolean sendScheduled;
    private boolean turnedAway;

    public Agent(Env env, NodeSettings settings, Platform platform) {
        this.env = env;
        this.settings = settings;
        this.platform = platform;
        record = NodeRecord.newBuilder()
                .setPeer(Peer.newBuilder().setNode(settings.name()).setIncarnation(env.incarnation()))
                .setApi(settings.api())
                .setMachine(settings.machine())
                .setZone(settings.zone())
                .setHosts(settings.regionHosts())
                .setMayVote(settings.roles().contains(NodeSettings.Role.VOTER))
                .setMayKeepCopies(settings.roles().contains(NodeSettings.Role.LEDGER))
                .build();
        admin = new AdminCalls(env, this::toLeader);
        cluster = ClusterIdFile.read(env.disk());
        usage = platform.usage();
        usageNanos = env.nanos();
        sentNanos = env.nanos();
        leaderNanos = env.nanos() - LOST_NANOS;
        env.execute(() -> tick(env.nanos()));
        env.repeat(KNOCK_NANOS, this::knock);
    }

    public AdminPort admin() {
        return admin;
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasReport()) {
            reports.onReport(from.slot(), message.getReport(), env.nanos());
            urgent |= !message.getReport().hasQueries()
                    && !(standby && message.getReport().hasWrites());
            return;
        }
        SequencerMessage body = message.getSequencer();
        switch (body.getBodyCase()) {
            case LEAD -> onLead(from.node(), body.getLead());
            case ANSWER -> admin.onAnswer(body.getAnswer());
            case SEEK -> onSeek(from);
            case LEADER -> onHint(body.getLeader());
            case FOREIGN -> onForeign(from.node(), body.getForeign());
            case HEARTBEAT, CALL, KNOCK, BODY_NOT_SET -> {}
        }
    }

    @Override
    public void onIdle() {
        if (!urgent || sendScheduled) {
            return;
        }
        long waitNanos = sentNanos + LEAST_GAP_NANOS - env.nanos();
        if (waitNanos <= 0) {
            sendHeartbeat(false);
        } else {
            sendScheduled = true;
            env.schedule(waitNanos, () -> sendScheduled = false);
        }
    }

    private void onLead(String from, Lead lead) {
        if (cluster != 0 && lead.getCluster() != cluster) {
            onForeign(from, lead.getCluster());
            return;
        }
        boolean changed = !from.equals(leader);
        if (changed && lead.getNumber() < leaderNumber && env.nanos() - leaderNanos < DEPOSED_NANOS) {
            return;
        }
        leader = from;
        leaderNumber = lead.getNumber();
        leaderNanos = env.nanos();
        leaderSentNanos = lead.getSentNanos();
        voters = lead.getVotersList();
        periodNanos = lead.getHeartbeatNanos();
        if (lead.getIncarnation() == env.incarnation()) {
            take(lead);
        }
        if (changed) {
            greetLeader();
        }
    }

    private void take(Lead lead) {
        if (cluster == 0) {
            cluster = lead.getCluster();
            ClusterIdFile.write(env.disk(), cluster);
        }
        if (lead.getView().getVersion() > view) {
            view = lead.getView().getVersion();
            standby = !lead.getView().getStandby().isEmpty();
            urgent = true;
            Envelope message = Envelope.newBuilder().setView(lead.getView()).build();
            for (int slot = Address.LEDGER; slot < Address.FIRST_HOST + settings.regionHosts(); slot++) {
                env.send(new Address(settings.name(), slot), message);
            }
        }
        Cut cut = lead.getCut();
        if (cut.getSnapshot() > snapshot && view >= lead.getNeedsView()) {
            snapshot = cut.getSnapshot();
            if (cut.getShardsCount() > 0) {
                env.send(
                        new Address(settings.name(), Address.LEDGER),
                        Envelope.newBuilder().setCut(cut).build());
            }
            if (settings.gateway()) {
                Envelope message = Envelope.newBuilder()
                        .setCut(coverage.complete(cut, lead.getSettled()))
                        .build();
                env.send(new Address(settings.name(), Address.WRITES), message);
                env.send(new Address(settings.name(), Address.QUERIES), message);
            }
        }
    }

    private void onSeek(Address from) {
        if (leader != null && !isLost()) {
            env.send(from, wrap(SequencerMessage.newBuilder().setLeader(leader)));
        }
    }

    private void onHint(String hinted) {
        if (isLost() && !hinted.equals(leader)) {
            leader = hinted;
            greetLeader();
        }
    }

    private void greetLeader() {
        reports.onNewLeader();
        sendHeartbeat(true);
    }

    private void onForeign(String from, long other) {
        if (!turnedAway && other != 0) {
            turnedAway = true;
            LOG.error(
                    "This node's data belongs to cluster {}, but {} leads cluster {}. Give it that cluster's seeds, or an empty folder.",
                    Long.toHexString(cluster),
                    from,
                    Long.toHexString(other));
        }
    }

    private void tick(long dueNanos) {
        long now = env.nanos();
        lateNanos += (Math.min(now - dueNanos, periodNanos) - lateNanos) / 4;
        if (now - usageNanos > USAGE_NANOS) {
            usageNanos = now;
            usage = platform.usage();
        }
        sendHeartbeat(true);
        if (isLost()) {
            Envelope seek = wrap(SequencerMessage.newBuilder().setSeek(true));
            Stream.concat(settings.seeds().stream(), voters.stream())
                    .distinct()
                    .forEach(node -> env.send(new Address(node, Address.AGENT), seek));
        }
        long nextNanos = env.nanos() + periodNanos;
        env.schedule(periodNanos, () -> tick(nextNanos));
    }

    private void knock() {
        Envelope knock = wrap(SequencerMessage.newBuilder().setKnock(true));
        voters.forEach(voter -> env.send(new Address(voter, Address.SEQUENCER), knock));
    }

    private boolean isLost() {
        return env.nanos() - leaderNanos >= Math.max(LOST_NANOS, LOST_PERIODS * periodNanos);
    }

    private void sendHeartbeat(boolean all) {
        urgent = false;
        sentNanos = env.nanos();
        Heartbeat.Builder beat = Heartbeat.newBuilder()
                .setCluster(cluster)
                .setIncarnation(env.incarnation())
                .setSentNanos(sentNanos)
                .setLeaderAgeNanos(sentNanos - leaderNanos)
                .setLeaderSentNanos(leaderSentNanos)
                .setWallMicros(env.wallMicros())
                .setView(view);
        if (all) {
            beat.setNode(record)
                    .getVitalsBuilder()
                    .setCpuMicros(usage.cpuMicros())
                    .setResidentBytes(usage.residentBytes())
                    .setHeapBytes(platform.heapBytes())
                    .setMessagesSent(usage.messagesSent())
                    .setLateNanos(Math.max(0, lateNanos));
        }
        reports.addTo(beat, all, sentNanos);
        toLeader(SequencerMessage.newBuilder().setHeartbeat(beat));
    }

    private void toLeader(SequencerMessage.Builder message) {
        if (leader != null) {
            env.send(new Address(leader, Address.SEQUENCER), wrap(message));
        }
    }

    private static Envelope wrap(SequencerMessage.Builder message) {
        return Envelope.newBuilder().setSequencer(message).build();
    }
}
