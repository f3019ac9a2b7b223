package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.manager.members.Admission;
import io.starling.cluster.manager.members.Census;
import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Membership;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.members.Witnesses;
import io.starling.cluster.maps.MapPlanner;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.SourceNames;
import io.starling.cluster.wire.AdminAnswer;
import io.starling.cluster.wire.AdminCall;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.Distance;
import io.starling.cluster.wire.Elected;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.LeaderMessage;
import io.starling.cluster.wire.MapOrders;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Poll;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** One spell of managing: polls the members, advises the cutter, and passes on what {@link Planning} decides. */
final class Term {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
    private static final long LOST_POLL_NANOS = MILLISECONDS.toNanos(5_000);
    private static final long NEVER_NANOS = MILLISECONDS.toNanos(3_600_000);
    private static final long UNKNOWN_AGE = -1;

    private final Env env;
    private final NodeSettings settings;
    private final long id;
    private final Configuration configuration;
    private final Roll roll;
    private final ClusterTime time;
    private final Census census;
    private final Admission admission;
    private final Planning planning;
    private final SpaceWatch spaces;
    private final SoleVoter soleVoter;

    private CutNews news;
    private SourceNames sources;
    private List<String> witnesses;
    private List<String> hosts;
    private OptionalLong majorityNanos = OptionalLong.empty();
    private Distance distance;
    private Advice pace;
    private Map<String, MapOrders> mapOrders = Map.of();
    private String fullDisks = "";
    private boolean hurried;

    /** It takes long to poll a large cluster, so that waits for the first cut, or for the first tick. */
    private boolean pollsAll;

    private long lostDueNanos;
    private boolean stopped;

    Term(Env env, Env.Lane lane, NodeSettings settings, long id, Elected elected, ClusterMeters meters) {
        this.env = env;
        this.settings = settings;
        this.id = id;
        long now = env.nanos();
        configuration = Configuration.of(elected.getConfiguration(), elected.getVersion());
        news = elected.getNews();
        sources = SourceNames.of(news);
        roll = new Roll(configuration, env.random(), id, now);
        roll.onReconfigured(now);
        witnesses = Witnesses.among(configuration.members());
        hosts = Witnesses.hostsOf(configuration);
        lostDueNanos = now + LOST_POLL_NANOS;
        time = new ClusterTime(roll, news, now);
        census = new Census(configuration);
        admission = new Admission(configuration, roll, settings.name());
        spaces = new SpaceWatch(news.getStep());
        soleVoter = new SoleVoter(configuration, env.notes(), settings.name(), news);
        distance = roll.distance(configuration.members().size(), now);
        // The cuts wait for the voters' answers, and for nothing else.
        news.getVotersList().forEach(voter -> send(voter, pollFor(voter)));
        planning = new Planning(env, lane, settings, elected, meters);
        pace = planning.pace();
        env.schedule(TICK_NANOS, this::tick);
    }

    void stop() {
        stopped = true;
    }

    void onNews(CutNews next) {
        news = next;
        sources = SourceNames.of(news);
        time.onNews(next);
        if (next.hasChange()) {
            configuration.apply(next.getChange());
            soleVoter.onReconfigured(next);
            roll.onReconfigured(env.nanos());
            witnesses = Witnesses.among(configuration.members());
            hosts = Witnesses.hostsOf(configuration);
            planning.onCommitted(next.getChange());
            hurried = true;
        }
    }

    void onMember(String node, MemberMessage message) {
        if (message.hasHeartbeat()) {
            onHeartbeat(node, message.getHeartbeat());
        } else if (message.hasCall()) {
            onCall(node, message.getCall());
        } else if (message.hasPing() && majorityNanos.isPresent()) {
            // On the gateway's clock, the leader was in touch with a majority at this time or later.
            long provedNanos = message.getPingedNanos() - (env.nanos() - majorityNanos.getAsLong());
            send(node, MemberMessage.newBuilder().setPong(true).setPingedNanos(provedNanos));
        }
    }

