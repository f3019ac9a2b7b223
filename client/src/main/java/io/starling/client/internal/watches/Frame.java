package io.starling.client.internal.watches;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.starling.api.ChangeList;
import io.starling.api.Fields;
import io.starling.api.Varints;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one {@link WatchFrame} after another where it lies, and its results a group at a time. */
public final class Frame {
    /** Enough for their cache misses to overlap, and few enough to be still cached when the listeners hear of them. */
    public static final int GROUP = 128;

    private static final int GROUP_ENTRIES = 4 * GROUP;

    private static final int RESULT_TAG = (WatchFrame.RESULTS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int NUMBER_TAG = (Result.NUMBER_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;
    private static final int CHANGE_TAG = (Result.CHANGE_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    final List<Receipt> receipts = new ArrayList<>();
    long snapshot;
    boolean stale;

    @Nullable
    Progress progress;

    // The present group of results.
    final ChangeList changes = new ChangeList();
    final int[] numbers = new int[GROUP];
    final boolean[] more = new boolean[GROUP];

    private final Fields fields = new Fields();
    private final Fields result = new Fields();
    private byte[] bytes = {};

    /** Where each result's fields start and end. */
    private int[] bounds = new int[2 * GROUP];

    private int boundCount;
    private int boundsRead;

    /** Reads all but the results. */
    void open(byte[] message, int length) throws InvalidProtocolBufferException {
        bytes = message;
        receipts.clear();
        snapshot = 0;
        stale = false;
        progress = null;
        boundCount = 0;
        boundsRead = 0;
        for (int at = 0;
                fields.open(bytes, noteUsualResults(at, length), length).next();
                at = fields.end()) {
            int start = fields.start();
            switch (fields.number()) {
                case WatchFrame.RECEIPTS_FIELD_NUMBER ->
                    receipts.add(Receipt.parser().parseFrom(bytes, start, fields.end() - start));
                case WatchFrame.RESULTS_FIELD_NUMBER -> noteResult(start, fields.end());
                case WatchFrame.PROGRESS_FIELD_NUMBER ->
                    progress = Progress.parser().parseFrom(bytes, start, fields.end() - start);
                case WatchFrame.SNAPSHOT_FIELD_NUMBER -> snapshot = fields.value();
                case WatchFrame.STALE_FIELD_NUMBER -> stale = fields.value() != 0;
                default -> {}
            }
        }
    }

    /** Reads the next group, which may be empty, and returns whether it is the last. */
    boolean readGroup() {
        changes.clear(bytes);
        for (;
                boundsRead < boundCount && changes.size() < GROUP && changes.entryCount() < GROUP_ENTRIES;
                boundsRead += 2) {
            int index = changes.size();
            more[index] = false;
            changes.begin();
            if (!readUsualResult(index, bounds[boundsRead], bounds[boundsRead + 1])) {
                readResult(index, bounds[boundsRead], bounds[boundsRead + 1]);
            }
        }
        return boundsRead == boundCount;
    }

    /** Returns where it stopped: at another field, or too near the array's end to read a number as eight bytes. */
    private int noteUsualResults(int from, int to) {
        int at = from;
        while (at < to && at + Long.BYTES < bytes.length && bytes[at] == RESULT_TAG) {
            long word = Varints.word(bytes, at + 1);
            int start = at + 1 + Varints.length(word);
            int length = Varints.intValue(word);
            if (length < 0 || length > to - start) {
                break;
            }
            at = start + length;
            noteResult(start, at);
        }
        return at;
    }

    private void noteResult(int start, int end) {
        if (boundCount == bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * boundCount);
        }
        bounds[boundCount++] = start;
        bounds[boundCount++] = end;
    }

    /** Reads a result that is a number and then a change, as nearly all are. */
    private boolean readUsualResult(int index, int from, int to) {
        if (from + 3 * Long.BYTES > bytes.length || bytes[from] != NUMBER_TAG) {
            return false;
        }
        long number = Varints.word(bytes, from + 1);
        int tag = from + 1 + Varints.length(number);
        long length = Varints.word(bytes, tag + 1);
        int start = tag + 1 + Varints.length(length);
        if (start > to || bytes[tag] != CHANGE_TAG || Varints.intValue(length) != to - start) {
            return false;
        }
        numbers[index] = Varints.intValue(number);
        changes.read(start, to);
        return true;
    }

    private void readResult(int index, int from, int to) {
        numbers[index] = 0;
        for (result.open(bytes, from, to); result.next(); ) {
            switch (result.number()) {
                case Result.NUMBER_FIELD_NUMBER -> numbers[index] = (int) result.value();
                case Result.MORE_FIELD_NUMBER -> more[index] = result.value() != 0;
                case Result.CHANGE_FIELD_NUMBER -> changes.read(result.start(), result.end());
                default -> {}
            }
        }
    }
}
