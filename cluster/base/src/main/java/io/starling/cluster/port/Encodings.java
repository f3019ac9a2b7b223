package io.starling.cluster.port;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses what this node has encoded itself, for callers that want messages. */
public final class Encodings {
    private Encodings() {}

    public static <T> T parse(Parser<T> parser, ByteString encoded) {
        try {
            return parser.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A reply that this cluster encoded does not parse", e);
        }
    }
}