    void onIdle() {
        if (hurried) {
            work();
        }
        if (planning.isDue()) {
            long now = env.nanos();
            var moment = new Planning.Moment(news, majorityNanos.isPresent(), time.micros(now), now);
            planning.beginTurn(roll, moment, this::onPlanned);
        }
    }

    private void onHeartbeat(String node, Heartbeat beat) {
        if (beat.getCluster() != 0 && beat.getCluster() != configuration.cluster()) {
            send(node, MemberMessage.newBuilder().setForeign(configuration.cluster()));
        } else if (admission.refuses(beat)) {
            send(node, MemberMessage.newBuilder().setLone(true));
        } else {
            boolean tookView = roll.of(node)
                    .filter(contact -> beat.getView() > contact.beat().getView())
                    .isPresent();
            roll.onHeartbeat(node, beat, env.nanos());
            if (tookView) {
                planning.wantViews();
            }
            if (beat.hasLedger()) {
                soleVoter.onLedger(node, beat.getLedger(), news);
                spaces.onLedger(beat.getLedger());
            }
            hurried |= majorityNanos.isEmpty() || !news.hasTimeOffsetMicros();
        }
    }

    private void onCall(String node, AdminCall call) {
        if (majorityNanos.isEmpty()) {
            work(); // The answers that make a majority may have just come.
        }
        if (majorityNanos.isPresent()) {
            planning.onCall(node, call);
            return;
        }
        long now = env.nanos();
        String refusal = soleVoter
                .obstacle()
                .orElseGet(() -> Problems.ofNoMajority(configuration, roll, recentSize(now), settings.name(), now));
        send(
                node,
                MemberMessage.newBuilder()
                        .setAnswer(AdminAnswer.newBuilder().setId(call.getId()).setRefusal(refusal)));
    }

    private void onPlanned(Planning.Outcome outcome) {
        if (stopped) {
            return;
        }
        pace = outcome.pace();
        mapOrders = outcome.mapOrders();
        fullDisks = outcome.fullDisks();
        outcome.decision().ifPresent(decision -> tell(advice().mergeFrom(decision)));
        outcome.views().forEach(this::deliver);
        outcome.answers()
                .forEach(each -> send(each.node(), MemberMessage.newBuilder().setAnswer(each.answer())));
    }

    private void deliver(Planning.Delivery delivery) {
        String node = delivery.process().getNode();
        roll.of(node)
                .filter(contact -> contact.node().getPeer().equals(delivery.process())
                        && contact.beat().getView() == delivery.held())
                .ifPresent(contact -> {
                    Poll.Builder poll = pollFor(node)
                            .setView(delivery.view())
                            .setIncarnation(delivery.process().getIncarnation());
                    contact.onViewSent(poll.getSentNanos());
                    send(node, poll);
                });
    }

    private void tick() {
        if (!stopped) {
            env.schedule(TICK_NANOS, this::tick);
            pollsAll = true;
            planning.wantViews();
            work();
        }
    }

    private void work() {
        hurried = false;
        if (pollsAll) {
            poll();
        }
        tell(advice());
        if (pollsAll) {
            planning.wantPlan();
        } else if (time.hasStarted()) {
            pollsAll = true;
            planning.wantViews();
            env.execute(this::poll);
        }
    }

    private Advice.Builder advice() {
        long now = env.nanos();
        majorityNanos =
                soleVoter.obstacle().isPresent() ? OptionalLong.empty() : roll.majorityNanos(recentSize(now), now);
        Advice.Builder advice =
                pace.toBuilder().setTripNanos(distance.getTripNanos()).putAllSlowStandbys(roll.slowStandbys(now));
        majorityNanos.ifPresent(advice::setMajorityNanos);
        time.advise(advice, news.getVotersList(), now);
        return advice;
    }

    private int recentSize(long nowNanos) {
        return census.recentSize(time.micros(nowNanos));
    }

