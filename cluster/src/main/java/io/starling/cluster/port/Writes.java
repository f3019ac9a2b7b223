package io.starling.cluster.port;

import io.starling.api.v1.WriteOrBuilder;
import io.starling.api.v1.WriteRequest;
import io.starling.model.BadInput;

/** The writes of one request. They may still be encoded, so that a request that is refused is never parsed. */
public interface Writes {
    /** The request's number, which its reply echoes. */
    long number();

    int count();

    /**
     * The write is valid until the next call.
     *
     * @throws BadInput if its bytes are no write
     */
    WriteOrBuilder get(int index);

    static Writes of(WriteRequest request) {
        return new Writes() {
            @Override
            public long number() {
                return request.getNumber();
            }

            @Override
            public int count() {
                return request.getWritesCount();
            }

            @Override
            public WriteOrBuilder get(int index) {
                return request.getWrites(index);
            }
        };
    }
}
