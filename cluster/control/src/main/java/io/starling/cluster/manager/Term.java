package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Membership;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.members.Shortages;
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
import io.starling.cluster.wire.MapReport;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Poll;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.model.RequestIds;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One spell of managing: polls the members, advises the cutter, and has one change of configuration under way at most. */
final class Term {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
    private static final long STATUS_NANOS = MILLISECONDS.toNanos(100);
    private static final long LOST_POLL_NANOS = MILLISECONDS.toNanos(5_000);
    private static final long NEVER_NANOS = MILLISECONDS.toNanos(3_600_000);
    private static final long UNKNOWN_AGE = -1;
    /** The status takes a tenth of the thread's time at most. */
    private static final int REST_PER_STATUS = 10;

    private static final String OUTDATED =
            "it has joined, or another request for it has come, since this one began. Look at the status, and ask again";

    private final Env env;
    private final NodeSettings settings;
    private final long id;
    private final Configuration configuration;
    private final Roll roll;
    private final ClusterTime time;
    private final Planner planner;
    private final Views views;
    private final MapPlanner maps;
    private final SpaceWatch spaces;
    private final SoleVoter soleVoter;
    private final ClusterMeters meters;

    /** A drain is answered only once the change that has it is committed. */
    private final Set<Caller> drainsAsked = new LinkedHashSet<>();

    private final Set<Caller> drainsProposed = new LinkedHashSet<>();

    private CutNews news;
    private SourceNames sources;
    private List<String> witnesses;
    private OptionalLong majorityNanos = OptionalLong.empty();
    private Distance distance;
    private boolean changing;
    private boolean hurried;

    /** It takes long to poll a large cluster, so that waits for the first cut, or for the first tick. */
    private boolean pollsAll;

    private @Nullable ByteString status;
    private long statusDueNanos;
    private long lostDueNanos;
    private boolean stopped;

    /** All copies of one request have the same {@code requestId}, through whichever nodes they come. */
    private record Caller(String node, long id, long requestId, DrainRequest request, String refusal) {
        static Caller of(String node, AdminCall call) {
            long given = RequestIds.hash(call.getDrain().getRequestId());
            return new Caller(node, call.getId(), given == 0 ? call.getId() : given, call.getDrain(), "");
        }

        Caller refused(String why) {
            return new Caller(node, id, requestId, request, why);
        }
    }

