package io.starling.cluster.ledger.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Member;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/** The one encoding of a set of tags and marks: a {@link Member} with only those, sorted and without repeats. */
public final class Labels {
    private Labels() {}

    public static ByteString encode(Collection<String> tags, Collection<String> marks) {
        return Member.newBuilder()
                .addAllTags(new TreeSet<>(tags))
                .addAllMarks(new TreeSet<>(marks))
                .build()
                .toByteString();
    }

    /** The result is a prefix of every encoding with the same tags. */
    public static ByteString encodeTags(Collection<String> tags) {
        return encode(tags, List.of());
    }

    public static Member decode(ByteString labels) {
        try {
            return Member.parseFrom(labels);
        } catch (InvalidProtocolBufferException e) {
            throw new Malformed("a set of labels cannot be read", e);
        }
    }
}
