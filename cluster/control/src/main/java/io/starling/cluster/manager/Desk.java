package io.starling.cluster.manager;

import com.google.protobuf.ByteString;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.AdminAnswer;
import io.starling.cluster.wire.AdminCall;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import io.starling.model.RequestIds;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Answers the operators' calls for the status, drains and upgrades. It runs on the planner's thread. */
final class Desk {
    private static final String OUTDATED =
            "it has joined, or another request for it has come, since this one began. Look at the status, and ask again";

    record Call(String node, AdminCall call) {}

    record Answer(String node, AdminAnswer answer) {}

    private final Configuration configuration;
    private final Roll roll;
    private final Planner planner;
    private final String self;
    private final KeptStatus status;
    private final List<Answer> answers = new ArrayList<>();

    /** A drain is answered only once the change that has it is committed. */
    private final Set<Caller> drainsAsked = new LinkedHashSet<>();

    private final Set<Caller> drainsProposed = new LinkedHashSet<>();

    private CutNews news = CutNews.getDefaultInstance();
    private long nowNanos;
    private boolean hurried;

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

    Desk(Configuration configuration, Roll roll, Planner planner, String self, LongSupplier clock) {
        this.configuration = configuration;
        this.roll = roll;
        this.planner = planner;
        this.self = self;
        status = new KeptStatus(clock, () -> describe().toByteString());
    }

    /** Comes first in each of the planner's turns. */
    void begin(CutNews latest, long turnNanos) {
        news = latest;
        nowNanos = turnNanos;
        hurried = false;
    }

    void onReconfigured() {
        status.forget();
        drainsProposed.forEach(this::answerWithStatus);
        drainsProposed.clear();
    }

    /** Whether a call of this turn waits for a change. */
    boolean isHurried() {
        return hurried;
    }

    void onPlanned(boolean changes) {
        if (!planner.membership.hasDrains()) {
            // Without a change the node has just gone, which the caller learns when it asks again.
            drainsProposed.addAll(changes ? drainsAsked : Set.of());
            drainsAsked.clear();
        }
    }

    List<Answer> takeAnswers() {
        List<Answer> taken = List.copyOf(answers);
        answers.clear();
        return taken;
    }

    /** A call that gets no answer is made again. */
    void onCall(String node, AdminCall call) {
        var caller = Caller.of(node, call);
        Optional<NodeRecord> named = planner.membership.named(call.getDrain());
        if (Stream.concat(drainsAsked.stream(), drainsProposed.stream())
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
        } else if (canDescribe()) {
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
            planner.membership.drain(member, request, caller.requestId, nowNanos);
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
        ClusterStatus.Builder refused = describe().toBuilder();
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
        ClusterStatus refused = describe().toBuilder()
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

    boolean canDescribe() {
        return news.hasTimeOffsetMicros() && configuration.cluster() != 0;
    }

    ClusterStatus describe() {
        return new StatusReport(configuration, roll, planner, news, self, nowNanos).build();
    }

    private void answerWithStatus(Caller caller) {
        if (!caller.refusal.isEmpty()) {
            answer(caller, AdminAnswer.newBuilder().setStatus(describeRefusal(caller)));
            return;
        }
        answer(caller, AdminAnswer.newBuilder().setStatus(status.at(nowNanos).concat(receipt(caller))));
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
        answers.add(new Answer(caller.node(), answer.setId(caller.id()).build()));
    }
}
