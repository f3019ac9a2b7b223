package io.starling.cluster.tickets;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sim.World;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.View;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster, callers that write to it, and a bystander's word on whether its results are stale. */
final class Senders {
    static final int STEP_MS = 20;

    final WholeNodes nodes;
    final World world;
    final List<String> all;
    final String leader;
    final String victim;
    final String bystander;
    boolean stale;
    long sieveBytes;

    /** While it is set, the victim's words are lost. */
    boolean losesWords;

    // Those that the victim's writes have sent.
    int sieveMessages;
    int listMessages;

    /** What the bystander's streams would know. */
    final Timeline timeline;

    long settled;

    Senders(int count) {
        this(new WholeNodes(), count);
    }

    Senders(WholeNodes nodes, int count) {
        this.nodes = nodes;
        world = nodes.world;
        all = IntStream.range(0, count).mapToObj(node -> "n" + node).toList();
        all.forEach(name -> nodes.start(name, all.subList(0, 3)));
        world.runFor(millis(20_000));
        leader = nodes.status("n0").orElseThrow().getLeader();
        List<String> gateways = all.stream()
                .filter(name -> !name.equals(leader) && !standsBy(name))
                .toList();
        victim = gateways.get(0);
        bystander = gateways.get(1);
        timeline = new Timeline(world.node(bystander).env(Address.QUERIES), new Accounts());
        timeline.lease.onView(View.getDefaultInstance());
        world.network().tap((from, to, message) -> {
            if (message.hasCut() && to.node().equals(bystander)) {
                timeline.onCut(message.getCut());
            }
            settled = Math.max(settled, message.getCuts().getNotice().getSettled());
            sieveBytes += message.getSieve().getSerializedSize();
            if (from.equals(new Address(victim, Address.WRITES))) {
                sieveMessages += message.hasSieve() ? 1 : 0;
                listMessages += message.hasLate() || message.getLedger().hasFollowOrders() ? 1 : 0;
            }
            boolean isWord = from.node().equals(victim)
                    && (message.hasWords() || message.getCuts().hasBeat());
            return losesWords && isWord ? Envelope.getDefaultInstance() : message;
        });
        world.runFor(millis(200));
    }

    /** How long ago the newest ping came that the bystander would answer. */
    long pongAgeNanos() {
        long now = nodes.ports(bystander).writes().nanos();
        return now - timeline.answersPingsThrough(SpacePrefix.DEFAULT, timeline.newest(), now);
    }

    static Write report(String id, long seq) {
        return Write.newBuilder().setId(id).setSeq(seq).setLon(13).setLat(52).build();
    }

    static Write mark(Mark.Builder mark) {
        return Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId("car")
                .setMark(mark)
                .build();
    }

    static Write[] fleet(String name, int cars, long seq) {
        return IntStream.range(0, cars)
                .mapToObj(car -> report(name + "-" + car, seq))
                .toArray(Write[]::new);
    }

    static WriteRequest.Builder request(Write... writes) {
        return WriteRequest.newBuilder().addAllWrites(List.of(writes));
    }

    boolean standsBy(String node) {
        return !nodes.ports(node).admin().duty().gateways().isEmpty();
    }

    /** The list gets the reply once that has come. */
    List<WriteReply> send(String node, Kind kind, int waitedMs, WriteRequest.Builder request) {
        List<WriteReply> reply = new ArrayList<>();
        WritePort port = nodes.ports(node).writes();
        port.write(request.build(), new Arrival(port.nanos() - millis(waitedMs), kind), reply::add);
        return reply;
    }

    /** The victim refuses them unread. */
    void refuse(Write... writes) {
        send(victim, Kind.OVERDUE, 0, request(writes));
    }

    void apply(Write... writes) {
        send(bystander, Kind.LIVE, 0, request(writes));
    }

    WriteReply call(String node, WriteRequest.Builder request) {
        List<WriteReply> reply = send(node, Kind.LIVE, 0, request);
        world.runUntil(() -> !reply.isEmpty(), millis(5000));
        return reply.get(0);
    }

    boolean isStaleNow() {
        return timeline.isStale(
                SpacePrefix.DEFAULT,
                timeline.newest(),
                nodes.ports(bystander).writes().nanos());
    }

    /** Returns whether results were stale after each step. */
    List<Boolean> run(int forMs, Runnable beforeEachStep) {
        List<Boolean> marks = new ArrayList<>();
        for (int ms = 0; ms < forMs; ms += STEP_MS) {
            beforeEachStep.run();
            world.runFor(millis(STEP_MS));
            stale = isStaleNow();
            marks.add(stale);
        }
        return marks;
    }

    List<Boolean> run(int forMs) {
        return run(forMs, () -> {});
    }
}
