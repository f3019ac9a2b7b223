package io.starling.verify.drive;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.client.Changes;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import java.util.ArrayList;
import java.util.List;

/** One standing query of the Java client, seen both by polling it and by adding up what its listener is told. */
final class ClientWatch {
    private static final long HEARD_EVERY_MICROS = 200_000;

    private record Asked(Query query, long sentMicros) {}

    private final Loop loop;
    private final StandingQuery standing;
    private final List<Asked> versions = new ArrayList<>();

    /** A list, so that an object that enters twice shows as doubled. */
    private final List<Member> heard = new ArrayList<>();

    private long recordedMicros;

    ClientWatch(Loop loop, StarlingClient client, String name, Query query) {
        this.loop = loop;
        versions.add(new Asked(query, loop.nowMicros()));
        standing = client.watch(name, query, true, this::onResult);
    }

    void replace(Query query) {
        versions.add(new Asked(query, loop.nowMicros()));
        standing.replace(query);
    }

    void close() {
        standing.close();
    }

    void look(boolean withMembers) {
        long before = loop.nowMicros();
        QueryResult result = standing.result();
        var answer = Answer.newBuilder()
                .setSnapshot(result.snapshot())
                .setStale(result.stale())
                .setMap(result.map())
                .setOffRoad(result.offRoad());
        Kind kind = Kind.GLANCE;
        Query query = Query.getDefaultInstance();
        if (result.version() > 0) {
            kind = withMembers ? Kind.SAMPLE : Kind.GLANCE;
            query = asked(result.version()).query;
            if (withMembers || query.hasNearest()) {
                answer.addAllMembers(result.members()).setCount(result.count());
            }
        }
        loop.record(Event.of(kind, Event.CLIENT, before, loop.nowMicros(), query, answer.build())
                .withNote(standing.name()));
    }

    /** Runs on the client's thread. */
    private void onResult(StandingQuery query, Changes changes) {
        long version = query.version();
        long snapshot = changes.snapshot();
        boolean first = changes.first();
        int count = changes.size();
        QueryResult whole = query.result();
        List<Member> left = changes.left();
        List<Member> entered = changes.entered();
        List<Member> moved = changes.moved();
        loop.execute(() -> {
            left.forEach(member -> heard.removeIf(old -> old.getId().equals(member.getId())));
            heard.addAll(entered);
            moved.forEach(member -> heard.replaceAll(old -> old.getId().equals(member.getId()) ? member : old));
            if (first || loop.nowMicros() - recordedMicros > HEARD_EVERY_MICROS) {
                recordHeard(asked(version), snapshot, count, whole);
            }
        });
    }

    private void recordHeard(Asked asked, long snapshot, int count, QueryResult whole) {
        recordedMicros = loop.nowMicros();
        Answer answer = Answer.newBuilder()
                .setSnapshot(snapshot)
                .addAllMembers(heard)
                .setCount(count)
                .setMap(whole.map())
                .setOffRoad(whole.offRoad())
                .build();
        loop.record(Event.of(Kind.HEARD, Event.CLIENT, asked.sentMicros, recordedMicros, asked.query, answer)
                .withNote(standing.name() + "'s listener"));
    }

    private Asked asked(long version) {
        return versions.get((int) version - 1);
    }
}
