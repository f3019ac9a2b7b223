package io.starling.server.api.guard;

import io.starling.api.v1.RetireReply;
import io.starling.api.v1.RetireRequest;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watermark;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.model.QueryRules;
import io.starling.model.SourceRules;
import java.util.function.Consumer;

/** Retires a source for an operator, by the two words with which it would end itself. */
public final class Retirements {
    private Retirements() {}

    public static void retire(WritePort port, RetireRequest request, Reply<RetireReply> reply) {
        String source = request.getSource();
        QueryRules.checkCall(request.getSeen(), request.getRequestId());
        SourceRules.checkName(source);
        say(port, Watermark.newBuilder().setSource(source).setRecall(true), reply, known -> {
            if (known.getRegistered()) {
                var end = Watermark.newBuilder()
                        .setSource(source)
                        .setSnapshot(known.getSnapshot())
                        .setSeen(request.getSeen())
                        .setRequestId(request.getRequestId())
                        .setEnd(true);
                say(
                        port,
                        end,
                        reply,
                        ended -> reply.done(
                                RetireReply.newBuilder().setRetired(true).build()));
            } else {
                reply.done(RetireReply.getDefaultInstance());
            }
        });
    }

    private static void say(WritePort port, Watermark.Builder word, Reply<?> caller, Consumer<VouchReply> then) {
        port.vouch(VouchRequest.newBuilder().addWatermarks(word).build(), new Reply<>() {
            @Override
            public void done(VouchReply reply) {
                if (reply.getError().isEmpty()) {
                    then.accept(reply);
                } else {
                    caller.outdated("The source was registered anew meanwhile. Stop its reader, and try again.");
                }
            }

            @Override
            public void unavailable(String reason) {
                caller.unavailable(reason);
            }
        });
    }
}
