package io.starling.cluster.port;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answer;
import java.util.Iterator;

/**
 * The parts of a one-shot query's answer, each assembled on the thread that asks for it. There is at least one, and each
 * is an encoded {@link Answer} small enough for any client's default message size. A nearest query's members come in rank
 * order, and those of a circle or an area in no order.
 */
public interface Answers extends Iterator<ByteString> {
    /** About the most that a part has. */
    int PART_BYTES = 256 << 10;

    /** About what it keeps in memory until it is dropped. */
    long heldBytes();

    static Answers of(long heldBytes, Iterator<ByteString> parts) {
        return new Answers() {
            @Override
            public long heldBytes() {
                return heldBytes;
            }

            @Override
            public boolean hasNext() {
                return parts.hasNext();
            }

            @Override
            public ByteString next() {
                return parts.next();
            }
        };
    }

    /** Parts that follow each other are one message. */
    default ByteString joined() {
        ByteString whole = next();
        while (hasNext()) {
            whole = whole.concat(next());
        }
        return whole;
    }

    default Answer decoded() {
        return Encodings.parse(Answer.parser(), joined());
    }
}
