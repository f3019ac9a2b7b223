package io.starling.cluster.queries;

import io.starling.api.v1.GatewayStatus;
import io.starling.api.v1.Query;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.PartialFrame;
import io.starling.cluster.wire.RegionMessage;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.View;
import io.starling.model.geo.Footprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The actor that answers a gateway's queries, standing and one-shot, from the regions. */
public final class QueryGateway implements Actor, QueryPort {
    private static final Logger LOG = LoggerFactory.getLogger(QueryGateway.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIGRATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The rest after a full turn of planning, which keeps a flood of watches from swamping the hosts. */
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final int HEAP_PARTS_FOR_STANDING = 5;
    private static final int HEAP_PARTS_FOR_ONE_SHOTS = 6;
    private static final int HEAP_PARTS_FOR_OPERATIONS = 8;
    private static final int HEAP_PARTS_FOR_A_HOSTS_FRAMES = 32;
    private static final long MOST_QUEUED_BYTES = 48L << 20;

    private final Env env;
    private final long mostQueuedBytes;
    private final Freshness freshness = new Freshness();
    private final Hosts hosts;
    private final Frontier frontier;
    private final Plans plans;
    private final Publisher publisher;
    private final Migration migration;
    private final Streams streams;
    private final Door door;
    private final Inbox inbox;
    private final OneShots oneShots;
    private final GatewayMeters meters;
    private final List<HostLink> due = new ArrayList<>();
    private final List<HostLink> leftBehind = new ArrayList<>();

    private volatile boolean draining;
    private boolean ticking;
    private boolean ticked;
    private boolean migrating;
    private boolean resting;
    private boolean barrierAsked;
    private boolean cutArrived;
    private long reportedNanos;

    /** @param heapBytes the most that the node's heap can hold, of which queries get a share */
    public QueryGateway(Env env, long heapBytes) {
        this.env = env;
        mostQueuedBytes = Math.min(MOST_QUEUED_BYTES, heapBytes / HEAP_PARTS_FOR_A_HOSTS_FRAMES);
        QueryMemory memory = new QueryMemory(heapBytes / HEAP_PARTS_FOR_STANDING);
        Reach reach = new Reach();
        hosts = new Hosts(env);
        frontier = new Frontier(env, freshness);
        plans = new Plans(env, hosts, freshness, reach, memory);
        migration = new Migration(hosts, plans);
        streams = new Streams(env, plans, freshness, memory);
        publisher = new Publisher(env, plans, streams);
        door = new Door(env);
        inbox = new Inbox(env, door, streams, heapBytes / HEAP_PARTS_FOR_OPERATIONS);
        oneShots = new OneShots(env, hosts, freshness, reach, heapBytes / HEAP_PARTS_FOR_ONE_SHOTS);
        meters = new GatewayMeters(env.meters());
        reportedNanos = env.nanos();
        env.repeat(REPORT_NANOS, this::report);
    }

    @Override
    public void query(Query query, Reply<Answers> reply) {
        OneShot shot = new OneShot(Search.of(query), Footprint.of(query), reply, env.nanos());
        door.post(() -> oneShots.add(shot));
    }

    @Override
    public Stream open(Subscriber subscriber) {
        return inbox.open(subscriber);
    }

    @Override
    public Optional<String> unready() {
        return draining
                ? Optional.of("The node is being drained. Try another node.")
                : freshness.lease.refusal(env.nanos());
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        switch (message.getBodyCase()) {
            case VIEW -> onView(message.getView());
            case CUT -> onCut(message.getCut());
            case REGION -> onHostMessage(from, message.getRegion());
            default -> {}
        }
    }

    @Override
    public void onIdle() {
        boolean beat = cutArrived || ticked;
        publish();
        door.admit(barrierAsked && ticking);
        if (inbox.turn() || frontier.unfinished()) {
            env.execute(() -> {}); // Asks for another turn, after the messages that have come meanwhile.
        }
        if (cutArrived) {
            cutArrived = false;
            streams.onBarrier();
            oneShots.restart();
            oneShots.onBarrier();
        }
        if (!resting && streams.hasBulkWork() && !streams.turn()) {
            resting = true;
            env.schedule(REST_NANOS, () -> resting = false);
        }
        hosts.flush(beat, freshness.newestSnapshot());
        if (!barrierAsked && (streams.awaitsBarrier() || oneShots.awaitsCut())) {
            barrierAsked = true;
            tellAgent(Report.newBuilder().setBarrier(true));
        }
        startTimers();
    }

    private void onView(View view) {
        freshness.lease.onView(view);
        draining = view.getDraining();
        Hosts.MapChange change = hosts.onView(view);
        if (change.closed()) {
            abandonAll(route -> route.state == Route.State.CLOSED);
        }
        if (change.moved()) {
            migration.onMapChanged();
        }
        if (change.opened() || change.closed()) {
            streams.onNewMap();
        }
    }

    private void onCut(Cut cut) {
        freshness.onCut(cut);
        hosts.onCut(cut);
        barrierAsked = false;
        cutArrived = true;
    }

    private void onHostMessage(Address from, RegionMessage message) {
        HostLink link = hosts.link(from);
        if (link == null) {
            return;
        }
        if (!link.inSession(message)) {
            if (message.hasFrame()) {
                link.onStrayFrame();
            }
        } else if (!message.hasFrame()) {
            reset(link, message.getRefusal());
        } else if (!link.onFrame(message.getNumber(), message.getFrame())) {
            reset(link, "a message from the host was lost");
        } else if (link.overflowing(mostQueuedBytes)) {
            reset(link, "it has been out of step with the other hosts for too long");
        } else {
            onFrame(link, message.getFrame());
        }
    }

    private void onFrame(HostLink link, PartialFrame frame) {
        boolean closed = false;
        for (int i = 0; i < frame.getClosedRegionsCount(); i++) {
            closed |= hosts.close(frame.getClosedRegions(i));
        }
        if (closed) {
            abandonAll(route -> route.state == Route.State.CLOSED);
        }
        oneShots.onFrame(link, frame);
        frontier.onFrame(link);
    }

    private void reset(HostLink link, String reason) {
        LOG.info("Installing {} queries at {} again, because {}", link.standingParts, link, reason);
        meters.sessionResets.accept(1);
        abandonAll(route -> route.link.address.equals(link.address));
        link.reset();
    }

    private void abandonAll(Predicate<Route> broken) {
        plans.abandonAll(broken);
        oneShots.abandonAll(broken);
    }

    private void publish() {
        long before = frontier.snapshot();
        boolean moved = frontier.advance(freshness.newestSnapshot(), due, leftBehind);
        if (!moved && due.isEmpty() && !ticked) {
            return;
        }
        ticked = false;
        publisher.step(before, frontier.snapshot(), due, leftBehind);
        due.clear();
        leftBehind.clear();
        streams.sendProgress();
        if (moved && !streams.isEmpty()) {
            meters.freshnessSeconds.accept(streams.ageNanos() / 1e9);
        }
    }

    /** An idle gateway has no timer but that of its report. */
    private void startTimers() {
        if (!ticking && !(streams.isEmpty() && oneShots.isEmpty())) {
            ticking = true;
            env.schedule(TICK_NANOS, () -> {
                ticking = false;
                ticked = true;
                barrierAsked = false;
                frontier.leaveOutStragglers();
                streams.endHopeless();
            });
        }
        if (!migrating && migration.unfinished()) {
            migrating = true;
            env.schedule(MIGRATION_NANOS, () -> {
                migrating = false;
                migration.turn();
            });
        }
    }

    private void report() {
        hosts.tick();
        oneShots.failOverdue();
        long now = env.nanos();
        long ageNanos = freshness.ageNanos(frontier.snapshot(), now);
        GatewayStatus status = streams.status()
                .setBusy(env.busy())
                .setAgeMs((int) TimeUnit.NANOSECONDS.toMillis(Math.max(0, ageNanos)))
                .build();
        meters.record(status, freshness.stale(ageNanos, now), (now - reportedNanos) / 1e9);
        reportedNanos = now;
        tellAgent(Report.newBuilder().setQueries(status));
    }

    private void tellAgent(Report.Builder report) {
        env.send(
                new Address(env.self().node(), Address.AGENT),
                Envelope.newBuilder().setReport(report).build());
    }
}
