package io.starling.verify.check;

import com.google.protobuf.MessageLite;
import io.starling.api.v1.Answer;
import io.starling.api.v1.AnswerList;
import io.starling.api.v1.Change;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Downtime;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.Member;
import io.starling.api.v1.MembersRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.QueryList;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import java.util.ArrayList;
import java.util.List;

/** Spells out a small history, one exchange after another. */
final class Script {
    static final String GATEWAY = "gateway:1";

    final List<Event> events = new ArrayList<>(List.of(Event.noted(Kind.START, "", 0, 0, "0")));
    final List<Fault> faults = new ArrayList<>();
    private long nowMicros;

    Script sleep(long millis) {
        nowMicros += millis * 1000;
        return this;
    }

    Script write(Write.Builder write, Outcome outcome, long snapshot) {
        return write(write, WriteReply.newBuilder().addOutcomes(outcome).addSnapshots(snapshot));
    }

    Script refused(Write.Builder write, String reason) {
        return write(
                write,
                WriteReply.newBuilder()
                        .addOutcomes(Outcome.REFUSED)
                        .addSnapshots(0)
                        .setReason(reason));
    }

    /** The Java client got it applied after this refusal. Its reply comes last. */
    Script retried(Write.Builder write, long snapshot, String refusal) {
        return write(write, Outcome.APPLIED, snapshot, WriteDetail.newBuilder().setError(refusal))
                .answeredAfter(5000)
                .byClient();
    }

    Script unknownUntil(Write.Builder write, long until) {
        return unknownUntil(write, until, "");
    }

    Script unknownUntil(Write.Builder write, long until, String reason) {
        return write(
                write,
                WriteReply.newBuilder()
                        .addOutcomes(Outcome.UNKNOWN)
                        .addSnapshots(0)
                        .setReason(reason)
                        .setUntil(until));
    }

    /** The last exchange was the Java client's. */
    Script byClient() {
        Event last = events.remove(events.size() - 1);
        events.add(new Event(
                last.kind(), Event.CLIENT, last.sent(), last.got(), last.got(), last.request(), last.reply(), ""));
        return this;
    }

    Script expired(Write.Builder write, long snapshot) {
        return write(write, Outcome.APPLIED, snapshot, WriteDetail.newBuilder().setExpired(true));
    }

    Script superseded(Write.Builder write, long epoch, long seq) {
        return superseded(write, epoch, seq, 0);
    }

    Script superseded(Write.Builder write, long epoch, long seq, long snapshot) {
        var stored = WriteDetail.newBuilder().setEpoch(epoch).setSeq(seq);
        return write(
                write,
                WriteReply.newBuilder()
                        .addOutcomes(Outcome.SUPERSEDED)
                        .addSnapshots(snapshot)
                        .addDetails(stored));
    }

    Script held(Write.Builder write, long snapshot, long expires) {
        return write(write, Outcome.APPLIED, snapshot, WriteDetail.newBuilder().setExpires(expires));
    }

    Script conflict(Write.Builder write, long snapshot, WriteDetail.Reason reason) {
        return write(write, Outcome.CONFLICT, snapshot, WriteDetail.newBuilder().setReason(reason));
    }

    Script count(Query.Builder query, long snapshot, int count) {
        return add(
                Kind.QUERY,
                query.setCount(true).build(),
                Answer.newBuilder().setSnapshot(snapshot).setCount(count).build());
    }

    Script lookup(long snapshot, StoredObject.Builder object) {
        return add(
                Kind.GET,
                GetRequest.newBuilder().setId(object.getId()).build(),
                GetReply.newBuilder().setSnapshot(snapshot).setObject(object).build());
    }

    /** Delays the last reply, without changing when its request arrived. */
    Script answeredAfter(long millis) {
        Event last = events.remove(events.size() - 1);
        events.add(new Event(
                last.kind(),
                last.source(),
                last.sent(),
                last.reached(),
                last.got() + millis * 1000,
                last.request(),
                last.reply(),
                ""));
        return this;
    }

    Script query(Query.Builder query, long snapshot, Member... members) {
        return add(
                Kind.QUERY,
                query.build(),
                Answer.newBuilder()
                        .setSnapshot(snapshot)
                        .addAllMembers(List.of(members))
                        .build());
    }

    /** Asks the query once for each snapshot. */
    Script batch(Query.Builder query, Member member, long... snapshots) {
        var queries = QueryList.newBuilder();
        var answers = AnswerList.newBuilder();
        for (long snapshot : snapshots) {
            queries.addQueries(query);
            answers.addAnswersBuilder().getAnswerBuilder().setSnapshot(snapshot).addMembers(member);
        }
        return add(Kind.BATCH, queries.build(), answers.build());
    }

    Script gap(long snapshot, long micros) {
        return status(
                ClusterStatus.newBuilder().setLevel(6).setSnapshot(snapshot).setClockGapMicros(micros));
    }

    Script absent(String id, long snapshot) {
        return add(
                Kind.GET,
                GetRequest.newBuilder().setId(id).build(),
                GetReply.newBuilder().setSnapshot(snapshot).build());
    }

    Script glance(long snapshot, boolean stale) {
        return add(
                Kind.GLANCE,
                Query.getDefaultInstance(),
                Answer.newBuilder().setSnapshot(snapshot).setStale(stale).build());
    }

