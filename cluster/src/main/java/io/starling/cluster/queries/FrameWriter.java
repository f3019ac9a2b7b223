package io.starling.cluster.queries;

import com.google.protobuf.CodedOutputStream;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.port.QueryPort.Subscriber;

/** Builds one stream's next {@code WatchFrame} around changes that are already encoded. */
final class FrameWriter {
    private final ProtoBuffer buffer = new ProtoBuffer();
    private boolean hasResults;

    int size() {
        return buffer.size();
    }

    boolean hasResults() {
        return hasResults;
    }

    void receipt(Receipt receipt) {
        buffer.beginField(WatchFrame.RECEIPTS_FIELD_NUMBER, receipt.getSerializedSize());
        buffer.append(receipt.toByteString());
    }

    void result(int number, byte[] change, int offset, int length, boolean more) {
        hasResults = true;
        int numberBytes = CodedOutputStream.computeUInt32Size(Result.NUMBER_FIELD_NUMBER, number);
        int moreBytes = more ? CodedOutputStream.computeBoolSize(Result.MORE_FIELD_NUMBER, true) : 0;
        buffer.beginField(WatchFrame.RESULTS_FIELD_NUMBER, numberBytes + ProtoBuffer.fieldBytes(length) + moreBytes);
        buffer.varintField(Result.NUMBER_FIELD_NUMBER, number);
        buffer.beginField(Result.CHANGE_FIELD_NUMBER, length);
        buffer.append(change, offset, length);
        if (more) {
            buffer.varintField(Result.MORE_FIELD_NUMBER, 1);
        }
    }

    /** @param rest the frame's other fields, which join the receipts and results by being appended */
    void send(WatchFrame rest, Subscriber subscriber, int keptBytes) {
        buffer.append(rest.toByteString());
        subscriber.frame(buffer.view());
        buffer.clear(keptBytes);
        hasResults = false;
    }
}
