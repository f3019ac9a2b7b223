package io.starling.cluster.env;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.cluster.wire.Envelope;

/** Reads messages where they lie. */
public final class Envelopes {
    private Envelopes() {}

    /** The message's byte fields are views of {@code encoded}, not copies. */
    public static Envelope parse(ByteString encoded) {
        CodedInputStream in = encoded.newCodedInput();
        in.enableAliasing(true);
        try {
            return Envelope.parser().parseFrom(in);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("it sent a broken message", e);
        }
    }
}
