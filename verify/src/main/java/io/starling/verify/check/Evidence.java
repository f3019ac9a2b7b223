package io.starling.verify.check;

import io.starling.api.v1.Answer;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Progress;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.verify.history.Event;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** The first pass over a history: gathers the writes, and what the answers tell of those that got no outcome. */
final class Evidence implements Consumer<Event>, Stream.Claims {
    private final Findings findings;
    private final Fleet fleet;
    private final Times times;
    private final FenceEvents fences;
    private final Streams streams = new Streams(this);

    boolean ended;

    Evidence(Findings findings, Fleet fleet, Times times, FenceEvents fences) {
        this.fences = fences;
        this.findings = findings;
        this.fleet = fleet;
        this.times = times;
    }

    @Override
    public void accept(Event event) {
        times.silences.accept(event);
        switch (event.kind()) {
            case START -> times.tries.startMillis = Long.parseLong(event.note());
            case WRITE -> onWrite(event);
            case QUERY, SAMPLE, GLANCE, HEARD -> {
                Answer answer = event.reply(Answer.parser());
                onShown(event, answer.getSnapshot(), answer.getMembersList());
            }
            case BATCH -> event.queries().forEach(this);
            case GET -> {
                GetReply reply = event.reply(GetReply.parser());
                onShown(
                        event,
                        reply.getSnapshot(),
                        reply.hasObject() ? List.of(Fleet.asMember(reply.getObject())) : List.of());
            }
            case CLOCK -> {
                times.clock.onStatus(event);
                times.gaps.onStatus(event, times.tries.startMillis);
            }
            case FENCE -> fences.onChange(event);
            case EVENTS -> fences.onFrame(event);
            case MEMBERS -> fences.onMembers(event);
            case END -> {
                ended = true;
                if (!event.succeeded()) {
                    findings.add(Violation.INCONCLUSIVE, event, event::note);
                }
            }
            default -> streams.accept(event);
        }
    }

    @Override
    public void onResult(Event event, Stream.Standing standing, long snapshot, List<Member> news) {
        onShown(event, snapshot, news);
    }

    @Override
    public void onProgress(
            Event event, Progress progress, long pingMicros, long madeAfterMicros, List<Stream.Standing> included) {
        onShown(event, progress.getSnapshot(), List.of());
    }

    private void onShown(Event event, long snapshot, List<Member> members) {
        times.shown.note(event.got(), snapshot, event);
        if (event.kind() == Event.Kind.QUERY || event.kind() == Event.Kind.GET) {
            members.forEach(member -> fleet.life(member.getId()).stoodAt(Fleet.version(member), snapshot));
        }
        members.stream()
                .filter(member -> member.getReported() != 0)
                .forEach(member -> fleet.life(member.getId()).sighted(Fleet.version(member), member.getReported()));
    }

    private void onWrite(Event event) {
        WriteRequest request = event.request(WriteRequest.parser());
        WriteReply reply = event.reply(WriteReply.parser());
        for (int i = 0; i < request.getWritesCount(); i++) {
            var attempt = event.succeeded()
                    ? new Operation.Attempt(
                            event, reply.getOutcomes(i), reply.getSnapshots(i), detail(reply, i), reply.getUntil())
                    : new Operation.Attempt(event, Outcome.UNKNOWN, 0, WriteDetail.getDefaultInstance(), 0);
            fleet.life(request.getWrites(i).getId()).add(request.getWrites(i), i, attempt);
            findings.count("writes " + attempt.outcome().name().toLowerCase(Locale.ROOT));
            times.shown.note(event.got(), attempt.snapshot(), event);
            if (attempt.holds()) {
                times.clock.onWritten(attempt.snapshot());
                times.acknowledged.note(event.got(), attempt.snapshot(), event);
            }
        }
    }

    private static WriteDetail detail(WriteReply reply, int index) {
        return reply.getDetailsList().stream()
                .filter(detail -> detail.getIndex() == index)
                .findFirst()
                .orElse(WriteDetail.getDefaultInstance());
    }
}
