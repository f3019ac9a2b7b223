package io.starling.client.internal.writes;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.Varints;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Tags;
import java.util.Arrays;
import java.util.Optional;

/** Numbers the lists of tags that dropped reports had, from 1. It makes no object for one, since an overload drops millions. */
final class DistinctTags {
    private static final int MOST_BYTES = 8 << 20;
    private static final int MOST_LISTS = 1 << 16;

    /** Whoever can choose tags might make them collide. */
    private static final int MOST_PROBES = 32;

    /** The list with the number n is in row n - 1. */
    private Sheet lists = new Sheet();

    private int[] numbers = {};

    /** That of the row's list, or 0 if there is no room for it. */
    int numberOf(Sheet sheet, int row) {
        numbers = numbers.length > 0 ? numbers : new int[2 * MOST_LISTS];
        byte[] texts = sheet.texts();
        int from = Sheet.textStart(sheet.get(Columns.LIST, row));
        int to = from + Sheet.textLength(sheet.get(Columns.LIST, row));
        for (int probe = 0, home = hash(texts, from, to); probe < MOST_PROBES; probe++) {
            int at = (home + probe) & (numbers.length - 1);
            if (numbers[at] == 0) {
                if (lists.rows() < MOST_LISTS && lists.textBytes() < MOST_BYTES) {
                    lists.setText(Columns.LIST, lists.add(), texts, from, to - from);
                    numbers[at] = lists.rows();
                }
                return numbers[at];
            }
            long known = lists.get(Columns.LIST, numbers[at] - 1);
            int start = Sheet.textStart(known);
            if (Arrays.equals(texts, from, to, lists.texts(), start, start + Sheet.textLength(known))) {
                return numbers[at];
            }
        }
        return 0;
    }

    /** Empty if they cannot be read. */
    Optional<Tags> get(int number) {
        long list = lists.get(Columns.LIST, number - 1);
        try {
            return Optional.of(Tags.parser().parseFrom(lists.texts(), Sheet.textStart(list), Sheet.textLength(list)));
        } catch (InvalidProtocolBufferException unreadable) {
            return Optional.empty();
        }
    }

    void clear() {
        lists = new Sheet();
        numbers = new int[0];
    }

    private static int hash(byte[] texts, int from, int to) {
        long hash = 0;
        for (int at = from; at < to; at += Long.BYTES) {
            long word = Varints.word(texts, at) << (Byte.SIZE * Math.max(0, at + Long.BYTES - to));
            hash = (Long.rotateLeft(hash, 29) ^ word) * 0x9E3779B97F4A7C15L;
        }
        return (int) (((hash ^ (hash >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }
}
