package io.starling.index.results;

import io.starling.api.ChangeBuffer;
import io.starling.index.labels.LabelFetcher;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Packed;
import io.starling.model.Includes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Notes the changes of many queries, and then has each encoded and handed to the sink. The delay lets it fetch all their
 * objects at once.
 */
public final class ChangeWriter {
    /** Gives the distances that were not known when a change was noted. */
    public interface Ruler {
        double meters(int row, int slot);
    }

    /** More objects would no longer stay in the cache from their fetch until they are encoded. */
    private static final int MOST_EVENTS = 512;

    private static final int KEPT_WORDS = 1 << 13;

    private static final int KEPT_BYTES = 1 << 17;
    private static final int USUAL_BYTES = 90;

    // The kinds of event.
    private static final int LEFT = 0;
    private static final int ENTERED = 1;
    private static final int MOVED = 2;

    // A change's flags.
    private static final int RESET = 1;
    private static final int UNFINISHED = 2;
    private static final int PIECE = 4;
    private static final int REPEAT = 8;
    private static final int PUT_OFF = 16;
    private static final int REFUSED = 32;
    private static final int WHOLE_MOVES = 64;
    private static final int INCLUDES_SHIFT = 8;

    // A change's words.
    private static final int TAG = 0;
    private static final int LAST_METERS = 1;
    private static final int FLAGS_AND_COUNT = 2;
    private static final int EVENTS_END = 3;
    private static final int WORDS = 4;

    private final RegionObjects fleet;
    private final LabelFetcher labelFetcher;
    private final ChangeEncoder encoder;
    private final Ruler ruler;
    private final ChangeBuffer change = new ChangeBuffer();
    private long snapshot;

    // By event.
    private byte[] kinds = {};
    private int[] slots = {};
    private double[] meters = {};

    private int events;
    private int endedEvents;
    private long[] changes = {};
    private int changeWords;
    private int flags;

    /** The bytes of the labels in the present change's first events. They are counted only while some are long. */
    private int labelBytes;

    private int countedEvents;

    /** Each is an event, and the row of the query from which it is to be measured. */
    private final LongArrayList unmeasured = new LongArrayList();

    private int[] entered = {};

    public ChangeWriter(RegionObjects fleet, Ruler ruler) {
        this.fleet = fleet;
        labelFetcher = new LabelFetcher(fleet.labels);
        this.ruler = ruler;
        encoder = new ChangeEncoder(fleet);
    }

    /** The changes that follow hold at this snapshot. */
    public void begin(long next) {
        snapshot = next;
    }

    /** The present change goes on from an earlier snapshot than the last, so none of its moves may be lean. */
    public void wholeMoves() {
        flags |= WHOLE_MOVES;
    }

    /** The present change's members have these {@link Includes}. Any report may change those, so no move is lean. */
    public void include(int includes) {
        flags |= includes == Includes.NONE ? 0 : includes << INCLUDES_SHIFT | WHOLE_MOVES;
    }

    /** The present change applies to an empty result. */
    public void reset() {
        flags |= RESET;
    }

    /** The present change leaves the result unfinished. A piece also leaves the query waiting to be asked for more. */
    public void unfinished(boolean piece) {
        flags |= piece ? UNFINISHED | PIECE : UNFINISHED;
    }

    /** The present change only says that the result is not known. */
    public void putOff(boolean refused) {
        cancel();
        flags = refused ? REFUSED : UNFINISHED | PUT_OFF;
    }

    public void entered(int slot, double distance) {
        add(ENTERED, slot, distance);
    }

    public void moved(int slot, double distance) {
        add(MOVED, slot, distance);
    }

    public void left(int slot) {
        add(LEFT, slot, 0);
    }

    /** The object has entered a polygon if {@code inward} is 1, and has left it if that is 0. */
    public void crossed(int slot, int inward) {
        add(LEFT + (ENTERED - LEFT) * inward, slot, 0);
    }

    /** Has the last member measured from a query's centre, once its record is in the cache. */
    public void measureLater(int row) {
        unmeasured.add(Packed.of(events - 1, row));
    }

    /** Empties the present change. */
    public void cancel() {
        events = endedEvents;
        countedEvents = events;
        labelBytes = 0;
        while (!unmeasured.isEmpty() && Packed.high(unmeasured.topLong()) >= events) {
            unmeasured.popLong();
        }
    }

    /** About how long the present change is once encoded, if all its objects enter. */
    public int bytes() {
        for (; fleet.labels.areLong() && countedEvents < events; countedEvents++) {
            if (kinds[countedEvents] != LEFT) {
                labelBytes += fleet.labels.memberBytes(fleet.table.labels(slots[countedEvents]));
            }
        }
        return USUAL_BYTES * events() + labelBytes;
    }

    /** Counts the members that the present change names. */
    public int events() {
        return events - endedEvents;
    }

    /** Ends one query's change, and starts the next. */
    public void end(long tag, int count, double lastMeters) {
        int at = addChange();
        changes[at + TAG] = tag;
        changes[at + LAST_METERS] = Double.doubleToRawLongBits(lastMeters);
        changes[at + FLAGS_AND_COUNT] = Packed.of(flags, count);
        changes[at + EVENTS_END] = events;
        endedEvents = events;
        countedEvents = events;
        flags = 0;
        labelBytes = 0;
    }

