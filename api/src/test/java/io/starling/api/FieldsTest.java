package io.starling.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FieldsTest {
    @Test
    void readsWhatProtobufReadsFromEveryPrefixOfAMessage() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            var message = UnknownFieldSet.newBuilder();
            for (int i = 0; i < 6; i++) {
                long value = random.nextLong() >>> random.nextInt(64);
                var field = UnknownFieldSet.Field.newBuilder();
                switch (random.nextInt(4)) {
                    case 0 -> field.addVarint(value);
                    case 1 -> field.addFixed32((int) value);
                    case 2 -> field.addFixed64(value);
                    default -> field.addLengthDelimited(ByteString.copyFromUtf8("x".repeat(random.nextInt(140))));
                }
                message.mergeField(random.nextInt(1, 40), field.build());
            }
            byte[] bytes = message.build().toByteArray();
            for (int end = 0; end <= bytes.length; end++) {
                compare(bytes, end);
            }
        }
    }

    @Test
    void bytesShareAStringsArrayUnlessItHasSeveral() {
        byte[] array = new byte[1000];
        new SplittableRandom(2).nextBytes(array);
        ByteString string = UnsafeByteOperations.unsafeWrap(array).substring(10, 900);
        assertThat(Bytes.of(string).array()).isSameAs(array);
        assertThat(Bytes.of(string).asString()).isEqualTo(string);
        assertThat(Bytes.of(string.concat(string)).asString()).isEqualTo(string.concat(string));
    }

    private static void compare(byte[] bytes, int end) {
        try {
            UnknownFieldSet expected = UnknownFieldSet.parseFrom(Arrays.copyOf(bytes, end));
            assertThat(read(bytes, end)).isEqualTo(expected);
        } catch (InvalidProtocolBufferException broken) {
            assertThatThrownBy(() -> read(bytes, end)).isInstanceOf(Cursor.Broken.class);
        }
    }

    private static UnknownFieldSet read(byte[] bytes, int end) {
        var message = UnknownFieldSet.newBuilder();
        for (var fields = new Fields(bytes, 0, end); fields.next(); ) {
            var field = UnknownFieldSet.Field.newBuilder();
            switch (fields.type()) {
                case WireFormat.WIRETYPE_VARINT -> field.addVarint(fields.value());
                case WireFormat.WIRETYPE_FIXED32 -> field.addFixed32((int) fields.value());
                case WireFormat.WIRETYPE_FIXED64 -> field.addFixed64(fields.value());
                default ->
                    field.addLengthDelimited(ByteString.copyFrom(bytes, fields.start(), fields.end() - fields.start()));
            }
            message.mergeField(fields.number(), field.build());
        }
        return message.build();
    }
}
