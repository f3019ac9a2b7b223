package io.starling.server.api;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answer;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.RecoverRequest;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.WatchList;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Door;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.ReportVersion;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.port.Turn;
import io.starling.cluster.port.Unready;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.writes.EncodedReply;
import io.starling.model.WriteFields;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A cluster that applies every write, and whose answers and frames the test writes itself. */
final class ScriptedPorts implements WritePort, QueryPort, AdminPort {
    final AtomicLong writes = new AtomicLong();
    /** For the order of a body, all writes count as one object's. */
    private final LongAccumulator newestSeq = new LongAccumulator(Math::max, -1);

    final AtomicLong acknowledged = new AtomicLong();
    final BlockingQueue<Subscriber> subscribers = new LinkedBlockingQueue<>();
    final BlockingQueue<WatchRequest> watchRequests = new LinkedBlockingQueue<>();
    final BlockingQueue<String> refusals = new LinkedBlockingQueue<>();
    final BlockingQueue<Reply<RecoverReply>> recoveries = new LinkedBlockingQueue<>();

    /** What has become of each ticket, after its space's name: "opened", "closed", "unread" or its writes' numbers. */
    volatile Door door;

    final BlockingQueue<String> tickets = new LinkedBlockingQueue<>();

    volatile boolean knowsSpaces = true;
    final CountDownLatch streamClosed = new CountDownLatch(1);
    final AtomicLong nowNanos = new AtomicLong();
    volatile LongSupplier clock = nowNanos::get;
    volatile long cluster = 1;
    volatile Intake intake;

    /** Gets each request's first sequence number. */
    volatile BiConsumer<Long, Arrival> onWrite = (seq, arrival) -> {};

    /** Gets those that are refused too. */
    volatile Consumer<Arrival> onArrival = arrival -> {};

    volatile Executor leader = Runnable::run;
    volatile Executor acknowledger = Runnable::run;
    volatile Executor lastWord = Runnable::run;
    volatile Answer answer = Answer.getDefaultInstance();
    volatile long answerHeldBytes;
    volatile String complaint = "";
    volatile Runnable onGet = () -> {};
    volatile Runnable onExportPart = () -> {};
    volatile Runnable onWatch = () -> {};
    volatile Runnable onDuty = () -> {};
    volatile Duty duty = Duty.SERVING;
    volatile String nodeName = "n:1";
    volatile NodeStatus self = NodeStatus.getDefaultInstance();
    volatile String nodeApi = "";
    volatile String unsettled = "";
    volatile String stopObstacle = "";
    volatile Optional<String> outage = Optional.empty();
    volatile boolean lasting;
    volatile Optional<String> spaceEnd = Optional.empty();

    /** Unlike an outage, it leaves the node ready and its connections open. */
    volatile Optional<String> writeRefusal = Optional.empty();

    volatile Set<Long> invalidSeqs = Set.of();

    Ports ports() {
        return OnlyDefault.of(this, null);
    }

    @Override
    public long nanos() {
        return clock.getAsLong();
    }

    @Override
    public long cluster() {
        return cluster;
    }

    @Override
    public Optional<String> lastingRefusal() {
        return lasting ? outage : Optional.empty();
    }

    @Override
    public Optional<String> end() {
        return spaceEnd;
    }

    @Override
    public Tickets tickets() {
        return new Tickets() {
            @Override
            public Ticket open(String space, long triedNanos) {
                return ticketOf(space);
            }

            @Override
            public void attach(Door next) {
                door = next;
            }

            @Override
            public void handOver(long patienceNanos, Runnable then) {
                lastWord.execute(then);
            }
        };
    }

    private Tickets.Ticket ticketOf(String space) {
        tickets.add(space + " opened");
        return new Tickets.Ticket() {
            @Override
            public void close() {
                tickets.add(space + " closed");
            }

            @Override
            public void fail() {
                tickets.add(space + " unread");
            }

            @Override
            public void fail(Writes lost) {
                var text = new StringBuilder(space);
                var write = new WriteFields();
                lost.forEach((index, bytes, from, to) ->
                        text.append(' ').append(write.read(bytes, from, to).getSeq()));
                tickets.add(text.toString());
            }
        };
    }

    /** Null if nothing more happens. */
    String nextOfTickets() throws InterruptedException {
        return tickets.poll(20, TimeUnit.SECONDS);
    }

    String nextEndOfTicket() throws InterruptedException {
        String next = nextOfTickets();
        return next != null && next.endsWith(" opened") ? nextEndOfTicket() : next;
    }

    @Override
    public void attach(Intake attached) {
        intake = attached;
    }

