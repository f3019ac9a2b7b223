package io.starling.index.results;

import io.starling.api.v1.Change;
import io.starling.index.objects.Fleet;
import io.starling.index.store.Packed;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Notes the changes of many queries, and then has each encoded and handed to the sink. The delay lets it fetch all their
 * objects at once.
 */
public final class ChangeWriter {
    /** More objects would no longer stay in the cache from their fetch until they are encoded. */
    private static final int MOST_EVENTS = 512;

    private static final int KEPT_WORDS = 1 << 13;

    private static final int LEFT_BYTES = 5;
    private static final int USUAL_BYTES = 70;

    // The kinds of event. A member's is the number of its field in a change.
    private static final int LEFT = Change.LEFT_FIELD_NUMBER;
    private static final int ENTERED = Change.ENTERED_FIELD_NUMBER;
    private static final int MOVED = Change.MOVED_FIELD_NUMBER;

    // A change's flags.
    private static final int RESET = 1;
    private static final int UNFINISHED = 2;
    private static final int PIECE = 4;
    private static final int REPEAT = 8;

    // A change's words.
    private static final int TAG = 0;
    private static final int LAST_METERS = 1;
    private static final int FLAGS_AND_COUNT = 2;
    private static final int EVENTS_END = 3;
    private static final int WORDS = 4;

    private final Fleet fleet;
    private final ChangeEncoder encoder;

    /** Two words each: the kind with the slot, and the metres. */
    private long[] events = {};

    private int eventWords;
    private int endedWords;
    private long[] changes = {};
    private int changeWords;
    private int flags;
    private int bytes;
    private final IntArrayList coldSlots = new IntArrayList();
    private final IntArrayList enteredSlots = new IntArrayList();

    public ChangeWriter(Fleet fleet) {
        this.fleet = fleet;
        encoder = new ChangeEncoder(fleet);
    }

    /** The present change applies to an empty result. */
    public void reset() {
        flags |= RESET;
    }

    /** The present change leaves the result unfinished. A piece also leaves the query waiting to be asked for more. */
    public void unfinished(boolean piece) {
        flags |= piece ? UNFINISHED | PIECE : UNFINISHED;
    }

    public void entered(int slot, double meters) {
        add(ENTERED, slot, meters);
        enteredSlots.add(slot);
    }

    public void moved(int slot, double meters) {
        add(MOVED, slot, meters);
    }

    public void left(int slot) {
        add(LEFT, slot, 0);
    }

    /** Says that an object in the present change may not have been read lately. */
    public void fetchLater(int slot) {
        coldSlots.add(slot);
    }

    /** Empties the present change. */
    public void cancel() {
        eventWords = endedWords;
        bytes = 0;
    }

    /** About how long the present change is, once encoded. */
    public int bytes() {
        return bytes;
    }

    /** Counts the members that the present change names. */
    public int events() {
        return (eventWords - endedWords) / 2;
    }

    /** Ends one query's change, and starts the next. */
    public void end(long tag, int count, double lastMeters) {
        int at = addChange();
        changes[at + TAG] = tag;
        changes[at + LAST_METERS] = Double.doubleToRawLongBits(lastMeters);
        changes[at + FLAGS_AND_COUNT] = Packed.of(flags, count);
        changes[at + EVENTS_END] = eventWords;
        endedWords = eventWords;
        flags = 0;
        bytes = 0;
    }

    /** Gives the change that has just ended to one more query. It is encoded only once. */
    public void repeat(long tag) {
        int at = addChange();
        System.arraycopy(changes, at - WORDS, changes, at, WORDS);
        changes[at + TAG] = tag;
        changes[at + FLAGS_AND_COUNT] |= Packed.of(REPEAT, 0);
    }

    public void flushIfFull(PartialSink sink) {
        if (eventWords >= 2 * MOST_EVENTS) {
            flush(sink);
        }
    }

    /** Hands the ended changes to the sink. */
    public void flush(PartialSink sink) {
        fetch();
        int event = 0;
        for (int at = 0; at < changeWords; at += WORDS) {
            int kind = Packed.high(changes[at + FLAGS_AND_COUNT]);
            if ((kind & REPEAT) == 0) {
                encode((kind & RESET) != 0, event, (int) changes[at + EVENTS_END]);
                event = (int) changes[at + EVENTS_END];
            }
            sink.partial(
                    changes[at + TAG],
                    Packed.low(changes[at + FLAGS_AND_COUNT]),
                    Double.longBitsToDouble(changes[at + LAST_METERS]),
                    (kind & UNFINISHED) == 0,
                    encoder.bytes(),
                    0,
                    encoder.length());
            if ((kind & PIECE) != 0) {
                sink.pieceEnded(changes[at + TAG]);
            }
        }
        eventWords = 0;
        endedWords = 0;
        changeWords = 0;
    }

    /** Lets go of buffers that large results have grown. */
    public void trim() {
        events = events.length > KEPT_WORDS ? new long[KEPT_WORDS] : events;
        changes = changes.length > KEPT_WORDS ? new long[KEPT_WORDS] : changes;
        encoder.trim();
    }

    private void encode(boolean reset, int from, int to) {
        encoder.begin(reset);
        for (int at = from; at < to; at += 2) {
            int kind = Packed.high(events[at]);
            if (kind == LEFT) {
                encoder.left(Packed.low(events[at]));
            } else {
                encoder.member(kind, Packed.low(events[at]), events[at + 1]);
            }
        }
        encoder.end();
    }

    private void add(int kind, int slot, double meters) {
        if (eventWords == events.length) {
            events = Arrays.copyOf(events, 2 * eventWords + 2);
        }
        events[eventWords] = Packed.of(kind, slot);
        events[eventWords + 1] = Double.doubleToRawLongBits(meters);
        eventWords += 2;
        bytes += kind == LEFT ? LEFT_BYTES : USUAL_BYTES + fleet.labels.encoding(fleet.table.labels(slot)).length;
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
        fleet.table.fetch(coldSlots.elements(), coldSlots.size());
        fleet.ids.fetch(enteredSlots.elements(), enteredSlots.size());
        if (fleet.labels.areMany()) {
            for (int at = 0; at < eventWords; at += 2) {
                if (Packed.high(events[at]) != LEFT) {
                    fleet.labels.fetchLater(fleet.table.labels(Packed.low(events[at])));
                }
            }
            fleet.labels.fetchEncodings();
        }
        coldSlots.clear();
        enteredSlots.clear();
    }
}
