package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.starling.api.Cursor;
import io.starling.api.v1.Write;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Parses a request so that its caller hears the cause of a failure. Two bytes on the wire can become a hundred on the
 * heap, so the entries of a large message are counted first.
 */
final class Guarded<T> implements MethodDescriptor.Marshaller<Guarded.Incoming<T>> {
    /** An entry takes two bytes at least. Counting takes longer than parsing, and a lost gateway's watches would wait for it. */
    private static final int UNCOUNTED_BYTES = 2 * Limits.MESSAGE_ENTRIES;

    private final boolean mayDefer;
    private final Reader<T> reader;
    private final Descriptor type;

    interface Reader<T> {
        T read(InputStream stream) throws IOException;
    }

    /**
     * A request, which gives its message or throws {@link BadInput}.
     *
     * @param bytes what it holds until it is parsed, or 0 if it must be taken at once
     * @param sizeUpTo gives its unpacked size, or any number over its argument if it is larger than that
     */
    record Incoming<T>(Supplier<T> message, int bytes, boolean packed, IntUnaryOperator sizeUpTo) {
        /** For a request that gets no reply, and so no error either. */
        void ifValid(Consumer<T> use) {
            T valid;
            try {
                valid = message.get();
            } catch (BadInput | StatusRuntimeException invalid) {
                return;
            }
            use.accept(valid);
        }

        static <T> Incoming<T> atOnce(Supplier<T> message) {
            return new Incoming<>(message, 0, false, most -> 0);
        }
    }

    /** @param mayDefer whether a message may be taken off the event loop */
    Guarded(MethodDescriptor<?, ?> method, Reader<T> reader, boolean mayDefer) {
        this.mayDefer = mayDefer;
        this.reader = reader;
        Object prototype =
                ((MethodDescriptor.PrototypeMarshaller<?>) method.getRequestMarshaller()).getMessagePrototype();
        type = ((Message) Objects.requireNonNull(prototype)).getDescriptorForType();
    }

    @Override
    public InputStream stream(Incoming<T> message) {
        throw new UnsupportedOperationException("A server sends no requests");
    }

    @Override
    public Incoming<T> parse(InputStream stream) {
        try {
            boolean packed = Packed.is(stream);
            if (!packed && stream.available() <= (mayDefer ? Parsing.TINY_BYTES : UNCOUNTED_BYTES)) {
                T message = reader.read(stream);
                return Incoming.atOnce(() -> message);
            }
            byte[] bytes = stream.readAllBytes();
            Supplier<T> message = () -> countAndParse(bytes, packed);
            return mayDefer
                    ? new Incoming<>(message, bytes.length, packed, most -> sizeUpTo(most, bytes, packed))
                    : Incoming.atOnce(message);
        } catch (IOException | Cursor.Broken | StatusRuntimeException | BadInput broken) {
            RuntimeException failure = broken instanceof BadInput bad ? bad : failure(broken);
            return Incoming.atOnce(() -> {
                throw failure;
            });
        }
    }

    private static int sizeUpTo(int mostBytes, byte[] bytes, boolean packed) {
        try {
            return packed && bytes.length <= mostBytes ? Packed.unpack(bytes, mostBytes).length : bytes.length;
        } catch (IOException broken) {
            return mostBytes; // Its parsing gets no further, and tells the caller.
        }
    }

    private T countAndParse(byte[] sent, boolean packed) {
        try {
            byte[] bytes = packed ? Packed.unpack(sent, Limits.MESSAGE_BYTES) : sent;
            if (bytes.length > Limits.MESSAGE_BYTES) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("the message unpacks to over the limit of " + Limits.MESSAGE_BYTES + " bytes")
                        .asRuntimeException();
            }
            if (bytes.length > UNCOUNTED_BYTES
                    && entries(CodedInputStream.newInstance(bytes), type) > Limits.MESSAGE_ENTRIES) {
                throw new BadInput("the message is over the limit of " + Limits.MESSAGE_ENTRIES
                        + " strings and nested messages; send it as several");
            }
            return reader.read(new ByteArrayInputStream(bytes));
        } catch (IOException | Cursor.Broken | StatusRuntimeException broken) {
            throw failure(broken);
        }
    }

    private RuntimeException failure(Exception broken) {
        if (broken instanceof StatusRuntimeException tooLarge
                && tooLarge.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED) {
            return tooLarge;
        }
        Throwable cause = broken.getCause() == null ? broken : broken.getCause();
        return new BadInput("the message is no valid " + type.getName() + ": " + cause.getMessage());
    }

    private static boolean isWrite(FieldDescriptor field) {
        return field.getType() == FieldDescriptor.Type.MESSAGE
                && field.getMessageType().equals(Write.getDescriptor());
    }

    /** One that is malformed fails alone. It counts as the most that its bytes could hold. */
    private static int entriesOfWrite(ByteString write) {
        try {
            return entries(write.newCodedInput(), Write.getDescriptor());
        } catch (IOException malformed) {
            return write.size() / 2;
        }
    }

    /** No public message can contain itself, which bounds the depth. */
    private static int entries(CodedInputStream in, Descriptor type) throws IOException {
        int entries = 0;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP) {
                // To skip one would pass over all its entries uncounted.
                throw new InvalidProtocolBufferException("it holds a group, and no version of the API has those");
            }
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            boolean delimited = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
            entries += delimited || field == null ? 1 : 0;
            if (delimited && field != null && isWrite(field)) {
                entries += entriesOfWrite(in.readBytes());
            } else if (delimited && field != null && field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outer = in.pushLimit(in.readRawVarint32());
                entries += entries(in, field.getMessageType());
                in.popLimit(outer);
            } else {
                in.skipField(tag);
            }
        }
        return entries;
    }
}