    @Override
    public void write(Writes request, Arrival arrival, Consumer<ByteString> reply) {
        onArrival.accept(arrival);
        Optional<String> refusal = outage.or(() -> writeRefusal)
                .or(request.turn()::refusal)
                .or(() -> arrival.kind() == Arrival.Kind.DELAYED ? arrival.refusal() : Optional.empty());
        if (refusal.isPresent()) {
            request.turn().fail();
            refusals.add(refusal.get());
            reply.accept(EncodedReply.refusal(request, this::stampTime, refusal.get(), 250));
            return;
        }
        var applied = WriteReply.newBuilder().setNumber(request.number());
        var write = new WriteFields();
        request.forEach((index, bytes, from, to) -> {
            if (invalidSeqs.contains(write.read(bytes, from, to).getSeq())) {
                request.turn().retries.onInvalid(index);
                applied.addOutcomes(Outcome.INVALID)
                        .addSnapshots(0)
                        .addDetailsBuilder()
                        .setIndex(index)
                        .setError("bad");
                return;
            }
            Turn.Awaited order = request.turn().retries.awaitedBy(index);
            ReportVersion awaited = order == null ? null : order.report();
            long seq = write.read(bytes, from, to).getSeq();
            if (awaited != null && awaited.seq() > newestSeq.get()) {
                applied.addOutcomes(Outcome.REFUSED).addSnapshots(0);
            } else {
                newestSeq.accumulate(seq);
                applied.addOutcomes(Outcome.APPLIED).addSnapshots(seq);
            }
        });
        if (request.count() > 0) {
            onWrite.accept(applied.getSnapshots(0), arrival);
        }
        writes.addAndGet(request.count() - Collections.frequency(applied.getOutcomesList(), Outcome.REFUSED));
        acknowledger.execute(() -> {
            acknowledged.addAndGet(applied.getOutcomesCount());
            reply.accept(applied.build().toByteString());
        });
    }

    @Override
    public void vouch(VouchRequest request, Reply<VouchReply> reply) {
        reply.done(VouchReply.newBuilder().setSnapshot(1).build());
    }

    @Override
    public void get(String id, Reply<GetReply> reply) {
        onGet.run();
        outage.ifPresentOrElse(reply::unavailable, () -> reply.done(GetReply.getDefaultInstance()));
    }

    @Override
    public Export export() {
        return new Export() {
            @Override
            public void next(Reply<ExportPart> reply) {
                onExportPart.run();
                reply.done(ExportPart.getDefaultInstance());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void queryAll(List<Query> queries, Reply<List<Answers>> reply) {
        reply.unavailable("It answers no batches.");
    }

    @Override
    public void query(Query query, Reply<Answers> reply) {
        outage.ifPresentOrElse(reply::unavailable, () -> reply.done(inParts(answer)));
    }

    private Answers inParts(Answer whole) {
        return new Answers() {
            private int given = -1;

            @Override
            public long heldBytes() {
                return answerHeldBytes;
            }

            @Override
            public boolean hasNext() {
                return given < whole.getMembersCount();
            }

            @Override
            public ByteString next() {
                int from = Math.max(0, given);
                given = Math.min(from + 4000, whole.getMembersCount());
                return whole.toBuilder()
                        .clearMembers()
                        .addAllMembers(whole.getMembersList().subList(from, given))
                        .build()
                        .toByteString();
            }
        };
    }

    @Override
    public Stream open(Subscriber subscriber) {
        subscribers.add(subscriber);
        return new Stream() {
            @Override
            public void submit(WatchRequest request) {
                onWatch.run();
                watchRequests.add(request);
            }

            @Override
            public void close() {
                streamClosed.countDown();
            }
        };
    }

    @Override
    public Optional<Unready> unready() {
        return outage.map(reason -> new Unready(Unready.Cause.OUTAGE, reason, nanos()));
    }

    @Override
    public void recover(RecoverRequest request, Reply<RecoverReply> reply) {
        recoveries.add(reply);
    }

    @Override
    public void status(Reply<ClusterStatus> reply) {
        leader.execute(() -> reply.done(ClusterStatus.newBuilder()
                .addNodes(self.toBuilder().setName(nodeName).setApi(nodeApi))
                .setUnsettled(unsettled)
                .setStopObstacle(stopObstacle)
                .build()));
    }

    @Override
    public void complain(String words) {
        complaint = words;
    }

    @Override
    public Duty duty() {
        onDuty.run();
        return duty;
    }

    @Override
    public void drain(DrainRequest request, Reply<ClusterStatus> reply) {
        status(reply);
    }

    @Override
    public void listWatches(int limit, Reply<WatchList> reply) {
        reply.done(WatchList.getDefaultInstance());
    }

    @Override
    public void endWatch(String id, Reply<Boolean> reply) {
        reply.done(false);
    }
}
