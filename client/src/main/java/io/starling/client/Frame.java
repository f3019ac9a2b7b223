package io.starling.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.ChangeList;
import io.starling.api.Fields;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one {@link WatchFrame} after another where it lies, and its results a group at a time. */
final class Frame {
    /** Enough for their cache misses to overlap, and few enough to be still cached when the listeners hear of them. */
    static final int GROUP = 128;

    private static final int GROUP_ENTRIES = 4 * GROUP;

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
    private int unread;

    /** Reads all but the results. */
    void open(byte[] bytes, int length) throws InvalidProtocolBufferException {
        receipts.clear();
        snapshot = 0;
        stale = false;
        progress = null;
        unread = 0;
        for (fields.open(bytes, 0, length); fields.next(); ) {
            int start = fields.start();
            switch (fields.number()) {
                case WatchFrame.RECEIPTS_FIELD_NUMBER ->
                    receipts.add(Receipt.parser().parseFrom(bytes, start, fields.end() - start));
                case WatchFrame.RESULTS_FIELD_NUMBER -> unread++;
                case WatchFrame.PROGRESS_FIELD_NUMBER ->
                    progress = Progress.parser().parseFrom(bytes, start, fields.end() - start);
                case WatchFrame.SNAPSHOT_FIELD_NUMBER -> snapshot = fields.value();
                case WatchFrame.STALE_FIELD_NUMBER -> stale = fields.value() != 0;
                default -> {}
            }
        }
        fields.open(bytes, 0, length);
    }

    /** Reads the next group, which may be empty, and returns whether it is the last. */
    boolean readGroup() {
        changes.clear(fields.bytes());
        while (unread > 0 && changes.size() < GROUP && changes.entryCount() < GROUP_ENTRIES && fields.next()) {
            if (fields.number() == WatchFrame.RESULTS_FIELD_NUMBER) {
                readResult(changes.size());
                unread--;
            }
        }
        return unread == 0;
    }

    private void readResult(int index) {
        numbers[index] = 0;
        more[index] = false;
        changes.begin();
        for (fields.inside(result); result.next(); ) {
            switch (result.number()) {
                case Result.NUMBER_FIELD_NUMBER -> numbers[index] = (int) result.value();
                case Result.MORE_FIELD_NUMBER -> more[index] = result.value() != 0;
                case Result.CHANGE_FIELD_NUMBER -> changes.read(result.start(), result.end());
                default -> {}
            }
        }
    }
}
