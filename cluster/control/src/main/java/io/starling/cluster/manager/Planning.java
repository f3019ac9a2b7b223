package io.starling.cluster.manager;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.members.Shortages;
import io.starling.cluster.maps.MapPlanner;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.AdminCall;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.Elected;
import io.starling.cluster.wire.MapOrders;
import io.starling.cluster.wire.MapReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Runs the planner, the views and the operators' calls in turns on a thread of their own. These take long in a large cluster,
 * and the polls that keep the gateways' leases going must not wait for them.
 *
 * <p>They have their own configuration and roll, which catch up as a turn begins. One turn runs at a time, and nothing else
 * touches them meanwhile. One change of configuration is under way at most.
 */
final class Planning {
    /** A view for the process that holds this version. */
    record Delivery(Peer process, long held, View view) {}

    /**
     * @param pace the part of each advice that comes from the planner
     * @param decision a change, and who should vote or lead
     * @param fullDisks as in a poll
     */
    record Outcome(
            Advice pace,
            Optional<Advice> decision,
            List<Delivery> views,
            Map<String, MapOrders> mapOrders,
            String fullDisks,
            List<Desk.Answer> answers) {}

    /** What the leader knew as a turn began. */
    record Moment(CutNews news, boolean hasMajority, long timeMicros, long nanos) {}

    private final Env.Lane lane;
    private final ClusterMeters meters;
    private final Configuration configuration;
    private final Roll roll;
    private final Views views;
    private final Planner planner;
    private final Desk desk;
    private final ProblemWatch problems;
    private boolean changing;
    private String fullDisks = "";

    /** These wait for the next turn, and belong to the actor's thread. */
    private final List<Reconfiguration> committed = new ArrayList<>();

    private final List<Desk.Call> calls = new ArrayList<>();
    private boolean planWanted;
    private boolean viewsWanted;
    private boolean busy;

    Planning(Env env, Env.Lane lane, NodeSettings settings, Elected elected, ClusterMeters meters) {
        this.lane = lane;
        this.meters = meters;
        long now = env.nanos();
        var random = new SplittableRandom(env.random().nextLong());
        configuration = Configuration.of(elected.getConfiguration(), elected.getVersion());
        roll = new Roll(configuration, random, 0, now);
        views = new Views(configuration);
        var maps = new MapPlanner(
                configuration,
                node -> roll.of(node).map(contact -> contact.beat().getMaps()).orElse(MapReport.getDefaultInstance()));
        planner = new Planner(
                configuration, roll, views, maps, settings.name(), env.incarnation(), env.level(), random, now);
        desk = new Desk(configuration, roll, planner, settings.name(), env::nanos);
        problems = new ProblemWatch(LoggerFactory.getLogger(Problems.class), meters.problems, env::nanos);
    }

    /** Only between turns. */
    Advice pace() {
        return Advice.newBuilder()
                .setRoundNanos(planner.pace.roundNanos(configuration))
                .setStreamingRoundNanos(planner.pace.streamingRoundNanos())
                .setGrowthLimit(planner.fullness.growthLimit())
                .setHostLag(planner.pace.latest())
                .build();
    }

    void onCommitted(Reconfiguration change) {
        committed.add(change);
    }

    void onCall(String node, AdminCall call) {
        calls.add(new Desk.Call(node, call));
    }

    void wantPlan() {
        planWanted = true;
    }

    void wantViews() {
        viewsWanted = true;
    }

    boolean isDue() {
        return !busy && (planWanted || viewsWanted || !calls.isEmpty());
    }

    /** The outcome comes on the actor's thread. */
    void beginTurn(Roll heard, Moment moment, Consumer<Outcome> then) {
        roll.copy(heard);
        List<Reconfiguration> changes = List.copyOf(committed);
        List<Desk.Call> asked = List.copyOf(calls);
        boolean plans = planWanted;
        boolean delivers = viewsWanted || !changes.isEmpty();
        committed.clear();
        calls.clear();
        planWanted = false;
        viewsWanted = false;
        busy = true;
        var outcome = new Outcome[1];
        lane.submit(() -> outcome[0] = turn(changes, asked, plans, delivers, moment), () -> {
            busy = false;
            then.accept(outcome[0]);
        });
    }

    private Outcome turn(
            List<Reconfiguration> changes, List<Desk.Call> asked, boolean plans, boolean delivers, Moment moment) {
        desk.begin(moment.news, moment.nanos);
        if (!changes.isEmpty()) {
            changes.forEach(configuration::apply);
            views.update();
            changing = false;
            desk.onReconfigured();
        }
        asked.forEach(each -> desk.onCall(each.node(), each.call()));
        Optional<Advice> decision =
                (plans || desk.isHurried()) && moment.hasMajority && moment.news.hasTimeOffsetMicros() && !changing
                        ? decide(moment)
                        : Optional.empty();
        if (plans) {
            fullDisks =
                    new FullDisks(configuration, roll, moment.nanos).refusal().orElse("");
            problems.lookIfDue(() -> problemsAt(moment));
        }
        return new Outcome(
                pace(), decision, delivers ? lackingViews() : List.of(), mapOrders(), fullDisks, desk.takeAnswers());
    }

    private List<String> problemsAt(Moment moment) {
        if (!moment.hasMajority) {
            return List.of(
                    "This node leads, but hears from too few nodes to serve. `starling status` names the others.");
        }
        return desk.canDescribe() ? GatewayProblems.withOthers(desk.describe()) : List.of();
    }

    private Optional<Advice> decide(Moment moment) {
        var advice = Advice.newBuilder();
        Reconfiguration change = planner.plan(moment.news, advice, moment.timeMicros, moment.nanos);
        changing = !change.equals(Reconfiguration.getDefaultInstance());
        desk.onPlanned(changing);
        if (changing) {
            advice.setChange(change).setVersion(configuration.version());
        } else if (advice.getVotersCount() == 0) {
            return Optional.empty();
        }
        meters.update(configuration, planner, moment.news, new Shortages(roll.answering(moment.nanos)));
        meters.update(new FenceSummary(roll, moment.news.getSnapshot(), moment.nanos).status());
        return Optional.of(advice.build());
    }

    private Map<String, MapOrders> mapOrders() {
        Map<String, MapOrders> orders = new HashMap<>();
        for (NodeRecord member : configuration.members()) {
            String name = Configuration.name(member);
            planner.maps.ordersFor(name).ifPresent(own -> orders.put(name, own));
        }
        return orders;
    }

    /** One view is on its way at a time. A gateway's is large, and polls that queued behind repeats would find it silent. */
    private List<Delivery> lackingViews() {
        List<Delivery> lacking = new ArrayList<>();
        for (NodeRecord member : configuration.members()) {
            roll.of(member).filter(contact -> !contact.awaitsView()).ifPresent(contact -> {
                long held = contact.beat().getView();
                views.newerThan(Configuration.name(member), held)
                        .ifPresent(view -> lacking.add(new Delivery(member.getPeer(), held, view)));
            });
        }
        return lacking;
    }
}
