package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watermark;
import io.starling.cluster.port.WritePort;
import io.starling.model.SourceRules;
import java.util.function.Consumer;

/** A stream of a source's watermarks. */
final class VouchCall extends RepliedCall<VouchRequest> {
    private static final int MOST_UNANSWERED = 100;

    private final WritePort writes;

    VouchCall(Start start, WritePort writes) {
        super(start, MOST_UNANSWERED);
        this.writes = writes;
    }

    @Override
    void start(VouchRequest request) {
        SourceRules.check(request);
        boolean mayBeLarge = request.getWatermarksList().stream().anyMatch(Watermark::getRecall);
        Consumer<ByteString> answer = expectReply(mayBeLarge ? MOST_UNANSWERED : 1);
        writes.vouch(request, reply(reply -> answer.accept(reply.toByteString())));
    }
}
