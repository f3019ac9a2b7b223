package io.starling.api;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** A range of an array, which its reader must not change. */
@SuppressWarnings("ArrayRecordComponent") // Ranges are never compared.
public record Bytes(byte[] array, int from, int to) {
    /** Shares the string's own array. Only a string that is not one range of one array is copied. */
    public static Bytes of(ByteString string) {
        Finder finder = new Finder();
        try {
            UnsafeByteOperations.unsafeWriteTo(string, finder);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return finder.last.size() == string.size() ? finder.last : new Bytes(string.toByteArray(), 0, string.size());
    }

    public int size() {
        return to - from;
    }

    /** The other way round, also without a copy. The string is valid only until the array changes. */
    public ByteString asString() {
        return UnsafeByteOperations.unsafeWrap(array, from, size());
    }

    /** Protobuf shows a string's arrays only to something that it writes to. */
    private static final class Finder extends ByteOutput {
        private static final Bytes NONE = new Bytes(new byte[0], 0, 0);

        Bytes last = NONE;

        @Override
        public void writeLazy(byte[] array, int offset, int length) {
            last = new Bytes(array, offset, offset + length);
        }

        @Override
        public void writeLazy(ByteBuffer part) {}

        @Override
        public void write(byte part) {}

        @Override
        public void write(byte[] array, int offset, int length) {}

        @Override
        public void write(ByteBuffer part) {}
    }
}