    Script glance(Query.Builder query, long snapshot) {
        return add(
                Kind.GLANCE,
                query.build(),
                Answer.newBuilder().setSnapshot(snapshot).build());
    }

    Script heard(Query.Builder query, long snapshot, Member... members) {
        query(query, snapshot, members);
        Event asked = events.remove(events.size() - 1);
        events.add(new Event(
                Kind.HEARD, Event.CLIENT, asked.sent(), asked.got(), asked.got(), asked.request(), asked.reply(), "q"));
        return this;
    }

    Script watch(Query.Builder query, boolean moves) {
        events.add(Event.noted(Kind.WATCH_OPEN, GATEWAY, nowMicros, nowMicros, ""));
        return send(WatchOp.newBuilder()
                        .setWatch(
                                Watch.newBuilder().setName("q").setQuery(query).setMoves(moves)))
                .frame(WatchFrame.newBuilder().addReceipts(Receipt.newBuilder().setName("q")));
    }

    Script refusedWatch(Query.Builder query, boolean noRoom) {
        events.add(Event.noted(Kind.WATCH_OPEN, GATEWAY, nowMicros, nowMicros, ""));
        return send(WatchOp.newBuilder()
                        .setWatch(Watch.newBuilder().setName("q").setQuery(query)))
                .frame(WatchFrame.newBuilder()
                        .addReceipts(
                                Receipt.newBuilder().setName("q").setError("no").setNoRoom(noRoom)));
    }

    Script ping(long token) {
        return send(WatchOp.newBuilder().setPing(token));
    }

    Script result(long snapshot, Member... members) {
        var change = Change.newBuilder().setReset(true);
        for (Member member : members) {
            change.addEntered(member.toBuilder().setKey(change.getEnteredCount()));
        }
        return change(snapshot, change);
    }

    Script change(long snapshot, Change.Builder change) {
        return frame(WatchFrame.newBuilder()
                .setSnapshot(snapshot)
                .addResults(Result.newBuilder().setChange(change)));
    }

    Script progress(long snapshot, long pong, Integer... except) {
        return frame(WatchFrame.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setSnapshot(snapshot)
                        .setPong(pong)
                        .addAllExcept(List.of(except))));
    }

    Script fence(FenceOp.Builder op, long snapshot) {
        return add(
                Kind.FENCE,
                op.build(),
                FenceResult.newBuilder()
                        .setOutcome(Outcome.APPLIED)
                        .setSnapshot(snapshot)
                        .build());
    }

    Script read(String reader, long progress, List<FenceEvent.Builder> got) {
        var frame = EventsFrame.newBuilder().setProgress(progress);
        got.forEach(frame::addEvents);
        add(Kind.EVENTS, EventsRequest.getDefaultInstance(), frame.build());
        events.add(events.remove(events.size() - 1).withNote(reader));
        return this;
    }

    Script visitors(String fence, long snapshot, List<FenceEvent.Builder> enters) {
        var members = FenceMembers.newBuilder().setSnapshot(snapshot);
        enters.forEach(enter -> members.addMembersBuilder()
                .setEntered(enter.getTime())
                .setMember(Member.newBuilder().setId(enter.getId())));
        return add(Kind.MEMBERS, MembersRequest.newBuilder().setFence(fence).build(), members.build());
    }

    Script status(ClusterStatus.Builder status) {
        return add(Kind.CLOCK, StatusRequest.getDefaultInstance(), status.build());
    }

    Script atLevel(int level) {
        return status(ClusterStatus.newBuilder().setLevel(level));
    }

    Script down(long from, long to) {
        return status(ClusterStatus.newBuilder()
                .addDowntimes(Downtime.newBuilder().setFrom(from).setTo(to)));
    }

    Script stall(long millis) {
        events.add(Event.noted(Kind.STALL, "", nowMicros, nowMicros + millis * 1000, ""));
        return sleep(millis);
    }

    Script cutOff(long millis) {
        faults.add(new Fault(nowMicros / 1000, nowMicros / 1000 + millis, "cut", List.of(GATEWAY)));
        return this;
    }

    Script paused(long millis) {
        faults.add(new Fault(nowMicros / 1000, nowMicros / 1000 + millis, "pause:voter", List.of(GATEWAY)));
        return this;
    }

    Verdict verdict() {
        events.add(Event.noted(Kind.END, "", nowMicros, nowMicros, ""));
        return Verdict.of(events::forEach, faults);
    }

    private Script write(Write.Builder write, Outcome outcome, long snapshot, WriteDetail.Builder detail) {
        return write(
                write,
                WriteReply.newBuilder()
                        .addOutcomes(outcome)
                        .addSnapshots(snapshot)
                        .addDetails(detail));
    }

    private Script write(Write.Builder write, WriteReply.Builder reply) {
        return add(Kind.WRITE, WriteRequest.newBuilder().addWrites(write).build(), reply.build());
    }

    private Script send(WatchOp.Builder op) {
        return add(Kind.WATCH_SENT, WatchRequest.newBuilder().addOps(op).build(), WatchFrame.getDefaultInstance());
    }

    private Script frame(WatchFrame.Builder frame) {
        return add(Kind.WATCH_FRAME, WatchRequest.getDefaultInstance(), frame.build());
    }

    private Script add(Kind kind, MessageLite request, MessageLite reply) {
        nowMicros += 1000;
        events.add(Event.of(kind, GATEWAY, nowMicros - 500, nowMicros, request, reply));
        return this;
    }
}
