package io.starling.verify.check;

import io.starling.api.v1.Answer;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.verify.check.Fleet.Detail;
import io.starling.verify.check.Freshness.Claim;
import io.starling.verify.history.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The second pass over a history: judges every answer. */
final class Answers implements Consumer<Event>, Stream.Claims {
    /** Progress that counts as fresh until the next comes, or until its ping is too old. */
    private record Fresh(Event event, long snapshot, long pingMicros, List<Shown> results) {}

    private final Findings findings;
    private final Fleet fleet;
    private final Times times;
    private final Outages outages;
    private final Streams streams = new Streams(this);
    private final Map<String, Fresh> freshByGateway = new HashMap<>();
    private final Map<String, Long> sampledThrough = new HashMap<>();

    Answers(Findings findings, Fleet fleet, Times times, Outages outages) {
        this.findings = findings;
        this.fleet = fleet;
        this.times = times;
        this.outages = outages;
    }

    @Override
    public void accept(Event event) {
        outages.accept(event);
        switch (event.kind()) {
            case QUERY -> onQuery(event);
            case BATCH -> onBatch(event);
            case MEMBERS ->
                times.checkFirstAnswer(
                        event, event.sent(), event.reply(FenceMembers.parser()).getSnapshot());
            case GET -> onLookup(event);
            case SAMPLE, GLANCE, HEARD -> onSample(event);
            case END -> freshByGateway.values().forEach(fresh -> checkFresh(fresh, event.got()));
            default -> streams.accept(event);
        }
    }

    @Override
    public void onResult(Event event, Stream.Standing standing, long snapshot, List<Member> news) {
        findings.count(event.source().endsWith(Event.WEB_SOCKET) ? "WebSocket results" : "standing results");
        if (standing.through == 0) {
            times.checkFirstAnswer(event, standing.askedMicros, snapshot);
        }
        checkStanding(event, standing, snapshot, news);
    }

    @Override
    public void onPart() {
        findings.count("parts of large results");
    }

    @Override
    public void onUnchanged(Event event, Stream.Standing standing, long snapshot) {
        findings.count("claims of no change");
        checkStanding(event, standing, snapshot, List.of());
    }

    @Override
    public void onProgress(
            Event event, Progress progress, long pingMicros, long madeAfterMicros, List<Stream.Standing> included) {
        Fresh previous = freshByGateway.remove(event.source());
        if (previous != null) {
            checkFresh(previous, event.got());
        }
        Frontier.Witness write = times.acknowledged.before(pingMicros);
        if (progress.getSnapshot() < write.snapshot()) {
            findings.add(
                    Violation.FALSE_PONG,
                    event,
                    () -> "progress " + progress.getSnapshot() + " answers a ping of " + pingMicros / 1000
                            + " ms, sent after " + write);
        }
        if (!progress.getStale() && pingMicros >= 0 && event.got() < pingMicros + Times.FRESH_MICROS) {
            List<Shown> results = included.stream().map(Stream.Standing::shown).toList();
            freshByGateway.put(event.source(), new Fresh(event, progress.getSnapshot(), pingMicros, results));
        }
        outages.onProgress(event, madeAfterMicros, !progress.getStale());
    }

    @Override
    public void onViolation(Violation kind, Event event, String detail) {
        findings.add(kind, event, () -> detail);
    }

    private void checkFresh(Fresh fresh, long replacedMicros) {
        long untilMicros = Math.min(fresh.pingMicros + Times.FRESH_MICROS, replacedMicros);
        times.freshness.check(new Claim(fresh.event, fresh.pingMicros, untilMicros), fresh.snapshot, fresh.results);
    }

    private void checkFresh(Event event, Answer answer) {
        var result = Shown.of(event.request(Query.parser()), answer, true);
        times.freshness.check(new Claim(event, event.sent(), event.sent()), answer.getSnapshot(), List.of(result));
    }

    private void checkStanding(Event event, Stream.Standing standing, long snapshot, List<Member> news) {
        Query query = standing.watch.getQuery();
        Answer result = standing.resultAt(snapshot);
        if (query.hasNearest() || query.hasIds() || standing.watch.getMoves()) {
            fleet.checkAnswer(
                    event,
                    query,
                    result,
                    member -> member.getReported() != 0 && news.contains(member) ? Detail.EVERYTHING : Detail.LABELS);
        } else {
            // Changes merge, so a member may come with the report that brought it in, some snapshots ago.
            fleet.checkAnswer(event, query, result, member -> Detail.PRESENCE);
            long asked = times.acknowledged.before(standing.askedMicros).snapshot();
            news.forEach(member -> fleet.checkWasTrue(event, member, asked, snapshot));
        }
    }

    private void onQuery(Event event) {
        if (!event.succeeded()) {
            return;
        }
        findings.count("one-shot answers");
        Query query = event.request(Query.parser());
        Answer answer = event.reply(Answer.parser());
        List<Member> members = answer.getMembersList();
        times.checkFirstAnswer(event, event.sent(), answer.getSnapshot());
        if (!answer.getStale()) {
            checkFresh(event, answer);
        }
        fleet.checkAnswer(event, query, answer, member -> Detail.EVERYTHING);
        if (query.hasNearest()
                && !members.equals(members.stream().sorted(Question.RANK).toList())) {
            findings.add(
                    Violation.WRONG_ORDER,
                    event,
                    () -> members.stream()
                            .map(member -> member.getId() + " " + member.getMeters())
                            .toList()
                            .toString());
        }
    }

    private void onBatch(Event event) {
        findings.count("batches");
        List<Event> queries = event.queries();
        List<Long> snapshots = queries.stream()
                .map(query -> query.reply(Answer.parser()).getSnapshot())
                .distinct()
                .toList();
        if (snapshots.size() > 1) {
            findings.add(Violation.MIXED_SNAPSHOTS, event, snapshots::toString);
        }
        queries.forEach(this::onQuery);
    }

    private void onLookup(Event event) {
        if (event.succeeded()) {
            findings.count("lookups");
            GetReply reply = event.reply(GetReply.parser());
            times.checkFirstAnswer(event, event.sent(), reply.getSnapshot());
            fleet.checkLookup(event, event.request(GetRequest.parser()).getId(), reply);
        }
    }

    private void onSample(Event event) {
        Answer answer = event.reply(Answer.parser());
        long snapshot = answer.getSnapshot();
        Long before = sampledThrough.put(event.note(), snapshot);
        if (before != null && snapshot < before) {
            findings.add(
                    Violation.SNAPSHOT_WENT_BACK, event, () -> event.note() + " got " + snapshot + " after " + before);
        }
        if (event.kind() == Event.Kind.HEARD) {
            times.checkFirstAnswer(event, event.sent(), snapshot);
        } else if (!answer.getStale()) {
            checkFresh(event, answer);
        }
        if (snapshot != 0 && event.kind() != Event.Kind.GLANCE) {
            findings.count(event.kind() == Event.Kind.HEARD ? "listeners' results" : "client results");
            fleet.checkAnswer(event, event.request(Query.parser()), answer, member -> Detail.PLACE);
        }
    }
}
