package io.starling.cluster.node;

import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Platform;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Reply;
import java.util.List;

/** Sets one cluster up: repeats {@code init} until it has succeeded, and never runs it again. */
public final class Operator {
    private final InitRequest request;
    private boolean founded;

    /** @param replaced the ids of clusters in which the nodes ran before */
    public Operator(String... replaced) {
        request = InitRequest.newBuilder().addAllReplace(List.of(replaced)).build();
    }

    /** While there is no cluster, every seed gets its own call, so that the calls race. */
    public Node start(NodeSettings settings, Platform platform) {
        return start(settings, platform, Level.unstored());
    }

    public Node start(NodeSettings settings, Platform platform, Level level) {
        Node node = Node.start(settings, platform, level);
        if (settings.seeds().contains(settings.name())) {
            init(node.admin());
        }
        return node;
    }

    /** Leaves {@code init} to the test. */
    public void dismiss() {
        founded = true;
    }

    public void init(AdminPort node) {
        if (founded) {
            return;
        }
        node.init(request, new Reply<>() {
            @Override
            public void done(InitReply reply) {
                if (reply.hasRefusal()) {
                    throw new IllegalStateException(reply.getRefusal());
                }
                founded = true;
            }

            @Override
            public void unavailable(String reason) {
                init(node);
            }

            @Override
            public boolean isAbandoned() {
                return founded;
            }
        });
    }
}
