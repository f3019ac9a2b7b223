package io.starling.server.api.watch;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.Bytes;
import io.starling.api.Fields;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link WatchFrame} whose changes stay encoded. */
final class Frame {
    /** A {@link Result}. */
    record Item(int number, Bytes change, boolean more) {}

    final List<Receipt> receipts = new ArrayList<>();
    final List<Item> results = new ArrayList<>();

    @Nullable
    Progress progress;

    long snapshot;
    boolean stale;

    Frame(byte[] bytes) throws InvalidProtocolBufferException {
        for (Fields field = new Fields(bytes, 0, bytes.length); field.next(); ) {
            int length = field.end() - field.start();
            switch (field.number()) {
                case WatchFrame.RECEIPTS_FIELD_NUMBER ->
                    receipts.add(Receipt.parser().parseFrom(bytes, field.start(), length));
                case WatchFrame.RESULTS_FIELD_NUMBER -> results.add(item(field.inside()));
                case WatchFrame.PROGRESS_FIELD_NUMBER ->
                    progress = Progress.parser().parseFrom(bytes, field.start(), length);
                case WatchFrame.SNAPSHOT_FIELD_NUMBER -> snapshot = field.value();
                case WatchFrame.STALE_FIELD_NUMBER -> stale = field.value() != 0;
                default -> {}
            }
        }
    }

    /** Whether an encoded frame has neither receipts nor results, so that the next such one supersedes it. */
    static boolean isOnlyProgress(byte[] bytes) {
        for (Fields field = new Fields(bytes, 0, bytes.length); field.next(); ) {
            if (field.number() == WatchFrame.RECEIPTS_FIELD_NUMBER
                    || field.number() == WatchFrame.RESULTS_FIELD_NUMBER) {
                return false;
            }
        }
        return true;
    }

    private static Item item(Fields field) {
        int number = 0;
        Bytes change = new Bytes(field.bytes(), 0, 0);
        boolean more = false;
        while (field.next()) {
            switch (field.number()) {
                case Result.NUMBER_FIELD_NUMBER -> number = (int) field.value();
                case Result.CHANGE_FIELD_NUMBER -> change = new Bytes(field.bytes(), field.start(), field.end());
                case Result.MORE_FIELD_NUMBER -> more = field.value() != 0;
                default -> {}
            }
        }
        return new Item(number, change, more);
    }
}
