package io.starling.verify.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.MembersRequest;
import io.starling.api.v1.Outcome;
import io.starling.verify.fences.Edition;
import io.starling.verify.fences.Edition.Side;
import io.starling.verify.fences.EventOrder;
import io.starling.verify.fences.Step;
import io.starling.verify.fences.Visits;
import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that all readers of the run's channel got the same events, that the writes make just those, and that members follow from them. */
final class FenceEvents {
    private static final Event THE_RUN = Event.noted(Event.Kind.EVENTS, "the run", 0, 0, "");

    private static final class Reader {
        final EventOrder order = new EventOrder();
        int read;
        boolean strayed;
        Event last = THE_RUN;
    }

    private record Roll(Event event, long snapshot) {}

    private final Findings findings;
    private final Fleet fleet;
    private final Map<String, Reader> readers = new TreeMap<>();
    private final Map<String, List<Edition<State>>> editionsByFence = new TreeMap<>();
    private final Map<FenceOp, Event> unanswered = new HashMap<>();
    private final List<Roll> rolls = new ArrayList<>();

    /** Each as the first reader got it that came so far. */
    private final List<FenceEvent> events = new ArrayList<>();

    FenceEvents(Findings findings, Fleet fleet) {
        this.findings = findings;
        this.fleet = fleet;
    }

    void onChange(Event event) {
        FenceOp op = event.request(FenceOp.parser());
        if (!event.succeeded()) {
            unanswered.put(op, event);
            return;
        }
        unanswered.remove(op);
        findings.count("changes of fences");
        FenceResult result = event.reply(FenceResult.parser());
        if (result.getOutcome() != Outcome.APPLIED && result.getOutcome() != Outcome.DUPLICATE) {
            findings.add(Violation.WRONG_OUTCOME, event, () -> op + " got " + result);
        } else if (op.hasPut()) {
            editionsOf(op.getPut().getName()).add(edition(op.getPut(), result.getSnapshot()));
        } else {
            editionsOf(op.getDelete().getName()).add(Edition.deleted(result.getSnapshot()));
        }
    }

    void onMembers(Event event) {
        rolls.add(new Roll(event, event.reply(FenceMembers.parser()).getSnapshot()));
    }

    void onFrame(Event event) {
        EventsFrame frame = event.reply(EventsFrame.parser());
        Reader reader = readers.computeIfAbsent(event.note(), name -> new Reader());
        if (!reader.last.equals(THE_RUN) && !reader.last.source().equals(event.source())) {
            findings.count("readers resumed elsewhere");
        }
        reader.last = event;
        reader.order.check(frame, detail -> findings.add(Violation.EVENTS_OUT_OF_ORDER, event, () -> detail));
        for (FenceEvent got : frame.getEventsList()) {
            if (reader.strayed) {
                return;
            }
            if (reader.read == events.size()) {
                onNew(got);
            }
            FenceEvent others = events.get(reader.read++);
            if (!got.equals(others)) {
                reader.strayed = true;
                findings.add(
                        Violation.READERS_DIFFER,
                        event,
                        () -> event.note() + " got " + describe(got) + " where another got " + describe(others));
            }
        }
    }

    /** Like an answer, an event can tell when a report applied that got no outcome. */
    private void onNew(FenceEvent event) {
        events.add(event);
        Life life = fleet.life(event.getId());
        editionsOf(event.getFence());
        if (event.getReason() == FenceEvent.Reason.MOVED && event.getTime() == event.getSnapshot() / 1000) {
            life.sighted(new Version(event.getEpoch(), event.getSeq()), event.getSnapshot());
        }
    }

    /** Call once, after the fleet's replay. */
    void check(Times times) {
        long through = 0;
        for (Reader reader : readers.values()) {
            through = Math.max(through, reader.order.through());
            if (!reader.strayed
                    && reader.read < events.size()
                    && events.get(reader.read).getSnapshot() <= reader.order.through()) {
                findings.add(
                        Violation.READERS_DIFFER,
                        reader.last,
                        () -> reader.last.note() + " never got " + describe(events.get(reader.read)));
            }
        }
        for (Event change : unanswered.values()) {
            through = Math.min(through, times.shown.before(change.sent()).snapshot());
        }
        checkAgainstWrites(times.clock, through);
        checkMembers(through);
    }

    private void checkAgainstWrites(ClusterClock clock, long through) {
        ListMultimap<List<String>, FenceEvent> byPair = ArrayListMultimap.create();
        for (FenceEvent event : events) {
            if (event.getSnapshot() <= through) {
                findings.count("events");
                byPair.put(List.of(event.getId(), event.getFence()), event);
            }
        }
        for (Life life : fleet.lives()) {
            List<Step<State>> steps = life.trail.steps(life, clock, through);
            editionsByFence.forEach((fence, editions) -> new Visits<>(
                            steps, editions, byPair.get(List.of(life.id, fence)))
                    .upgradedBy(clock.upgradedBy())
                    .check()
                    .ifPresent(detail -> findings.add(
                            Violation.WRONG_EVENTS, THE_RUN, () -> life.id + " in " + fence + ": " + detail)));
        }
    }

    private void checkMembers(long through) {
        rolls.removeIf(roll -> roll.snapshot > through);
        rolls.sort(Comparator.comparingLong(Roll::snapshot));
        Map<String, Map<String, Long>> insideByFence = new HashMap<>();
        int next = 0;
        for (Roll roll : rolls) {
            for (; next < events.size() && events.get(next).getSnapshot() <= roll.snapshot; next++) {
                FenceEvent event = events.get(next);
                insideByFence
                        .computeIfAbsent(event.getFence(), fence -> new LinkedHashMap<>())
                        .compute(
                                event.getId(),
                                (id, old) -> event.getKind() == FenceEvent.Kind.ENTER ? event.getTime() : null);
            }
            findings.count("fences' members");
            String fence = roll.event.request(MembersRequest.parser()).getFence();
            var expected =
                    List.copyOf(insideByFence.getOrDefault(fence, Map.of()).entrySet());
            var got = roll.event.reply(FenceMembers.parser()).getMembersList().stream()
                    .map(member -> Map.entry(member.getMember().getId(), member.getEntered()))
                    .toList();
            if (!got.equals(expected)) {
                findings.add(
                        Violation.WRONG_VISITORS,
                        roll.event,
                        () -> fence + " held " + got + " at " + roll.snapshot + ", but by its events " + expected);
            }
        }
    }

    private List<Edition<State>> editionsOf(String fence) {
        return editionsByFence.computeIfAbsent(fence, name -> new ArrayList<>());
    }

    private static Edition<State> edition(Fence fence, long snapshot) {
        Point centre = Point.of(fence.getCircle().getLon(), fence.getCircle().getLat());
        return new Edition<>(
                snapshot,
                state -> fence.hasCircle()
                        ? Side.ofCircle(fence.getCircle().getMeters(), centre.meters(state.point()))
                        : Side.of(Areas.contains(fence.getWithin(), state.point())),
                state -> state.matches(fence.getFilter()));
    }

    private static String describe(FenceEvent event) {
        return Visits.describe(event) + " of " + event.getId() + " in " + event.getFence() + " (" + event.getCursor()
                + ")";
    }
}
