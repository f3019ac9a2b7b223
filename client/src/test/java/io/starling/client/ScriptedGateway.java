package io.starling.client;

import com.google.protobuf.ByteString;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.starling.api.CallHeaders;
import io.starling.api.PackedResults;
import io.starling.api.v1.Answer;
import io.starling.api.v1.AnswerList;
import io.starling.api.v1.Answered;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.FenceResults;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.ListFencesRequest;
import io.starling.api.v1.ListMapsRequest;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.MapList;
import io.starling.api.v1.MapPiece;
import io.starling.api.v1.MembersRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.QueryList;
import io.starling.api.v1.Question;
import io.starling.api.v1.Questions;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** A gRPC server that says what the test tells it to. */
final class ScriptedGateway extends StarlingGrpc.StarlingImplBase implements AutoCloseable {
    private static final AtomicInteger MADE = new AtomicInteger();

    final String address;
    final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();
    final List<Forwarder> savedForwarders = new CopyOnWriteArrayList<>();
    final AtomicInteger streamsOpened = new AtomicInteger();
    final AtomicInteger exportCalls = new AtomicInteger();
    final AtomicInteger statusCalls = new AtomicInteger();
    final AtomicInteger connections = new AtomicInteger();

    volatile int packing;
    volatile boolean takesNotLive;
    volatile int creditMs;
    final List<Long> settled = new CopyOnWriteArrayList<>();

    /** Gets each request that says what its sender holds. */
    volatile Consumer<WriteRequest> onWord = word -> {};

    /** The last such request on each open call. */
    final Map<StreamObserver<WriteReply>, WriteRequest> lastWords = new ConcurrentHashMap<>();

    volatile ClusterStatus status = ClusterStatus.getDefaultInstance();
    volatile String requiredToken = "";
    volatile LongSupplier clockMillis = () -> 0;

    /** Takes everything and says nothing, as a paused process does. */
    volatile boolean silent;

    /** It fails every new call. */
    volatile boolean down;

    /** It names its cluster, and then fails every new call. */
    volatile boolean leaderless;

    volatile BiConsumer<WriteRequest, StreamObserver<WriteReply>> onWrite =
            (request, replies) -> replies.onNext(reply(request, Outcome.APPLIED));
    volatile Consumer<StreamObserver<Answer>> onQuery = answers -> answers.onError(Status.UNAVAILABLE.asException());

    volatile UnaryOperator<Answered.Builder> onQuestion =
            answered -> answered.setAnswer(Answer.newBuilder().setSnapshot(7));
    volatile boolean holdsAnswers;
    volatile Consumer<StreamObserver<AnswerList>> onQueryAll = parts -> {};
    final List<StreamObserver<MapInfo>> uploads = new CopyOnWriteArrayList<>();
    volatile ByteString uploaded = ByteString.EMPTY;
    volatile Consumer<StreamObserver<FenceList>> onListFences = replies -> {};
    volatile Consumer<StreamObserver<FenceMembers>> onMembers = parts -> {};
    volatile BiConsumer<Subscriber, WatchOp> onWatchOp = (stream, op) -> {};
    volatile Consumer<StreamObserver<FenceResults>> onFences = replies -> {};
    volatile BiConsumer<EventsRequest, StreamObserver<EventsFrame>> onEvents = (request, frames) -> {};
    volatile BiConsumer<VouchRequest, StreamObserver<VouchReply>> onVouch = (request, replies) -> {};

    /** Each answers one question that waits. */
    final Queue<Runnable> asked = new ConcurrentLinkedQueue<>();

    /** Each answers one call for the status that came while it was silent. */
    final Queue<Runnable> unansweredStatus = new ConcurrentLinkedQueue<>();

    /** For each open two-way call, the cluster that this gateway was of when the call began. */
    final List<String> openStreamsFor = new CopyOnWriteArrayList<>();

    /** The write calls that have carried the word that the sender is behind, once for each time. */
    final List<StreamObserver<WriteReply>> saidBehind = new CopyOnWriteArrayList<>();

    final AtomicInteger saidKeepingUp = new AtomicInteger();

    /** Calls whose empty requests get no answer, as if a balancer had led them to a node that froze. */
    final List<StreamObserver<WriteReply>> frozen = new CopyOnWriteArrayList<>();

    final AtomicInteger callsForAnotherCluster = new AtomicInteger();

    private final Server server;