    /** Gives the change that has just ended to one more query. It is encoded only once. */
    public void repeat(long tag) {
        int at = addChange();
        System.arraycopy(changes, at - WORDS, changes, at, WORDS);
        changes[at + TAG] = tag;
        changes[at + FLAGS_AND_COUNT] |= Packed.of(REPEAT, 0);
    }

    public void flushIfFull(PartialSink sink) {
        if (events >= MOST_EVENTS) {
            flush(sink);
        }
    }

    /** Hands the ended changes to the sink. */
    public void flush(PartialSink sink) {
        fetch();
        int from = 0;
        int to = 0;
        long form = 0;
        for (int at = 0; at < changeWords; at += WORDS) {
            int kind = Packed.high(changes[at + FLAGS_AND_COUNT]);
            if ((kind & REFUSED) != 0) {
                sink.refused(changes[at + TAG]);
                continue;
            }
            long wantedForm = changes[at + TAG]
                    & (PartialSink.NAMED_LEAVERS | ((kind & WHOLE_MOVES) == 0 ? PartialSink.LEAN_MOVES : 0));
            if ((kind & REPEAT) == 0 || wantedForm != form) {
                from = (kind & REPEAT) == 0 ? to : from;
                to = (int) changes[at + EVENTS_END];
                form = wantedForm;
                encode((kind & RESET) != 0, form, kind >>> INCLUDES_SHIFT, from, to);
            }
            sink.partial(
                    changes[at + TAG],
                    Packed.low(changes[at + FLAGS_AND_COUNT]),
                    Double.longBitsToDouble(changes[at + LAST_METERS]),
                    (kind & UNFINISHED) == 0,
                    change.array(),
                    0,
                    change.size());
            if ((kind & PIECE) != 0) {
                sink.pieceEnded(changes[at + TAG]);
            } else if ((kind & PUT_OFF) != 0) {
                sink.putOff(changes[at + TAG]);
            }
        }
        events = 0;
        endedEvents = 0;
        countedEvents = 0;
        changeWords = 0;
        change.begin(snapshot, PartialSink.PIECE_BYTES); // A busy region may never come to trim.
    }

    /** Lets go of buffers that large results have grown. */
    public void trim() {
        if (slots.length > KEPT_WORDS) {
            resize(KEPT_WORDS);
        }
        changes = changes.length > KEPT_WORDS ? new long[KEPT_WORDS] : changes;
        change.begin(snapshot, KEPT_BYTES);
    }

    private void encode(boolean reset, long form, int includes, int from, int to) {
        boolean lean = (form & PartialSink.LEAN_MOVES) != 0;
        boolean named = (form & PartialSink.NAMED_LEAVERS) != 0;
        change.begin(snapshot, Integer.MAX_VALUE);
        if (reset) {
            change.reset();
        }
        for (int event = from; fleet.anyHasLostItsKey() && event != to; event++) {
            if (kinds[event] == LEFT && fleet.hasLostItsKey(slots[event])) {
                encoder.left(slots[event], true, named, change);
            }
        }
        for (int event = from; event != to; event++) {
            int slot = slots[event];
            if (kinds[event] == LEFT) {
                if (!fleet.hasLostItsKey(slot)) {
                    encoder.left(slot, false, named, change);
                }
            } else if (kinds[event] == MOVED && lean && !fleet.log.isRestated(slot)) {
                encoder.leanMove(slot, meters[event], change);
            } else {
                encoder.whole(slot, meters[event], kinds[event] == ENTERED, includes, change);
            }
        }
    }

    private void add(int kind, int slot, double distance) {
        if (events == slots.length) {
            resize(2 * events + 2);
        }
        kinds[events] = (byte) kind;
        slots[events] = slot;
        meters[events++] = distance;
    }

    private void resize(int room) {
        kinds = Arrays.copyOf(kinds, room);
        slots = Arrays.copyOf(slots, room);
        meters = Arrays.copyOf(meters, room);
        entered = new int[room];
    }

    private int addChange() {
        if (changeWords == changes.length) {
            changes = Arrays.copyOf(changes, 2 * changeWords + WORDS);
        }
        changeWords += WORDS;
        return changeWords - WORDS;
    }

    /** An object can enter or leave a nearest result with no report of its own, so its record may be cold. */
    private void fetch() {
        fleet.table.fetch(slots, events);
        int count = 0;
        for (int event = 0; event < events; event++) {
            entered[count] = slots[event];
            count += ((kinds[event] ^ ENTERED) - 1) >>> 31;
        }
        fleet.ids.fetch(entered, count);
        if (fleet.labels.areMany()) {
            for (int event = 0; event < events; event++) {
                if (kinds[event] == ENTERED || (kinds[event] == MOVED && fleet.labels.areManySets())) {
                    labelFetcher.add(fleet.table.labels(slots[event]));
                }
            }
            labelFetcher.fetch();
        }
        for (int i = 0; i < unmeasured.size(); i++) {
            int event = Packed.high(unmeasured.getLong(i));
            meters[event] = ruler.meters(Packed.low(unmeasured.getLong(i)), slots[event]);
        }
        unmeasured.clear();
    }
}
