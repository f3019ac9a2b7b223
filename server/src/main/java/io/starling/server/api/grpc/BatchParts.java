package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Status;
import io.starling.api.v1.AnswerList;
import io.starling.api.v1.Answered;
import io.starling.cluster.port.Answers;
import io.starling.server.api.guard.QueryBatch;
import java.util.List;

/** A batch's answers as encoded {@link AnswerList}s, which are assembled only as they are asked for. */
final class BatchParts implements Answers {
    /** Each waits until the one before has left, which takes two changes of thread. */
    private static final int ENOUGH_BYTES = 256 << 10;

    private final List<QueryBatch.Entry> entries;
    private final List<Answers> answers;
    private int next;
    private boolean begun;

    BatchParts(QueryBatch batch, List<Answers> answers) {
        entries = batch.entries();
        this.answers = answers;
    }

    @Override
    public long heldBytes() {
        return QueryBatch.heldBytes(answers);
    }

    @Override
    public boolean hasNext() {
        return !begun || next < entries.size();
    }

    @Override
    public ByteString next() {
        begun = true;
        var list = AnswerList.newBuilder();
        for (int bytes = 0; next < entries.size() && bytes < ENOUGH_BYTES; ) {
            QueryBatch.Entry entry = entries.get(next);
            Answered.Builder answered = Answered.newBuilder().setNumber(next);
            if (entry.isValid()) {
                Answers parts = answers.get(entry.answer());
                answered.setUnknownFields(UnknownFieldSet.newBuilder() // It is encoded already.
                        .mergeLengthDelimitedField(Answered.ANSWER_FIELD_NUMBER, parts.next())
                        .build());
                next += parts.hasNext() ? 0 : 1;
            } else {
                answered.setCode(Status.Code.INVALID_ARGUMENT.value()).setError(entry.error());
                next++;
            }
            Answered whole = answered.build();
            bytes += whole.getSerializedSize();
            list.addAnswers(whole);
        }
        return list.build().toByteString();
    }
}