    private ScriptedGateway(ServerBuilder<?> builder, Function<Server, String> addressOf) {
        try {
            server = builder.addService(this)
                    .intercept(new HeaderCheck())
                    .addTransportFilter(new ConnectionCount())
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        address = addressOf.apply(server);
    }

    private final class ConnectionCount extends ServerTransportFilter {
        @Override
        public Attributes transportReady(Attributes transport) {
            connections.incrementAndGet();
            return transport;
        }

        @Override
        public void transportTerminated(Attributes transport) {
            connections.decrementAndGet();
        }
    }

    /** One for a {@link Simulation}. It answers on the thread that sends to it. */
    static ScriptedGateway inProcess() {
        String name = "gateway-" + MADE.incrementAndGet() + ".invalid:7000";
        return new ScriptedGateway(InProcessServerBuilder.forName(name).directExecutor(), server -> name);
    }

    static ScriptedGateway onLoopback() {
        return new ScriptedGateway(
                NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
                server -> "127.0.0.1:" + server.getPort());
    }

    static WriteReply reply(WriteRequest request, Outcome outcome) {
        var reply = WriteReply.newBuilder().setNumber(request.getNumber()).setReason("scripted");
        request.getWritesList().forEach(write -> reply.addOutcomes(outcome).addSnapshots(42));
        return reply.build();
    }

    NodeStatus.Builder node() {
        return NodeStatus.newBuilder().setApi(address);
    }

    static ClusterStatus cluster(String id, NodeStatus.Builder... nodes) {
        var status = ClusterStatus.newBuilder().setClusterId(id);
        List.of(nodes).forEach(status::addNodes);
        return status.build();
    }

    @Override
    public void status(StatusRequest request, StreamObserver<ClusterStatus> replies) {
        statusCalls.incrementAndGet();
        Runnable answer = () -> {
            replies.onNext(status);
            replies.onCompleted();
        };
        if (silent) {
            unansweredStatus.add(answer);
        } else {
            answer.run();
        }
    }

    @Override
    public void changeFences(FenceOps request, StreamObserver<FenceResults> replies) {
        onFences.accept(replies);
    }

    @Override
    public void saveForwarder(Forwarder request, StreamObserver<FenceResult> replies) {
        savedForwarders.add(request);
        replies.onNext(FenceResult.newBuilder().setOutcome(Outcome.APPLIED).build());
        replies.onCompleted();
    }

    @Override
    public void events(EventsRequest request, StreamObserver<EventsFrame> frames) {
        onEvents.accept(request, frames);
    }

    @Override
    public void listFences(ListFencesRequest request, StreamObserver<FenceList> replies) {
        onListFences.accept(replies);
    }

    @Override
    public void listMaps(ListMapsRequest request, StreamObserver<MapList> replies) {
        replies.onNext(MapList.getDefaultInstance());
        replies.onCompleted();
    }

    @Override
    public StreamObserver<MapPiece> putMap(StreamObserver<MapInfo> replies) {
        uploads.add(replies);
        return reader(replies, () -> uploads.remove(replies), piece -> uploaded = uploaded.concat(piece.getContent()));
    }

    @Override
    public void queryAll(QueryList request, StreamObserver<AnswerList> parts) {
        onQueryAll.accept(parts);
    }

    @Override
    public void members(MembersRequest request, StreamObserver<FenceMembers> parts) {
        onMembers.accept(parts);
    }

    @Override
    public void export(ExportRequest request, StreamObserver<ExportPart> parts) {
        exportCalls.incrementAndGet();
    }

    @Override
    public void query(Query query, StreamObserver<Answer> answers) {
        if (!silent) {
            onQuery.accept(answers);
        }
    }

    @Override
    public StreamObserver<Questions> ask(StreamObserver<Answered> answers) {
        return reader(answers, () -> {}, questions -> {
            for (Question question : questions.getQuestionsList()) {
                var answered = Answered.newBuilder().setNumber(question.getNumber());
                asked.add(() -> answers.onNext(onQuestion.apply(answered).build()));
            }
            while (!silent && !holdsAnswers && !asked.isEmpty()) {
                asked.remove().run();
            }
        });
    }

    @Override
    public StreamObserver<WriteRequest> write(StreamObserver<WriteReply> replies) {
        return reader(replies, () -> lastWords.remove(replies), request -> {
            if (request.getSender() != 0 && !frozen.contains(replies)) {
                lastWords.put(replies, request);
                onWord.accept(request);
            }
            settled.addAll(request.getSettledList());
            if (request.getBehind()) {
                saidBehind.add(replies);
            } else if (request.hasBehind()) {
                saidKeepingUp.incrementAndGet();
            }
            if (request.getWritesCount() > 0 || !request.getPacked().isEmpty()) {
                onWrite.accept(request, replies);
            } else if (!silent && !frozen.contains(replies)) {
                replies.onNext(WriteReply.newBuilder()
                        .setNumber(request.getNumber())
                        .setPacking(packing)
                        .setTakesNotLive(takesNotLive)
                        .setCreditMs(creditMs)
                        .setTime(request.hasSent() ? clockMillis.getAsLong() : 0)
                        .build());
            }
        });
    }

    @Override
    public StreamObserver<VouchRequest> vouch(StreamObserver<VouchReply> replies) {
        return reader(replies, () -> {}, request -> onVouch.accept(request, replies));
    }

    @Override
    public StreamObserver<WatchRequest> watch(StreamObserver<WatchFrame> frames) {
        var subscriber = new Subscriber(frames);
        streamsOpened.incrementAndGet();
        subscribers.add(subscriber);
        return reader(
                frames,
                () -> subscribers.remove(subscriber),
                request -> request.getOpsList().forEach(subscriber::take));
    }

    @Override
    public void close() {
        server.shutdownNow();
    }

    private <T> StreamObserver<T> reader(StreamObserver<?> out, Runnable onEnd, Consumer<T> onMessage) {
        String cluster = status.getClusterId();
        openStreamsFor.add(cluster);
        ((ServerCallStreamObserver<?>) out).setOnCancelHandler(() -> {
            openStreamsFor.remove(cluster);
            onEnd.run();
        });
        return new StreamObserver<>() {
            @Override
            public void onNext(T message) {
                onMessage.accept(message);
            }

            @Override
            public void onError(Throwable cause) {}

            @Override
            public void onCompleted() {}
        };
    }

    /** One watch stream. */
    final class Subscriber {
        final List<Watch> watches = new ArrayList<>();
        final List<String> unwatches = new ArrayList<>();
        final List<WatchOp> ops = new ArrayList<>();
        volatile long ping;
        long pong;
        long reached;
        private final StreamObserver<WatchFrame> frames;

        Subscriber(StreamObserver<WatchFrame> frames) {
            this.frames = frames;
        }

        synchronized void send(WatchFrame.Builder frame) {
            frames.onNext(PackedResults.pack(frame));
        }

        void fail(String cause) {
            fail(Status.UNAVAILABLE.withDescription(cause));
        }

        void fail(Status status) {
            subscribers.remove(this);
            frames.onError(status.asException());
        }

        Progress.Builder progress(long snapshot) {
            return Progress.newBuilder().setSnapshot(snapshot).setPong(pong);
        }

        private void take(WatchOp op) {
            ops.add(op);
            switch (op.getOpCase()) {
                case WATCH -> watches.add(op.getWatch());
                case UNWATCH -> unwatches.add(op.getUnwatch());
                default -> ping = op.getPing();
            }
            onWatchOp.accept(this, op);
        }
    }

    private final class HeaderCheck implements ServerInterceptor {
        @Override
        public <Q, A> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
            Status refusal = refusalOf(headers);
            if (refusal.isOk()) {
                return next.startCall(call, headers);
            }
            if (leaderless) {
                var named = new Metadata();
                named.put(CallHeaders.CLUSTER, status.getClusterId());
                call.sendHeaders(named);
            }
            call.close(refusal, new Metadata());
            return new ServerCall.Listener<>() {};
        }

        /** In the order in which a node checks. */
        private Status refusalOf(Metadata headers) {
            if (down || leaderless) {
                return Status.UNAVAILABLE;
            }
            String shown = headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER));
            if (!requiredToken.isEmpty() && !("Bearer " + requiredToken).equals(shown)) {
                return Status.UNAUTHENTICATED.withDescription("wrong token");
            }
            String meant = headers.get(CallHeaders.CLUSTER);
            if (meant != null && !meant.equals(status.getClusterId())) {
                callsForAnotherCluster.incrementAndGet();
                return Status.UNAVAILABLE.withDescription("another cluster");
            }
            return Status.OK;
        }
    }
}
