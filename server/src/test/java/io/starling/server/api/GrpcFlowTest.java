package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Answered;
import io.starling.api.v1.Circle;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.api.v1.Question;
import io.starling.api.v1.Questions;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.QueryPort;
import io.starling.model.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(Served.PATIENCE_SECONDS)
class GrpcFlowTest {
    private final ScriptedPorts cluster = new ScriptedPorts();

    @Test
    void aLargeAnswerComesWhole() throws Exception {
        Answer.Builder answer = Answer.newBuilder().setSnapshot(9);
        for (int i = 0; i < 100_000; i++) {
            answer.addMembers(Member.newBuilder().setId("x".repeat(50) + i));
        }
        cluster.answer = answer.build();
        try (var served = new Served(cluster.ports())) {
            var stub = StarlingGrpc.newBlockingStub(served.grpc());
            var circle = Circle.newBuilder().setLon(0).setLat(0);
            assertThatThrownBy(() -> stub.query(
                                    Query.newBuilder().setCircle(circle).build())
                            .next())
                    .hasMessage("INVALID_ARGUMENT: circle.meters is missing");
            List<Member> members = new ArrayList<>();
            stub.query(Query.newBuilder().setCircle(circle.setMeters(1)).build())
                    .forEachRemaining(part -> {
                        assertThat(part.getSnapshot()).isEqualTo(9);
                        members.addAll(part.getMembersList());
                    });
            assertThat(members.equals(answer.getMembersList())).isTrue();
        }
    }

