import com.google.protobuf.ByteString;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Unready;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Answers on a beat, as a real gateway does, but applies nothing and makes its results up. */
final class MadeUpGateway implements WritePort, QueryPort, AdminPort, AutoCloseable {
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final int RESULTS_IN_ROUND = 1500;

    final LongAdder writes = new LongAdder();
    final LongAdder results = new LongAdder();
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final Map<Integer, ByteString> replies = new ConcurrentHashMap<>();
    private final Map<Subscriber, MadeUpResults> streams = new ConcurrentHashMap<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

    @Override
    public void attach(Intake intake) {
        Runnable beat = () -> {
            intake.handedNanos();
            intake.expectBeat(nanos() + ROUND_NANOS);
            List<Runnable> due = new ArrayList<>();
            for (Runnable task = waiting.poll(); task != null; task = waiting.poll()) {
                due.add(task);
            }
            due.forEach(Runnable::run);
            streams.forEach((subscriber, made) -> {
                if (made.isComplete() && subscriber.backlogBytes() < 1 << 20) {
                    subscriber.frame(made.changes(RESULTS_IN_ROUND));
                    results.add(RESULTS_IN_ROUND);
                }
            });
        };
        thread.scheduleAtFixedRate(beat, ROUND_NANOS, ROUND_NANOS, TimeUnit.NANOSECONDS);
    }

    void atNextBeat(Runnable task) {
        waiting.add(task);
    }

    @Override
    public void write(Writes request, Arrival arrival, Consumer<ByteString> reply) {
        writes.add(request.count());
        ByteString applied = replies.computeIfAbsent(
                request.count(),
                count -> WriteReply.newBuilder()
                        .addAllOutcomes(Collections.nCopies(count, Outcome.APPLIED))
                        .addAllSnapshots(Collections.nCopies(count, 1799097673120000L))
                        .build()
                        .toByteString());
        atNextBeat(() -> reply.accept(applied));
    }

    @Override
    public Stream open(Subscriber subscriber) {
        var made = new MadeUpResults();
        streams.put(subscriber, made);
        return new Stream() {
            @Override
            public void submit(WatchRequest request) {
                atNextBeat(() -> subscriber.frame(made.firstResults(request)));
            }

            @Override
            public void close() {
                streams.remove(subscriber);
            }
        };
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public Optional<Unready> unready() {
        return Optional.empty();
    }

    @Override
    public Duty duty() {
        return Duty.SERVING;
    }

    @Override
    public void vouch(VouchRequest request, Reply<VouchReply> reply) {
        reply.done(VouchReply.newBuilder().setSnapshot(1).build());
    }

    @Override
    public void get(String id, Reply<GetReply> reply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Export export() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void queryAll(List<Query> queries, Reply<List<Answers>> reply) {
        reply.unavailable("It answers no batches.");
    }

    @Override
    public void query(Query query, Reply<Answers> reply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void status(Reply<ClusterStatus> reply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void drain(DrainRequest request, Reply<ClusterStatus> reply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
