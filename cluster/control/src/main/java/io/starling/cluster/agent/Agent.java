package io.starling.cluster.agent;

import static io.starling.model.Invariant.check;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Border;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.KeepAlives;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Platform;
import io.starling.cluster.maps.MapKeeper;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.rescue.Rescue;
import io.starling.cluster.rescue.RescueFiles;
import io.starling.cluster.spaces.Broker;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.tickets.Doorkeeper;
import io.starling.cluster.tickets.Herald;
import io.starling.cluster.tickets.Voice;
import io.starling.cluster.tickets.Witness;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.NodeRemains;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Poll;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.Seat;
import io.starling.model.ClusterId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's link to the manager: answers its polls with the node's reports, and hands its views to the other actors. */
public final class Agent implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

    /** On average. A fixed period would fall in step with those in which a kernel rations CPU, and never be late. */
    private static final long TICK_NANOS = MILLISECONDS.toNanos(240);

    /** Often enough that the transport keeps the connections. */
    private static final long KEEP_ALIVE_NANOS = SECONDS.toNanos(20);

    private static final int MOST_NAMES = 16;

    private final Env env;
    private final NodeSettings settings;
    private final Platform platform;
    private final Border border;
    private final NodeRecord record;
    private final Reports reports = new Reports();
    private final NamesFile votersFile;
    private final SourcesFile sourcesFile;
    private final DrainFile drainFile;
    private final Acquaintances acquaintances;
    private final Witness witness;
    private final Broker broker;
    private final Optional<Herald> herald;
    private final Optional<Doorkeeper> doorkeeper;
    private final Leadership leadership;
    private final Affiliation affiliation;
    private final boolean restarted;
    private final Founding founding;
    private final Rescue rescue;
    private final AdminCalls admin;
    private final CutWatch cuts;
    private final Reach reach;
    private final MapKeeper maps;
    private final DoubleConsumer levelGauge;

    private final KeptTime time = new KeptTime();
    private final NotedTime notedTime;

    private Poll poll = Poll.getDefaultInstance();
    private final HeldView view = new HeldView();
    private long lateNanos;
    private long keepAliveNanos;
    private boolean urgent;
    private boolean warned;

    public Agent(
            Env env,
            NodeSettings settings,
            Platform platform,
            Border border,
            Supplier<Consensus.Log> log,
            Optional<Voice> voice,
            Runnable restart) {
        this.env = env;
        this.settings = settings;
        this.platform = platform;
        this.border = border;
        record = NodeRecord.newBuilder()
                .setPeer(Peer.newBuilder().setNode(settings.name()).setIncarnation(env.incarnation()))
                .setApi(settings.api())
                .setRelease(env.level().release())
                .setNewestLevel(env.level().newest())
                .setMachine(settings.machine())
                .setZone(settings.zone())
                .setHosts(settings.regionHosts())
                .setEager(settings.eager())
                .setMachineCores(platform.machineCores())
                .setMayVote(settings.roles().contains(NodeSettings.Role.VOTER))
                .setMayKeepCopies(settings.roles().contains(NodeSettings.Role.LEDGER))
                .build();
        votersFile = new NamesFile(env, NamesFile.VOTERS);
        sourcesFile = new SourcesFile(env);
        drainFile = new DrainFile(env);
        notedTime = new NotedTime(env, platform);
        leadership = new Leadership(env, settings.seeds(), votersFile.names());
        check(
                log.get() != Consensus.Log.DAMAGED || leadership.knowsOthers(),
                "The sequencer's log is corrupt in its first record, and this node knows of no other. If its cluster has"
                        + " others, name them in --seeds. If not, restore a backup into a new cluster.");
        affiliation = new Affiliation(env.disk(), env.notes(), settings.clusterId());
        restarted = affiliation.stored() != 0;
        if (restarted) {
            affiliation.checkVouchedFor(border.levelAtStart);
            affiliation.join(affiliation.stored());
        }
        founding = new Founding(env, settings, affiliation, () -> log.get() == Consensus.Log.BLANK);
        rescue = new Rescue(env, border, this::remains, restart);
        var mapsFile = new MapsFile(env);
        maps = new MapKeeper(env, platform::mapFolder, mapsFile.read(), mapsFile::save, () -> urgent = true);
        cuts = new CutWatch(LOG, env.nanos());
        admin = new AdminCalls(env, leadership, cuts, founding, rescue, drainFile, maps, reports::describe);
        reach = new Reach(env, platform);
        if (settings.gateway()) {
            reach.start();
        }
        border.open(affiliation.own(), restarted);
        acquaintances = new Acquaintances(env, leadership);
        broker = new Broker(env);
        witness = new Witness(env, acquaintances);
        doorkeeper = voice.map(own -> new Doorkeeper(env, own));
        herald = voice.map(
                own -> new Herald(env, own, acquaintances, new OverdueFile(env, platform.uptime(), own)::save));
        levelGauge = env.meters().gauge("level", "The level at which this node runs. `starling upgrade` raises it.");
        env.meters()
                .gauges("release_level", "The newest level that this node's release knows.", "release")
                .accept(Map.of(record.getRelease(), (double) record.getNewestLevel()));
        keepAliveNanos = env.nanos() + env.random().nextLong(KEEP_ALIVE_NANOS / 4);
        env.execute(() -> tick(env.nanos()));
    }

    /** Ends a recovery that the node has restarted for, if any. It comes before any actor starts. */
    public static void finishRecovery(NodeSettings settings, IntFunction<Disk> diskOfSlot) {
        Disk disk = diskOfSlot.apply(Address.AGENT);
        var files = new RescueFiles(disk);
        files.succession()
                .filter(next -> next.getFormerList().contains(Affiliation.storedOn(disk)))
                .ifPresent(next -> {
                    files.carryOut(next, settings, diskOfSlot);
                    NamesFile.write(
                            disk,
                            NamesFile.VOTERS,
                            next.getGroup().getFounders().getVotersList().stream()
                                    .map(Seat::getNode)
                                    .toList());
                    Affiliation.succeed(disk, ClusterId.parse(next.getReport().getClusterId()));
                });
    }

    public AdminPort admin() {
        return admin;
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasReport()) {
            if (message.getReport().hasLedger()
                    && !reports.hasReadDisk()
                    && view.get().getVersion() != 0) {
                view.handOut(env, true);
            }
            urgent |= reports.onReport(message.getReport());
            if (message.getReport().hasQueries()) {
                env.send(new Address(settings.name(), Address.WRITES), message);
            }
            return;
        }
        if (message.getLedger().hasSpaces()) {
            broker.onMessage(from.node(), message.getLedger().getSpaces());
            return;
        }
        if (message.hasMapPull()) {
            maps.onMessage(from, message.getMapPull());
            return;
        }
        if (message.hasRescue()) {
            rescue.onMessage(from, message);
            return;
        }
        acquaintances.onHeard(from.node());
        if (message.hasWords() || message.hasSieve()) {
            onTestimony(from, message);
            return;
        }
        if (message.getCluster() != border.cluster() && message.getCluster() != 0) {
            founding.onCalledBy(message.getCluster());
        }
        MemberMessage body = message.getMember();
        switch (body.getBodyCase()) {
            case POLL -> onPoll(from.node(), body.getPoll());
            case ANSWER -> admin.onAnswer(body.getAnswer());
            case SEEK -> leadership.onSeek(from);
            case LEADER -> urgent |= leadership.onHint(from.node(), body.getLeader());
            case PING -> reach.onPing(from, body);
            case PONG -> reach.onPong(from, body);
            case ASK_TIES -> founding.onQuestion(from, body.getAskTies());
            case TIES -> founding.onAnswer(from.node(), body.getTies());
            case FOREIGN -> warnOf(from.node(), body.getForeign());
            case LONE -> founding.onRefusedBy(from.node());
            case HEARTBEAT, CALL, BODY_NOT_SET -> {}
        }
    }

    @Override
    public void onForeign(Address from, Envelope message) {
        if (rescue.onForeign(from.node(), message)) {
            return;
        } else if (message.getMember().hasSeek()) {
            var answer = MemberMessage.newBuilder().setForeign(border.cluster());
            env.send(from, Envelope.newBuilder().setMember(answer).build());
        } else {
            warnOf(from.node(), message.getCluster());
        }
    }

    @Override
    public void onIdle() {
        if (urgent) {
            urgent = false;
            leadership.send(MemberMessage.newBuilder().setHeartbeat(heartbeat()));
        }
    }

    private void onTestimony(Address from, Envelope message) {
        if (message.getWords().hasEcho()) {
            herald.ifPresent(own -> own.onEcho(from, message.getWords().getEcho()));
        } else if (message.hasWords()) {
            message.getWords().getWordsList().forEach(word -> witness.onWord(from, word, time.micros(env.nanos())));
        } else if (from.slot() == Address.WRITES) {
            herald.ifPresent(own -> own.ask(message.getSieve()));
        } else {
            witness.onSieve(message.getSieve(), view.get());
        }
    }

    private void onPoll(String from, Poll next) {
        if (border.cluster() != 0 && next.getCluster() != border.cluster()) {
            warnOf(from, next.getCluster());
            return;
        } else if ((border.cluster() == 0 && next.getOnlyForMembers()) || !leadership.onPoll(from, next)) {
            return;
        }
        if (affiliation.stored() == 0 && next.getCluster() != 0) {
            env.level().checkRunsAt(next.getLevel());
            if (border.levelAtStart > next.getLevel()) {
                // As a member it would raise all others.
                warnOnce(
                        "This node does not join, since its folder is marked with level %d and the cluster is at level %d. Empty the folder."
                                .formatted(border.levelAtStart, next.getLevel()));
                return;
            }
        }
        if (settings.gateway() && !next.getFullDisks().equals(poll.getFullDisks())) {
            env.send(
                    new Address(settings.name(), Address.WRITES),
                    Envelope.newBuilder()
                            .setReport(Report.newBuilder().setFullDisks(next.getFullDisks()))
                            .build());
        }
        poll = next.toBuilder().clearView().build();
        reach.onPoll(from, next);
        admin.onPoll(next);
        doorkeeper.ifPresent(own -> own.onOrder(next.getWithdrawn()));
        if (border.cluster() != 0) {
            votersFile.save(next.getVotersList());
            sourcesFile.save(next.getSources());
            // Only to a member does a poll without orders say that there are no maps.
            if (next.hasMaps() || view.get().getVersion() != 0) {
                maps.onOrders(next.getMaps());
            }
            if (next.hasDrained()) {
                drainFile.onWord(border.cluster(), next.getDrained());
            }
        }
        urgent = true;
        if (next.getTime() != 0) {
            time.onTold(next.getTime(), env.nanos());
            notedTime.save(time.micros(env.nanos()));
        }
        if (next.getIncarnation() == env.incarnation() && view.take(next.getView())) {
            if (affiliation.stored() == 0) {
                env.level().raiseTo(next.getLevel());
                affiliation.joinEmpty(next.getCluster());
                border.open(next.getCluster(), true);
            }
            admin.onView(view.get());
            founding.onJoined(next.getCluster());
            reach.onView(view.get());
            maps.onView(view.get());
            view.handOut(env, reports.hasReadDisk());
            herald.ifPresent(own -> acquaintances.onView(view.get()));
        }
        herald.ifPresent(own -> own.onPoll(from, next.getTime()));
    }

    private void warnOf(String from, long other) {
        if (other != 0) {
            warnOnce(
                    "This node belongs to cluster %x, but %s belongs to cluster %x, and is ignored. If this node is the stray one, give it its own cluster's seeds, or an empty folder."
                            .formatted(border.cluster(), from, other));
        }
    }

    private void warnOnce(String text) {
        if (!warned) {
            warned = true;
            LOG.error("{}", text);
        }
    }

    private void tick(long dueNanos) {
        levelGauge.accept(env.level().current());
        rescue.tick(!leadership.isLost());
        maps.tick();
        long now = env.nanos();
        cuts.tick(
                affiliation.stored() != 0 && reports.hasReadDisk() && !leadership.seesCuts(),
                leadership::whyNoCuts,
                now);
        lateNanos += (Math.min(now - dueNanos, TICK_NANOS) - lateNanos) / 8;
        if (leadership.isLost() || leadership.isAmong(platform.unreachable())) {
            leadership.seek();
        } else if (now - keepAliveNanos >= 0) {
            keepAliveNanos = now + KEEP_ALIVE_NANOS;
            sendKeepAlives();
        }
        long delayNanos = leadership.hasJustLost()
                ? TICK_NANOS / 3
                : TICK_NANOS / 2 + env.random().nextLong(TICK_NANOS);
        env.schedule(delayNanos, () -> tick(now + delayNanos));
    }

    private void sendKeepAlives() {
        for (String voter : poll.getVotersList()) {
            KeepAlives.send(
                    env, new Address(voter, voter.equals(settings.name()) ? Address.SEQUENCER : Address.MANAGER));
        }
    }

    private Heartbeat.Builder heartbeat() {
        long now = env.nanos();
        Platform.Usage usage = platform.usage();
        Heartbeat.Builder beat = Heartbeat.newBuilder()
                .setCluster(border.cluster())
                .setNode(record)
                .setTerm(poll.getTerm())
                .setPolledNanos(poll.getSentNanos())
                .setWallMicros(env.wallMicros())
                .setTime(time.micros(now))
                .setNotedTime(time.micros(now) == 0 ? notedTime.micros() : 0)
                .setView(view.get().getVersion())
                .setDrained(drainFile.isDrainedBy(border.cluster()))
                .setRestarted(restarted)
                .setWithdrawn(doorkeeper.filter(Doorkeeper::isShut).isPresent())
                .setRecovered(affiliation.isRecovered())
                .setSources(sourcesFile.names().hash())
                .addAllUnreachable(some(reach.worstFirst(platform.unreachable())))
                .addAllSeekers(some(leadership.seekers()));
        beat.getVitalsBuilder()
                .setCpuMicros(usage.cpuMicros())
                .setResidentBytes(usage.residentBytes())
                .setMessagesSent(usage.messagesSent())
                .setHeapBytes(platform.heapBytes())
                .addAllBacklogged(some(platform.backlogged()))
                .setComplaint(admin.complaint())
                .setLateNanos(Math.max(0, lateNanos));
        reports.addTo(beat, now);
        maps.report().ifPresent(beat::setMaps);
        return beat;
    }

    private NodeRemains.Builder remains() {
        Set<String> members = new TreeSet<>(leadership.seekers());
        view.get().getShardsList().forEach(shard -> members.addAll(shard.getReplicasList()));
        view.get().getGatewaysList().forEach(gateway -> members.add(gateway.getNode()));
        view.get()
                .getRegionsList()
                .forEach(region -> members.add(region.getOwner().getNode()));
        return NodeRemains.newBuilder()
                .setNode(record)
                .addAllVoters(leadership.known().toList())
                .addAllMembers(members)
                .setSources(sourcesFile.names().all())
                .setMaps(maps.remembered())
                .setLed(leadership.seesCuts() && !view.get().getOutage().startsWith(Configuration.LACKS_SHARDS))
                .setTime(time.micros(env.nanos()))
                .setWallMicros(env.wallMicros());
    }

    private static List<String> some(List<String> nodes) {
        return nodes.subList(0, Math.min(nodes.size(), MOST_NAMES));
    }
}
