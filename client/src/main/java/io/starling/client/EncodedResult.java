package io.starling.client;

import io.starling.api.Fields;
import io.starling.api.v1.Result;
import java.util.Arrays;

/** A {@link Result} whose change is left encoded, between {@code start} and {@code end} of {@code bytes}. */
@SuppressWarnings("ArrayRecordComponent")
record EncodedResult(int number, boolean more, byte[] bytes, int start, int end) {
    static EncodedResult of(byte[] frame, Fields result) {
        int number = 0;
        boolean more = false;
        byte[] change = frame;
        int start = 0;
        int end = 0;
        while (result.next()) {
            switch (result.number()) {
                case Result.NUMBER_FIELD_NUMBER -> number = (int) result.value();
                case Result.MORE_FIELD_NUMBER -> more = result.value() != 0;
                case Result.CHANGE_FIELD_NUMBER -> {
                    if (start == end) {
                        start = result.start();
                        end = result.end();
                    } else {
                        // Protobuf lets a message field come in several parts, which count as joined.
                        int had = end - start;
                        end = had + result.end() - result.start();
                        change = Arrays.copyOfRange(change, start, start + end);
                        start = 0;
                        System.arraycopy(frame, result.start(), change, had, end - had);
                    }
                }
                default -> {}
            }
        }
        return new EncodedResult(number, more, change, start, end);
    }
}
