package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.starling.api.v1.Answered;
import io.starling.api.v1.Query;
import io.starling.api.v1.Question;
import io.starling.api.v1.Questions;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.QueryRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** A stream of small one-shot queries. A call for each would cost both ends more than the query does. */
final class AskCall extends RepliedCall<Questions> {
    private static final int MOST_UNANSWERED = 10_000;

    private final QueryPort queries;

    AskCall(Start start, QueryPort queries) {
        super(start, MOST_UNANSWERED);
        this.queries = queries;
    }

    @Override
    void start(Questions questions) {
        if (questions.getQuestionsCount() == 0) {
            send(ByteString.EMPTY);
        }
        for (Question question : questions.getQuestionsList()) {
            Asked asked = new Asked(question.getNumber(), scope.isShownIds(), expectReply(1));
            try {
                QueryRules.checkKnown("the question", question);
                check(question.getQuery());
                queries.query(question.getQuery(), asked);
            } catch (BadInput bad) {
                asked.fail(Status.Code.INVALID_ARGUMENT, bad.getMessage());
            }
        }
    }

    private static void check(Query query) {
        QueryRules.check(query);
        if (!QueryRules.isSmall(query)) {
            throw BadInput.of("Ask takes nearest queries with k up to %d; send this one with Query", Limits.SMALL_K);
        }
    }

    private record Asked(long number, boolean isShownIds, Consumer<ByteString> reply) implements Reply<Answers> {
        @Override
        public void done(Answers parts) {
            ByteString answer = parts.joined();
            byte[] encoded = new byte
                    [CodedOutputStream.computeUInt64Size(Answered.NUMBER_FIELD_NUMBER, number)
                            + CodedOutputStream.computeBytesSize(Answered.ANSWER_FIELD_NUMBER, answer)];
            CodedOutputStream out = CodedOutputStream.newInstance(encoded);
            try {
                out.writeUInt64(Answered.NUMBER_FIELD_NUMBER, number);
                out.writeBytes(Answered.ANSWER_FIELD_NUMBER, answer);
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
            reply.accept(UnsafeByteOperations.unsafeWrap(encoded));
        }

        @Override
        public void unavailable(String reason) {
            fail(Status.Code.UNAVAILABLE, reason);
        }

        void fail(Status.Code code, String error) {
            reply.accept(Answered.newBuilder()
                    .setNumber(number)
                    .setCode(code.value())
                    .setError(error)
                    .build()
                    .toByteString());
        }
    }
}
