package io.starling.bench.oracle;

import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.FenceEvent;
import io.starling.bench.city.City;
import io.starling.bench.city.CityFences;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Timetable;
import io.starling.bench.oracle.SliceEvents.Portion;
import io.starling.bench.oracle.SliceEvents.Seen;
import io.starling.bench.record.Acks;
import io.starling.bench.record.Finding;
import io.starling.verify.fences.EventOrder;
import io.starling.verify.fences.Step;
import io.starling.verify.fences.Visits;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Holds every report of some slices against every fence, and the events that were read against those. */
public final class EventOracle {
    private final City city;
    private final Timetable timetable;
    private final CityFences fences;
    private final FenceMap map;
    private final IntPredicate ownsSlice;
    private final Evidence evidence;
    private final List<SliceEvents> slices;
    private final EventOrder order = new EventOrder();
    private final Uptime uptime = new Uptime();
    private final LongAdder checked = new LongAdder();
    private volatile long through;

    public EventOracle(City city, CityFences fences, IntPredicate ownsSlice, Evidence evidence) {
        this.city = city;
        this.fences = fences;
        this.ownsSlice = ownsSlice;
        this.evidence = evidence;
        timetable = city.fleet().timetable();
        map = new FenceMap(fences.all, city.fleet().labels());
        slices = Stream.generate(SliceEvents::new).limit(timetable.slices()).toList();
    }

    /** Takes reports before they are sent, and again with their fates. Any thread may call it. */
    public void put(Acks acks) {
        slices.get(acks.getSlice()).put(acks);
        acks.getFatesList().stream().filter(fate -> fate > Fates.UNKNOWN).forEach(uptime::onWritten);
    }

    /** Takes the next frame, and tells for each event that one of its reports made when that report was due. */
    public void read(EventsFrame frame, DoubleConsumer reportDue) {
        order.check(frame, detail -> evidence.found(Finding.Kind.WRONG_EVENT, detail));
        for (FenceEvent event : frame.getEventsList()) {
            int object = city.fleet().ids().objectOf(event.getIdBytes());
            int fence = fences.numberOf(event.getFence());
            if (object < 0 || object >= city.fleet().size() || fence < 0) {
                evidence.found(Finding.Kind.STRANGER, "An event tells of " + event.getId() + " in " + event.getFence());
            } else if (ownsSlice.test(timetable.sliceOf(object))) {
                slices.get(timetable.sliceOf(object)).add(new Seen(object, fence, event));
                if (event.getReason() != FenceEvent.Reason.EXPIRED) {
                    reportDue.accept(timetable.dueTime(timetable.sliceOf(object), (int) event.getSeq()));
                }
            }
        }
        through = order.through();
    }

    /** The snapshot up to which it has all events. */
    public long through() {
        return through;
    }

    /** Checks and forgets what is settled of one slice, while the load goes on. */
    public void checkSettled(int slice) {
        check(slice, slices.get(slice).takeSettled(through));
    }

    /** Checks the rest, once the events of all acknowledged reports are read. Returns how many events it has checked in all. */
    public long finish() {
        IntStream.range(0, slices.size())
                .parallel()
                .forEach(slice -> check(slice, slices.get(slice).takeAll()));
        return checked.sum();
    }

    private void check(int slice, Portion portion) {
        Map<Integer, List<Seen>> lasting = portion.lasting().stream().collect(Collectors.groupingBy(Seen::object));
        Map<Integer, List<Seen>> events = portion.events().stream().collect(Collectors.groupingBy(Seen::object));
        for (int object = timetable.firstOf(slice); object < timetable.firstOf(slice + 1); object++) {
            check(object, portion, lasting.getOrDefault(object, List.of()), events.getOrDefault(object, List.of()));
        }
        checked.add(portion.events().size());
    }

    private void check(int object, Portion portion, List<Seen> lasting, List<Seen> seen) {
        List<Step<Fix>> steps = stepsOf(object, portion.rounds(), seen);
        IntSet near = new IntArraySet();
        steps.forEach(step -> map.addAround(step.state(), near));
        seen.forEach(one -> near.add(one.fence()));
        near.forEach(fence -> {
            List<FenceEvent> events = new ArrayList<>();
            addAt(fence, lasting, events);
            boolean visiting = !events.isEmpty();
            addAt(fence, seen, events);
            var visits = new Visits<>(steps, map.editionsOf(fence), events);
            (portion.continues() ? visits.checkFurther(visiting) : visits.check())
                    .ifPresent(detail -> evidence.found(
                            Finding.Kind.WRONG_EVENT,
                            city.fleet().ids().text(object) + " in "
                                    + fences.all.get(fence).getName() + ": " + detail));
            if (!events.isEmpty() && events.get(events.size() - 1).getKind() == FenceEvent.Kind.ENTER) {
                slices.get(timetable.sliceOf(object))
                        .addLasting(new Seen(object, fence, events.get(events.size() - 1)));
            }
        });
    }

    private static void addAt(int fence, List<Seen> seen, List<FenceEvent> events) {
        for (Seen one : seen) {
            if (one.fence() == fence) {
                events.add(one.event());
            }
        }
    }

    private List<Step<Fix>> stepsOf(int object, List<Acks> rounds, List<Seen> seen) {
        int slice = timetable.sliceOf(object);
        long ttlMicros = timetable.ttlSeconds(slice) * 1_000_000L;
        List<Step<Fix>> steps = new ArrayList<>(rounds.size());
        for (Acks acks : rounds) {
            long told = Fates.of(acks, object - timetable.firstOf(slice));
            long fate = told == Fates.UNKNOWN ? fateByEvents(acks, seen) : told;
            if (fate != Fates.NEVER) {
                Fix fix = new Fix();
                city.fleet().reportOfRound(object, acks.getRound(), fix);
                var report = new Step.Report(
                        city.plan().epoch(), acks.getRound(), fix.removed, fix.lonE7, fix.latE7, OptionalLong.empty());
                long snapshot = fate == Fates.UNKNOWN ? acks.getFloor() + 1 : fate;
                boolean certain = fate != Fates.UNKNOWN;
                long expires = snapshot + ttlMicros;
                Step.Expiry expiry = certain ? uptime.expiry(snapshot, expires) : Step.Expiry.notBefore(expires);
                steps.add(new Step<>(fix, report, snapshot, certain ? snapshot : Step.ANY_TIME, certain, expiry));
            }
        }
        return steps;
    }

    /** A report that one fence has seen must have passed all others too. */
    private static long fateByEvents(Acks acks, List<Seen> seen) {
        return seen.stream()
                .map(Seen::event)
                .filter(event -> event.getSeq() == acks.getRound() && event.getReason() != FenceEvent.Reason.EXPIRED)
                .mapToLong(FenceEvent::getSnapshot)
                .filter(snapshot -> snapshot > acks.getFloor())
                .findFirst()
                .orElse(Fates.UNKNOWN);
    }
}