    @Test
    void eachQuestionOfAStreamGetsItsAnswerWholeOrItsOwnError() throws Exception {
        cluster.answer = Answer.newBuilder()
                .setSnapshot(9)
                .addAllMembers(
                        Collections.nCopies(5000, Member.newBuilder().setId("x").build()))
                .build();
        try (var served = new Served(cluster.ports())) {
            var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).ask();
            call.write(Questions.newBuilder()
                    .addQuestions(question(1, 101))
                    .addQuestions(question(2, 100))
                    .build());
            assertThat(call.read())
                    .extracting(Answered::getNumber, Answered::getCode)
                    .containsExactly(1L, Status.Code.INVALID_ARGUMENT.value());
            assertThat(call.read())
                    .isEqualTo(Answered.newBuilder()
                            .setNumber(2)
                            .setAnswer(cluster.answer)
                            .build());

            call.write(Questions.getDefaultInstance());
            assertThat(call.read()).isEqualTo(Answered.getDefaultInstance());

            cluster.outage = Optional.of("cut off");
            call.write(Questions.newBuilder().addQuestions(question(3, 1)).build());
            call.halfClose();
            assertThat(call.read())
                    .extracting(Answered::getNumber, Answered::getCode, Answered::getError)
                    .containsExactly(3L, Status.Code.UNAVAILABLE.value(), "cut off");
            assertThat(call.read()).isNull();
        }
    }

    private static Question question(long number, int k) {
        var question = Question.newBuilder().setNumber(number);
        question.getQueryBuilder().getNearestBuilder().setLon(0).setLat(0).setK(k);
        return question.build();
    }

    @Test
    void aSubscriberThatGivesUpOnItsBacklogLeavesNothingInTheLog() throws Exception {
        Queue<String> lines = new ConcurrentLinkedQueue<>();
        var handler = new StreamHandler() {
            @Override
            public synchronized void publish(LogRecord line) {
                lines.add(line.getMessage());
            }
        };
        Logger log = Logger.getLogger("io.grpc.netty.NettyServerHandler");
        log.addHandler(handler);
        try (var served = new Served(cluster.ports())) {
            var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).watch();
            QueryPort.Subscriber gateway = cluster.subscribers.take();
            var frame = WatchFrame.newBuilder().addReceipts(Receipt.newBuilder().setName("x".repeat(100_000)));
            for (int i = 0; i < 300; i++) {
                gateway.frame(frame.build().toByteString());
            }
            call.read();
            call.cancel("too late", null);
            cluster.streamClosed.await();
        } finally {
            log.removeHandler(handler);
        }
        assertThat(lines).doesNotContain("Stream Error");
    }

    @Test
    void largeMessagesAreTakenOffTheLoopAndInOrder() throws Exception {
        Queue<String> threads = new ConcurrentLinkedQueue<>();
        cluster.onWatch = () -> threads.add(Thread.currentThread().getName());
        try (var served = new Served(cluster.ports())) {
            var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).watch();
            for (int ping = 1; ping <= 20; ping++) {
                call.write(WatchRequest.newBuilder()
                        .addOps(WatchOp.newBuilder().setPing(ping))
                        .addOps(WatchOp.newBuilder().setUnwatch("x".repeat(ping % 2 * 2_000_000)))
                        .build());
            }
            for (int ping = 1; ping <= 20; ping++) {
                assertThat(cluster.watchRequests.take().getOps(0).getPing()).isEqualTo(ping);
                assertThat(threads.remove()).startsWith(ping % 2 == 1 ? "api" : "public");
            }

            // The client's side closes while its one message is still being parsed.
            var query = Query.newBuilder()
                    .setCircle(Circle.newBuilder().setLon(0).setLat(0).setMeters(1));
            query.addAllExclude(Collections.nCopies(10_000, "x".repeat(60)));
            assertThat(StarlingGrpc.newBlockingStub(served.grpc()).query(query.build()))
                    .toIterable()
                    .hasSize(1);
        }
    }

    @Test
    void aMessageOfVeryManyEntriesIsRefusedBeforeItIsParsed() throws Exception {
        try (var served = new Served(cluster.ports())) {
            var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).write();
            var write = Write.newBuilder().setId("x".repeat(60)).build();
            call.write(WriteRequest.newBuilder()
                    .addAllWrites(Collections.nCopies(50_000, write))
                    .build());
            assertThat(call.read().getOutcomesCount()).isEqualTo(50_000);
            call.write(WriteRequest.newBuilder()
                    .addAllWrites(Collections.nCopies(2_000_000, Write.getDefaultInstance()))
                    .build());
            assertThatThrownBy(call::read).hasMessageContainingAll("INVALID_ARGUMENT", "limit of 500000");
        }
    }

    @Test
    void entriesInsideAnUnknownGroupDoNotEscapeTheCount() throws Exception {
        var numbers = UnknownFieldSet.Field.newBuilder();
        LongStream.range(0, 600_000).forEach(numbers::addVarint);
        var inner = UnknownFieldSet.newBuilder().addField(1, numbers.build());
        var group = UnknownFieldSet.Field.newBuilder().addGroup(inner.build());
        var request = StatusRequest.newBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(99, group.build()).build());
        try (var served = new Served(cluster.ports())) {
            assertThatThrownBy(() -> StarlingGrpc.newBlockingStub(served.grpc()).status(request.build()))
                    .hasMessageContainingAll("INVALID_ARGUMENT", "group");
        }
    }

    @Test
    void aSubscriberThatDoesNotReadShowsAsBacklogAndThenGetsEveryFrameInOrder() throws Exception {
        try (var served = new Served(cluster.ports())) {
            var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).watch();
            QueryPort.Subscriber gateway = cluster.subscribers.take();
            var frame = WatchFrame.newBuilder().addReceipts(Receipt.newBuilder().setName("x".repeat(100_000)));
            for (int i = 0; i < 300; i++) {
                gateway.frame(frame.setSnapshot(i).build().toByteString());
            }
            assertThat(gateway.backlogBytes()).isGreaterThan(10_000_000);
            for (int i = 0; i < 300; i++) {
                assertThat(call.read().getSnapshot()).isEqualTo(i);
            }
            assertThat(gateway.backlogBytes()).isZero();
            gateway.ended("draining");
            assertThatThrownBy(call::read).hasMessage("UNAVAILABLE: draining");
            cluster.streamClosed.await();
        }
    }

    @Test
    void aSubscriberThatTakesNothingForTwoSecondsHasAnEndlessBacklog() throws Exception {
        try (var served = new Served(cluster.ports())) {
            var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).watch();
            QueryPort.Subscriber gateway = cluster.subscribers.take();
            var frame = WatchFrame.newBuilder().addReceipts(Receipt.newBuilder().setName("x".repeat(50_000)));
            // More than the client's window can grow to, so some of it stays.
            while (gateway.backlogBytes() < 10 << 20) {
                gateway.frame(frame.build().toByteString());
            }

            for (int i = 0; i < 100 && gateway.backlogBytes() < 1 << 30; i++) {
                cluster.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
                Thread.sleep(10);
            }

            assertThat(gateway.backlogBytes()).isGreaterThan(1 << 30);
            call.cancel("done", null);
        }
    }

    @Test
    void aMessageCountsAgainstTheMemoryWhileItArrivesAndNoLonger() throws Exception {
        try (var served = new Served(cluster.ports(), Access.open(), null, 1 << 20, 100)) {
            var stub = StarlingGrpc.newBlockingV2Stub(served.grpc());
            var write = Write.newBuilder().setId("x".repeat(60)).build();
            var tooLarge = stub.write();
            tooLarge.write(WriteRequest.newBuilder()
                    .addAllWrites(Collections.nCopies(50_000, write))
                    .build());
            assertThatThrownBy(tooLarge::read).hasMessageContainingAll("RESOURCE_EXHAUSTED", "limit of 1048576 bytes");

            var call = stub.write();
            for (int i = 0; i < 5; i++) {
                call.write(WriteRequest.newBuilder()
                        .addAllWrites(Collections.nCopies(10_000, write))
                        .build());
                assertThat(call.read().getOutcomesCount()).isEqualTo(10_000);
            }
        }
    }

    @Test
    void anAnswerThatNobodyReadsCountsAgainstTheMemory() throws Exception {
        answerWithManyMembers();
        cluster.answerHeldBytes = 3 << 20;
        try (var served = new Served(cluster.ports(), Access.open(), null, 4 << 20, 100)) {
            var stub = StarlingGrpc.newBlockingV2Stub(served.grpc());
            assertThat(stub.query(question(1, 1000).getQuery()).read()).isNotNull();
            assertThatThrownBy(() -> stub.query(question(2, 1000).getQuery()).read())
                    .hasMessageContainingAll("RESOURCE_EXHAUSTED", "limit of 4194304 bytes");
        }
    }

    @Test
    void aFailedCallHoldsNoMemoryThoughItsClientNeverReads() throws Exception {
        try (var served = new Served(cluster.ports(), Access.open(), null, 1 << 20, 100)) {
            var stub = StarlingGrpc.newBlockingV2Stub(served.grpc());
            var stuck = stub.watch();
            QueryPort.Subscriber gateway = cluster.subscribers.take();
            var frame = WatchFrame.newBuilder().addReceipts(Receipt.newBuilder().setName("x".repeat(3 << 20)));
            for (int i = 0; i < 10; i++) {
                gateway.frame(frame.build().toByteString());
            }

            var call = stub.write();
            call.write(WriteRequest.newBuilder()
                    .addAllWrites(Collections.nCopies(
                            5_000, Write.newBuilder().setId("x".repeat(60)).build()))
                    .build());
            assertThat(call.read().getOutcomesCount()).isEqualTo(5_000);
            stuck.cancel("done", null);
        }
    }

    @Test
    void aSecondRequestFailsACallThatTakesOne() throws Exception {
        answerWithManyMembers();
        try (var served = new Served(cluster.ports())) {
            var asStream = StarlingGrpc.getQueryMethod().toBuilder()
                    .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                    .build();
            var call = ClientCalls.blockingBidiStreamingCall(served.grpc(), asStream, CallOptions.DEFAULT);
            call.write(question(1, 1000).getQuery());
            call.write(question(2, 1000).getQuery());
            assertThatThrownBy(() -> {
                        while (call.read() != null) {}
                    })
                    .hasMessageContainingAll("INVALID_ARGUMENT", "second");
        }
    }

    @Test
    void aCompressedMessageHasTheSameLimit() throws Exception {
        try (var served = new Served(cluster.ports())) {
            var stub = StarlingGrpc.newBlockingStub(served.grpc()).withCompression("gzip");
            assertThat(stub.get(GetRequest.newBuilder().setId("x").build()).hasObject())
                    .isFalse();
            assertThatThrownBy(() -> stub.get(GetRequest.newBuilder()
                            .setId("x".repeat(Limits.MESSAGE_BYTES))
                            .build()))
                    .hasMessageStartingWith("RESOURCE_EXHAUSTED");
        }
    }

    /** More than the windows and buffers between the two ends take. */
    private void answerWithManyMembers() {
        cluster.answer = Answer.newBuilder()
                .addAllMembers(Collections.nCopies(
                        400_000, Member.newBuilder().setId("x".repeat(60)).build()))
                .build();
    }
}
