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
import java.util.function.Supplier;

/**
 * Parses a request so that its caller hears the cause of a failure. Two bytes on the wire can become a hundred on the
 * heap, so the entries of a large message are counted first.
 */
final class Guarded<T> implements MethodDescriptor.Marshaller<Guarded.Incoming<T>> {
    /** The most that is parsed, checked and prepared on the event loop, which takes about a millisecond. */
    private static final int SMALL_BYTES = 64 << 10;

    private final boolean mayDefer;
    private final Reader<T> reader;
    private final Descriptor type;

    interface Reader<T> {
        T read(InputStream stream) throws IOException;
    }

    /**
     * A request, which gives its message or throws {@link BadInput}.
     *
     * @param deferredBytes its size if it is yet to be parsed, which is work for a worker; else 0
     */
    record Incoming<T>(Supplier<T> message, int deferredBytes) {}

    /** @param mayDefer whether a large message is left unparsed */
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
            // A compressed message does not know its length, and says that one byte is available.
            int length = stream.available();
            if (length > 1 && length <= (mayDefer ? SMALL_BYTES : 2 * Limits.MESSAGE_ENTRIES)) {
                T message = reader.read(stream);
                return new Incoming<>(() -> message, 0);
            }
            byte[] bytes = stream.readAllBytes();
            return new Incoming<>(
                    () -> countAndParse(bytes), mayDefer && bytes.length > SMALL_BYTES ? bytes.length : 0);
        } catch (IOException | Cursor.Broken | StatusRuntimeException | BadInput broken) {
            RuntimeException failure = broken instanceof BadInput bad ? bad : failure(broken);
            return new Incoming<>(
                    () -> {
                        throw failure;
                    },
                    0);
        }
    }

    private T countAndParse(byte[] bytes) {
        try {
            if (entries(CodedInputStream.newInstance(bytes), type) > Limits.MESSAGE_ENTRIES) {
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
            return tooLarge; // The size of a compressed message shows only while it is read.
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
