package io.starling.verify.drive;

import io.starling.api.v1.AnswerList;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.QueryList;
import io.starling.api.v1.ShardStatus;
import io.starling.api.v1.Space;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Traffic through the Java client, which shows what an application sees of a fault. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks run on the loop, and a failed call is only a gap.
final class Failover implements Route {
    private static final int QUERIES = 5;
    private static final int RESTLESS = 2;
    private static final int LOOKS_PER_SAMPLE = 8;

    private final Loop loop;
    private final StarlingClient client;
    private final Inputs inputs;
    private final List<ClientWatch> watched = new ArrayList<>();
    private final Map<WriteRequest, Long> openSince = new LinkedHashMap<>();
    private ClusterStatus status = ClusterStatus.getDefaultInstance();
    private long numbers;
    private long looks;

    Failover(Loop loop, StarlingClient client, Inputs inputs) {
        this.loop = loop;
        this.client = client;
        this.inputs = inputs;
        for (int i = 0; i <= QUERIES; i++) {
            watched.add(new ClientWatch(
                    loop, client, i == 0 ? "fleet" : "q" + i, i == 0 ? inputs.fleet() : inputs.query()));
        }
    }

    @Override
    public void write(List<Write> writes, Consumer<Outcome> whenKnown) {
        var request = WriteRequest.newBuilder()
                .setNumber(++numbers)
                .addAllWrites(writes)
                .build();
        long sent = loop.nowMicros();
        openSince.put(request, sent);
        client.write(writes, results -> {
            var reply = WriteReply.newBuilder();
            for (int i = 0; i < writes.size(); i++) {
                WriteResult result = results.get(i);
                reply.addOutcomes(result.outcome()).addSnapshots(result.snapshot());
                reply.setReason(result.outcome() == Outcome.REFUSED ? result.error() : reply.getReason());
                reply.addDetails(WriteDetail.newBuilder()
                        .setIndex(i)
                        .setError(results.lackOfRoom(i))
                        .setEpoch(result.epoch())
                        .setSeq(result.seq())
                        .setExpires(result.expires())
                        .setExpired(result.expired())
                        .setReason(result.reason()));
            }
            loop.execute(() -> {
                openSince.remove(request);
                loop.record(Event.of(Kind.WRITE, Event.CLIENT, sent, loop.nowMicros(), request, reply.build()));
                whenKnown.accept(reply.getOutcomes(writes.size() - 1));
            });
        });
    }

    @Override
    public void giveUp() {
        watched.forEach(ClientWatch::close);
        openSince.forEach((request, sent) -> loop.record(
                Event.of(Kind.WRITE, Event.CLIENT, sent, loop.nowMicros(), request, WriteReply.getDefaultInstance())
                        .withNote("no reply")));
    }

    @Override
    public boolean repeats() {
        return true;
    }

    void query() {
        Query query = inputs.query();
        long sent = loop.nowMicros();
        client.query(query)
                .thenAcceptAsync(
                        answer ->
                                loop.record(Event.of(Kind.QUERY, Event.CLIENT, sent, loop.nowMicros(), query, answer)),
                        loop);
    }

    /** A query that fails alone has no answer, and so another snapshot than the rest. */
    void queryAll() {
        List<Query> queries = Stream.generate(inputs::query).limit(QUERIES).toList();
        var request = QueryList.newBuilder().addAllQueries(queries).build();
        long sent = loop.nowMicros();
        client.queryAll(queries)
                .thenApply(answers ->
                        AnswerList.newBuilder().addAllAnswers(answers).build())
                .thenAcceptAsync(
                        reply ->
                                loop.record(Event.of(Kind.BATCH, Event.CLIENT, sent, loop.nowMicros(), request, reply)),
                        loop);
    }

    void get() {
        var request = GetRequest.newBuilder().setId(inputs.anyId()).build();
        long sent = loop.nowMicros();
        client.get(request.getId())
                .thenAcceptAsync(
                        reply -> loop.record(Event.of(Kind.GET, Event.CLIENT, sent, loop.nowMicros(), request, reply)),
                        loop);
    }

    void replace() {
        watched.get(1 + inputs.random.nextInt(RESTLESS)).replace(inputs.query());
    }

    void look() {
        boolean withMembers = looks++ % LOOKS_PER_SAMPLE == 0;
        watched.forEach(one -> one.look(withMembers));
    }

    void askStatus() {
        client.status().thenAcceptAsync(this::onStatus, loop);
    }

    /** Whether the cluster has level 7, from which no late write passes under a used seq. */
    boolean provesFirstWrites() {
        return status.getLevel() >= 7;
    }

    /** By the newest status. What waits at a load balancer has not reached the cluster. */
    boolean isNode(String address) {
        return status.getNodesList().stream().anyMatch(node -> node.getApi().equals(address));
    }

    /** By the newest status. Without a name it is the token's space, which is then the only one shown, or the default one. */
    boolean isMadeAgain(String space) {
        return status.getSpacesList().stream()
                .filter(each -> space.isEmpty() ? status.getSpacesCount() == 1 : space.equals(each.getName()))
                .anyMatch(Space::getMadeAgain);
    }

    private void onStatus(ClusterStatus newest) {
        status = newest;
        var clock = ClusterStatus.newBuilder()
                .setSnapshot(status.getSnapshot())
                .setLevel(status.getLevel())
                .setClockGapMicros(status.getClockGapMicros())
                .addAllDowntimes(status.getDowntimesList());
        long now = loop.nowMicros();
        loop.record(Event.of(Kind.CLOCK, Event.CLIENT, now, now, StatusRequest.getDefaultInstance(), clock.build()));
        status.getShardsList().stream()
                .mapToInt(ShardStatus::getCopies)
                .min()
                .ifPresent(copies -> loop.note(Kind.COPIES, Event.CLIENT, Integer.toString(copies)));
    }
}