    Term(Env env, NodeSettings settings, long id, Elected elected, ClusterMeters meters) {
        this.env = env;
        this.settings = settings;
        this.id = id;
        this.meters = meters;
        long now = env.nanos();
        configuration = Configuration.of(elected.getConfiguration(), elected.getVersion());
        news = elected.getNews();
        sources = SourceNames.of(news);
        roll = new Roll(configuration, env.random(), id, now);
        roll.onReconfigured(now);
        witnesses = Witnesses.among(configuration.members());
        lostDueNanos = now + LOST_POLL_NANOS;
        time = new ClusterTime(roll, news, now);
        views = new Views(configuration);
        maps = new MapPlanner(
                configuration,
                node -> roll.of(node).map(contact -> contact.beat().getMaps()).orElse(MapReport.getDefaultInstance()));
        spaces = new SpaceWatch(news.getStep());
        soleVoter = new SoleVoter(configuration, env.notes(), settings.name(), news);
        distance = roll.distance(configuration.members().size(), now);
        // The cuts wait for the voters' answers, and for nothing else.
        news.getVotersList().forEach(voter -> poll(voter, false));
        planner = new Planner(
                configuration, roll, views, maps, settings.name(), env.incarnation(), env.level(), env.random(), now);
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
            views.update().forEach(node -> roll.hurry(node, env.nanos()));
            changing = false;
            hurried = true;
            statusDueNanos = env.nanos();

            drainsProposed.forEach(this::answerWithStatus);
            drainsProposed.clear();
        }
    }

    void onMember(String node, MemberMessage message) {
        if (message.hasHeartbeat()) {
            onHeartbeat(node, message.getHeartbeat());
        } else if (message.hasCall()) {
            onCall(node, message.getCall());
        }
    }

    void onIdle() {
        if (hurried) {
            work();
        }
    }

    private void onHeartbeat(String node, Heartbeat beat) {
        if (beat.getCluster() != 0 && beat.getCluster() != configuration.cluster()) {
            send(node, MemberMessage.newBuilder().setForeign(configuration.cluster()));
        } else if (planner.membership.admission.refuses(beat)) {
            send(node, MemberMessage.newBuilder().setLone(true));
        } else {
            boolean tookView = roll.of(node)
                    .filter(contact -> beat.getView() > contact.beat().getView())
                    .isPresent();
            roll.onHeartbeat(node, beat, env.nanos());
            if (tookView
                    && roll.of(node).filter(contact -> lacksView(node, contact)).isPresent()) {
                poll(node, false);
            }
            if (beat.hasLedger()) {
                soleVoter.onLedger(node, beat.getLedger(), news);
                spaces.onLedger(beat.getLedger());
            }
            hurried |= majorityNanos.isEmpty() || !news.hasTimeOffsetMicros();
        }
    }

    /** A call that gets no answer is made again. */
    private void onCall(String node, AdminCall call) {
        var caller = Caller.of(node, call);
        long now = env.nanos();
        Optional<NodeRecord> named = planner.membership.named(call.getDrain());
        if (majorityNanos.isEmpty()) {
            String refusal = soleVoter
                    .obstacle()
                    .orElseGet(() -> Problems.ofNoMajority(configuration, roll, recentSize(now), settings.name(), now));
            answer(caller, AdminAnswer.newBuilder().setRefusal(refusal));
        } else if (Stream.concat(drainsAsked.stream(), drainsProposed.stream())
                .anyMatch(waiting -> waiting.requestId == caller.requestId)) {
            return;
        } else if (named.isPresent() && !configuration.hasTaken(caller.requestId) && !isStrayStop(node, call)) {
            onDrain(caller, named.get(), call.getDrain());
        } else if (!planner.membership.retiredBy(call.getDrain()).isEmpty()
                && !configuration.hasTaken(caller.requestId)) {
            onRetire(caller, call.getDrain());
        } else if (call.getDrain().getUndo() && isUnfinished(call.getDrain())) {
            refuseForAbsent(caller, "it is absent. Undo its drain once it has returned");
        } else if (planner.upgrades.ask(call.getUpgrade())) {
            hurried = true;
        } else if (news.hasTimeOffsetMicros() && configuration.cluster() != 0) {
            answerWithStatus(caller);
        }
    }

    /** A process that says that it stops does not speak for another of its name. */
    private boolean isStrayStop(String node, AdminCall call) {
        return call.getDrain().getBrief()
                && call.getDrain().getNode().equals(node)
                && !configuration.isMember(node, call.getIncarnation());
    }

    private void onDrain(Caller caller, NodeRecord member, DrainRequest request) {
        if (request.getSeen() != 0 && planner.membership.awaitsWord(member)) {
            return;
        } else if (planner.membership.isOutdated(request, member)) {
            boolean isMet = !member.getCrowdedOut()
                    && member.getDrain() == (request.getUndo() ? NodeRecord.Drain.NONE : NodeRecord.Drain.FULL);
            answerWithStatus(isMet ? caller : caller.refused(OUTDATED));
            return;
        }
        boolean begins = !request.getUndo()
                && !request.getBrief()
                && planner.membership.drainOf(member) != NodeRecord.Drain.FULL;
        if (begins && !planner.hasHeardAll()) {
            return;
        }
        Optional<String> refusal = begins ? planner.drains.refusal(member, news) : Optional.empty();
        if (refusal.isEmpty()) {
            planner.membership.drain(member, request, caller.requestId, env.nanos());
            drainsAsked.add(caller);
            hurried = true;
        } else if (request.getSeen() == 0) {
            answerWithStatus(caller.refused(refusal.get()));
        } else {
            planner.membership.refuseDrain(member);
            drainsAsked.add(caller.refused(refusal.get()));
            hurried = true;
        }
    }

    private ByteString describeRefusal(Caller caller) {
        ClusterStatus.Builder refused = describe(env.nanos()).toBuilder();
        String name = planner.membership
                .named(caller.request)
                .map(Configuration::name)
                .orElse("");
        refused.getNodesBuilderList().stream()
                .filter(node -> node.getName().equals(name))
                .forEach(node -> node.setDrainObstacle(caller.refusal));
        return refused.build().toByteString();
    }

    private void onRetire(Caller caller, DrainRequest request) {
        Optional<String> refusal = planner.drains.refusalToRetire(request);
        if (refusal.isEmpty()) {
            planner.membership.retire(request, caller.requestId);
            drainsAsked.add(caller);
            hurried = true;
        } else if (planner.hasHeardAll()) {
            refuseForAbsent(caller, refusal.get());
        }
    }

    private void refuseForAbsent(Caller caller, String why) {
        ClusterStatus refused = describe(env.nanos()).toBuilder()
                .addLost(NodeStatus.newBuilder()
                        .setName(caller.request.getNode())
                        .setDrainObstacle(why))
                .build();
        answer(caller, AdminAnswer.newBuilder().setStatus(refused.toByteString()));
    }

    private boolean isUnfinished(DrainRequest request) {
        return !request.getNode().isEmpty()
                && planner.drains
                        .unfinished()
                        .anyMatch(node ->
                                List.of(Configuration.name(node), node.getApi()).contains(request.getNode()));
    }

    private ClusterStatus describe(long nowNanos) {
        return new StatusReport(configuration, roll, planner, news, settings.name(), nowNanos).build();
    }

    private void answerWithStatus(Caller caller) {
        if (!caller.refusal.isEmpty()) {
            answer(caller, AdminAnswer.newBuilder().setStatus(describeRefusal(caller)));
            return;
        }
        long now = env.nanos();
        if (status == null || now - statusDueNanos >= 0) {
            status = describe(now).toByteString();
            statusDueNanos = now + Math.max(STATUS_NANOS, REST_PER_STATUS * (env.nanos() - now));
        }
        answer(caller, AdminAnswer.newBuilder().setStatus(status.concat(receipt(caller))));
    }

    /** The status has no trace of what was retired, so its caller gets one more entry, which says that it is drained. */
    private ByteString receipt(Caller caller) {
        if (isUnfinished(caller.request)) {
            return ByteString.EMPTY;
        }
        return configuration.hasTaken(caller.requestId)
                        && planner.membership.named(caller.request).isEmpty()
                        && !caller.request.getUndo()
                        && !caller.request.getBrief()
                ? ClusterStatus.newBuilder()
                        .addLost(NodeStatus.newBuilder()
                                .setName(caller.request.getNode())
                                .setDraining(true)
                                .setDrained(true))
                        .build()
                        .toByteString()
                : ByteString.EMPTY;
    }

    private void answer(Caller caller, AdminAnswer.Builder answer) {
        send(caller.node(), MemberMessage.newBuilder().setAnswer(answer.setId(caller.id())));
    }

    private void tick() {
        if (!stopped) {
            env.schedule(TICK_NANOS, this::tick);
            pollsAll = true;
            work();
        }
    }

    private void work() {
        hurried = false;
        if (pollsAll) {
            poll();
        }
        long now = env.nanos();
        majorityNanos =
                soleVoter.obstacle().isPresent() ? OptionalLong.empty() : roll.majorityNanos(recentSize(now), now);
        var advice = Advice.newBuilder()
                .setRoundNanos(planner.pace.roundNanos(configuration))
                .setTripNanos(distance.getTripNanos())
                .putAllSlowStandbys(roll.slowStandbys(now))
                .setGrowthLimit(planner.fullness.growthLimit());
        majorityNanos.ifPresent(advice::setMajorityNanos);
        time.advise(advice, news.getVotersList(), now);
        if (!pollsAll && time.hasStarted()) {
            pollsAll = true;
            env.execute(this::poll);
        }
        advice.setHostLag(planner.pace.latest());
        tell(advice);
        if (majorityNanos.isPresent() && news.hasTimeOffsetMicros() && !changing) {
            Reconfiguration change = planner.plan(news, advice, time.micros(now), now);
            changing = !change.equals(Reconfiguration.getDefaultInstance());
            if (changing) {
                advice.setChange(change).setVersion(configuration.version());
            }
            if (!planner.membership.hasDrains()) {
                // Without a change the node has just gone, which the caller learns when it asks again.
                drainsProposed.addAll(changing ? drainsAsked : Set.of());
                drainsAsked.clear();
            }
            if (changing || advice.getVotersCount() > 0) {
                tell(advice);
                meters.update(configuration, planner, news, new Shortages(roll.answering(env.nanos())));
                meters.update(new FenceSummary(roll, news.getSnapshot(), env.nanos()).status());
            }
        }
    }

    private int recentSize(long nowNanos) {
        return planner.membership.recentSize(time.micros(nowNanos));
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
            configuration.losses().forEach(loss -> due.add(Configuration.name(loss.getNode())));
        }
        distance = roll.distance(recentSize(env.nanos()), env.nanos());
        due.forEach(node -> poll(node, due.size() > known.size() && !known.contains(node)));
    }

    private void poll(String node, boolean onlyForMembers) {
        var poll = Poll.newBuilder()
                .setCluster(configuration.cluster())
                .setOnlyForMembers(onlyForMembers)
                .setLevel(env.level().current())
                .setTerm(id)
                .setSentNanos(env.nanos())
                .setStep(news.getStep())
                .setTime(news.hasTimeOffsetMicros() ? time.micros(env.nanos()) : 0)
                .addAllVoters(news.getVotersList());
        spaces.onlyDefault().ifPresent(poll::setOnlyDefault);
        maps.ordersFor(node).ifPresent(poll::setMaps);
        roll.of(node)
                .filter(contact -> contact.beat().getSources() != sources.hash())
                .ifPresent(contact -> poll.setSources(sources.all()));
        roll.of(node).filter(contact -> lacksView(node, contact)).ifPresent(contact -> addView(poll, node, contact));
        NodeRecord member = configuration.member(node);
        if (member != null) {
            roll.of(node)
                    .flatMap(contact -> Membership.untoldDrain(member, contact))
                    .ifPresent(poll::setDrained);
        }
        if (member != null && Configuration.isGateway(member)) {
            addAges(poll);
            roll.distanceOf(node, distance).ifPresent(poll::setDistance);
        }
        send(node, MemberMessage.newBuilder().setPoll(poll));
    }

    /** One view is on its way at a time. A gateway's is large, and polls that queued behind repeats would find it silent. */
    private boolean lacksView(String node, Contact contact) {
        return !contact.awaitsView() && views.hasNewerThan(node, contact.beat().getView());
    }

    private void addView(Poll.Builder poll, String node, Contact contact) {
        poll.setView(views.newerThan(node, contact.beat().getView()).orElseThrow())
                .setIncarnation(contact.node().getPeer().getIncarnation());
        contact.onViewSent(poll.getSentNanos());
    }

    private void addAges(Poll.Builder poll) {
        configuration.keepers().forEach(node -> poll.putKeeperAges(node, ageOf(node)));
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

    private void send(String node, MemberMessage.Builder message) {
        env.send(
                new Address(node, Address.AGENT),
                Envelope.newBuilder().setMember(message).build());
    }
}