    private void poll() {
        // An emptied node knows only the seeds, so a sole seed has nobody to ask.
        Set<String> others = new HashSet<>(settings.seeds());
        others.addAll(news.getVotersList());
        List<String> known = roll.takeDue(others, env.nanos());
        Set<String> due = new LinkedHashSet<>(known);
        if (env.nanos() - lostDueNanos >= 0) {
            // All the seeds and voters that a lost node knows of may have gone since.
            lostDueNanos = env.nanos() + LOST_POLL_NANOS;
            configuration.freshLosses().forEach(loss -> due.add(Configuration.name(loss.getNode())));
        }
        distance = roll.distance(recentSize(env.nanos()), env.nanos());
        due.forEach(node ->
                send(node, pollFor(node).setOnlyForMembers(due.size() > known.size() && !known.contains(node))));
    }

    private Poll.Builder pollFor(String node) {
        var poll = Poll.newBuilder()
                .setCluster(configuration.cluster())
                .setLevel(env.level().current())
                .setTerm(id)
                .setSentNanos(env.nanos())
                .setStep(news.getStep())
                .setTime(news.hasTimeOffsetMicros() ? time.micros(env.nanos()) : 0)
                .addAllVoters(news.getVotersList());
        spaces.onlyDefault().ifPresent(poll::setOnlyDefault);
        Optional.ofNullable(mapOrders.get(node))
                .or(() -> MapPlanner.beforeAnyPlan(configuration))
                .ifPresent(poll::setMaps);
        roll.of(node)
                .filter(contact -> contact.beat().getSources() != sources.hash())
                .ifPresent(contact -> poll.setSources(sources.all()));
        NodeRecord member = configuration.member(node);
        if (member != null) {
            poll.setWithdrawn(member.getWithdrawn());
            roll.of(node)
                    .flatMap(contact -> Membership.untoldDrain(member, contact))
                    .ifPresent(poll::setDrained);
        }
        if (member != null && Configuration.isGateway(member)) {
            addAges(node, poll.setFullDisks(fullDisks));
            roll.distanceOf(node, distance).ifPresent(poll::setDistance);
        }
        return poll;
    }

    /** Of many hosts, a gateway pings only those to which its connections have failed. */
    private void addAges(String gateway, Poll.Builder poll) {
        roll.of(gateway).stream()
                .flatMap(contact -> configuration.membersAmong(contact.beat().getUnreachableList()).stream())
                .filter(member -> member.getHosts() > 0 && member.getHealth() != NodeRecord.Health.SILENT)
                .map(Configuration::name)
                .forEach(node -> poll.putKeeperAges(node, ageOf(node)));
        configuration.keepers().forEach(node -> poll.putKeeperAges(node, ageOf(node)));
        hosts.forEach(node -> poll.putKeeperAges(node, ageOf(node)));
        witnesses.forEach(node -> poll.putWitnessAges(node, ageOf(node)));
    }

    /** A new leader knows nothing of a member until that has answered, or has been found silent. */
    private long ageOf(String node) {
        NodeRecord member = configuration.member(node);
        return roll.of(node)
                .filter(Contact::hasAnswered)
                .map(contact -> env.nanos() - contact.answeredNanos())
                .orElse(member == null || member.getHealth() == NodeRecord.Health.SILENT ? NEVER_NANOS : UNKNOWN_AGE);
    }

    private void tell(Advice.Builder advice) {
        env.send(
                new Address(settings.name(), Address.SEQUENCER),
                Envelope.newBuilder()
                        .setLeader(LeaderMessage.newBuilder().setTerm(id).setAdvice(advice))
                        .build());
    }

    private void send(String node, Poll.Builder poll) {
        send(node, MemberMessage.newBuilder().setPoll(poll));
    }

    private void send(String node, MemberMessage.Builder message) {
        env.send(
                new Address(node, Address.AGENT),
                Envelope.newBuilder().setMember(message).build());
    }
}
