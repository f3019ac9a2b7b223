package io.starling.server.api.grpc;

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
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Parses a request into a supplier that gives it or throws {@link BadInput}, so that the caller hears the cause. Two
 * bytes on the wire can become a hundred on the heap, so the entries of a large message are counted first.
 */
final class Guarded<T> implements MethodDescriptor.Marshaller<Supplier<T>> {
    private final Reader<T> reader;
    private final Descriptor type;

    interface Reader<T> {
        T read(InputStream stream) throws IOException;
    }

    Guarded(MethodDescriptor<?, ?> method, Reader<T> reader) {
        this.reader = reader;
        Object prototype =
                ((MethodDescriptor.PrototypeMarshaller<?>) method.getRequestMarshaller()).getMessagePrototype();
        type = ((Message) Objects.requireNonNull(prototype)).getDescriptorForType();
    }

    @Override
    public InputStream stream(Supplier<T> message) {
        throw new UnsupportedOperationException("A server sends no requests");
    }

    @Override
    public Supplier<T> parse(InputStream stream) {
        try {
            InputStream checked = stream;
            // A compressed message does not know its length, and says that one byte is available.
            if (stream.available() < 2 || stream.available() > 2 * Limits.MESSAGE_ENTRIES) {
                byte[] bytes = stream.readAllBytes();
                if (entries(CodedInputStream.newInstance(bytes), type) > Limits.MESSAGE_ENTRIES) {
                    return failing("the message is over the limit of " + Limits.MESSAGE_ENTRIES
                            + " strings and nested messages; send it as several");
                }
                checked = new ByteArrayInputStream(bytes);
            }
            T message = reader.read(checked);
            return () -> message;
        } catch (IOException | Cursor.Broken | StatusRuntimeException broken) {
            if (broken instanceof StatusRuntimeException tooLarge
                    && tooLarge.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED) {
                // The size of a compressed message shows only while it is read.
                return () -> {
                    throw tooLarge;
                };
            }
            Throwable cause = broken.getCause() == null ? broken : broken.getCause();
            return failing("the message is no valid " + type.getName() + ": " + cause.getMessage());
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
            if (delimited && field != null && field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outer = in.pushLimit(in.readRawVarint32());
                entries += entries(in, field.getMessageType());
                in.popLimit(outer);
            } else {
                in.skipField(tag);
            }
        }
        return entries;
    }

    private Supplier<T> failing(String error) {
        return () -> {
            throw new BadInput(error);
        };
    }
}
