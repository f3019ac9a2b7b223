package io.starling.client.internal.watches;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.ChangeList;
import io.starling.api.Fields;
import io.starling.api.PackedResults;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.WatchFrame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one {@link WatchFrame} after another where it lies, and its results a group at a time. */
public final class Frame {
    /** Enough for their cache misses to overlap, and few enough to be still cached when the listeners hear of them. */
    public static final int GROUP = 128;

    private static final int GROUP_ENTRIES = 4 * GROUP;

    final List<Receipt> receipts = new ArrayList<>();
    long snapshot;
    boolean stale;

    @Nullable
    Progress progress;

    @Nullable
    StaleCause staleBecause;

    // The present group of results.
    final ChangeList changes = new ChangeList();
    final int[] numbers = new int[GROUP];
    final boolean[] more = new boolean[GROUP];

    private final Fields fields = new Fields();
    private final PackedResults results = new PackedResults();
    private byte[] bytes = {};

    /** Reads all but the results. */
    void open(byte[] message, int length) throws InvalidProtocolBufferException {
        bytes = message;
        receipts.clear();
        snapshot = 0;
        stale = false;
        progress = null;
        staleBecause = null;
        results.open(bytes, 0, 0);
        for (fields.open(bytes, 0, length); fields.next(); ) {
            int start = fields.start();
            switch (fields.number()) {
                case WatchFrame.RECEIPTS_FIELD_NUMBER ->
                    receipts.add(Receipt.parser().parseFrom(bytes, start, fields.end() - start));
                case WatchFrame.PACKED_FIELD_NUMBER -> results.open(bytes, start, fields.end());
                case WatchFrame.PROGRESS_FIELD_NUMBER ->
                    progress = Progress.parser().parseFrom(bytes, start, fields.end() - start);
                case WatchFrame.SNAPSHOT_FIELD_NUMBER -> snapshot = fields.value();
                case WatchFrame.STALE_FIELD_NUMBER -> stale = fields.value() != 0;
                case WatchFrame.STALE_BECAUSE_FIELD_NUMBER ->
                    staleBecause = StaleCause.parser().parseFrom(bytes, start, fields.end() - start);
                default -> {}
            }
        }
    }

    /** Reads the next group, which may be empty, and returns whether it is the last. */
    boolean readGroup() {
        changes.clear(bytes);
        while (changes.size() < GROUP && changes.entryCount() < GROUP_ENTRIES && results.next()) {
            numbers[changes.size()] = results.number();
            more[changes.size()] = results.more();
            changes.add(results.changeAt(), results.end(), snapshot);
        }
        return !results.hasNext();
    }
}
