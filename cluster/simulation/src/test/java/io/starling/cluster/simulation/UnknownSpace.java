package io.starling.cluster.simulation;

import com.google.protobuf.ByteString;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.writes.EncodedReply;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Stands in for the server's refusal of a caller whose space the node has not heard of. */
final class UnknownSpace implements InvocationHandler {
    private static final String WHY = SpacePort.NOT_CURRENT;

    private final Object own;
    private final String space;

    private UnknownSpace(Object own, String space) {
        this.own = own;
        this.space = space;
    }

    static Ports at(Ports node, String space) {
        return new Ports(
                refusing(WritePort.class, node.writes(), space),
                refusing(QueryPort.class, node.queries(), space),
                node.admin(),
                refusing(FencePort.class, node.fences(), space),
                node.maps(),
                node.spaces());
    }

    private static <T> T refusing(Class<T> port, Object own, String space) {
        return port.cast(
                Proxy.newProxyInstance(port.getClassLoader(), new Class<?>[] {port}, new UnknownSpace(own, space)));
    }

    @Override
    @SuppressWarnings("unchecked")
    public Object invoke(Object proxy, Method method, Object[] given) throws Throwable {
        Object last = given == null ? null : given[given.length - 1];
        if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, given);
        } else if (last instanceof Reply<?> reply) {
            reply.unavailable(WHY);
        } else if (last instanceof QueryPort.Subscriber subscriber) {
            subscriber.ended(WHY);
        } else if (last instanceof FencePort.EventsReply reply) {
            reply.batch().unavailable(WHY);
        } else if (method.getName().equals("write")) {
            var arrival = (Arrival) given[1];
            if (arrival.isAwaited()) {
                ((WritePort) own).tickets().open(space, arrival.earliestNanos()).fail();
            }
            ((Consumer<ByteString>) last).accept(EncodedReply.refusal((Writes) given[0], () -> 0, WHY, 100));
        } else if (method.getName().equals("change")) {
            var refused = FenceResult.newBuilder().setOutcome(Outcome.REFUSED).build();
            ((Consumer<List<FenceResult>>) last).accept(Collections.nCopies(((List<?>) given[0]).size(), refused));
        } else if (method.getName().equals("nanos")) {
            return method.invoke(own);
        }
        return method.getReturnType().isInterface() ? refusing(method.getReturnType(), own, space) : null;
    }
}
