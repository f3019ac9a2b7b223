package io.starling.server.api.guard;

import com.google.common.base.CharMatcher;
import io.grpc.Status;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.port.Unready;
import io.starling.model.BadInput;
import io.starling.model.SpaceRules;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The space that one call is about, and all that the call may reach. HTTP and gRPC get their ports from nowhere else. */
public final class Scope {
    /** Why a call cannot have the space that it asks for. */
    public static final class Refused extends Exception {
        private static final long serialVersionUID = 1;

        public final transient HttpResponseStatus http;
        public final Status.Code grpc;
        public final String reason;

        private Refused(HttpResponseStatus http, Status.Code grpc, String reason) {
            super(reason, null, false, false);
            this.http = http;
            this.grpc = grpc;
            this.reason = reason;
        }
    }

    private static final int MOST_CLIENT_BYTES = 64;

    public final Caller caller;
    public final String space;
    public final Ports ports;
    /** The name that the caller has given itself, if any. */
    public final String client;

    private final boolean chosen;
    private final boolean shared;

    private Scope(Caller caller, String space, Ports ports, String client, boolean chosen, boolean shared) {
        this.client = client;
        this.caller = caller;
        this.space = space;
        this.ports = ports;
        this.chosen = chosen;
        this.shared = shared;
    }

    /** Takes the space that the call names, if any. Throws {@link BadInput} if that is no name. */
    public static Scope of(Ports node, Caller caller, Role needed, @Nullable String given) throws Refused {
        String named = needed == Role.OPERATOR ? null : given; // Such a call is about the whole cluster.

        String space = named == null ? caller.home() : named;
        if (named != null) {
            SpaceRules.checkName(named);
        }
        if (!caller.reaches(space)) {
            throw new Refused(
                    HttpResponseStatus.FORBIDDEN,
                    Status.Code.PERMISSION_DENIED,
                    "this token reaches only the space " + caller.home());
        }
        boolean current = node.spaces().isCurrent();
        Optional<Ports> ports = node.spaces().find(space);
        // By an old list, a read might reach a deleted space of the same name. The ledger refuses such a write.
        if (ports.isPresent() && (current || needed != Role.READ || space.equals(SpaceRules.DEFAULT))) {
            return new Scope(
                    caller, space, ports.get(), "", named != null, mayBeShared(node.admin(), Optional.of(node)));
        } else if (current) {
            throw new Refused(HttpResponseStatus.NOT_FOUND, Status.Code.NOT_FOUND, SpaceRules.unknown(space));
        }
        throw new Refused(
                HttpResponseStatus.SERVICE_UNAVAILABLE,
                Status.Code.UNAVAILABLE,
                node.queries().unready().map(Unready::reason).orElse(SpacePort.NOT_CURRENT));
    }

    /** Takes the header by which the caller names itself. Throws {@link BadInput} if that is no name. */
    public Scope calledBy(@Nullable String name) {
        if (name == null) {
            return this;
        } else if (name.length() > MOST_CLIENT_BYTES
                || !CharMatcher.inRange(' ', '~').matchesAllOf(name)) {
            throw BadInput.of("Starling-Client must have at most %d printable ASCII characters", MOST_CLIENT_BYTES);
        }
        return new Scope(caller, space, ports, name, chosen, shared);
    }

    /** Whether the caller may be told the ids of other callers' late writes. */
    public boolean isShownIds() {
        return caller.has(Role.ADMIN);
    }

    /** Takes the snapshot that made the space which the call means, if it says so. */
    public void checkMade(@Nullable String meant) throws Refused {
        boolean current = ports.spaces().isCurrent();
        if (meant != null && !meant.equals(Long.toString(ports.spaces().made(space)))) {
            throw current
                    ? new Refused(HttpResponseStatus.NOT_FOUND, Status.Code.NOT_FOUND, SpaceRules.madeAgain(space))
                    : new Refused(
                            HttpResponseStatus.SERVICE_UNAVAILABLE, Status.Code.UNAVAILABLE, SpacePort.NOT_CURRENT);
        }
    }

    /** Whether the cluster may have several spaces. It may, until the node knows otherwise. Every port asks this. */
    public static boolean mayBeShared(AdminPort node, Optional<Ports> gateway) {
        Optional<SpacePort> list = gateway.map(Ports::spaces);
        boolean known =
                node.hasOnlyDefault() || list.filter(SpacePort::isCurrent).isPresent();
        return !known || list.filter(SpacePort::hasOthers).isPresent();
    }

    /** Whether the caller may have every space's data, and has not asked for just one. */
    public boolean spansAll() {
        return caller.has(Role.OPERATOR) && !chosen;
    }

    public ClusterStatus shown(ClusterStatus status) {
        boolean all = caller.has(Role.MONITOR) && !chosen;
        return ports.spaces()
                .show(
                        status,
                        new SpacePort.Sight(all ? Optional.empty() : Optional.of(space), seesCluster(caller, shared)));
    }

    public String shownMetrics(String text) {
        return shownMetrics(text, caller, shared);
    }

    /**
     * Leaves a caller who may not see the whole cluster only the series of its own space.
     *
     * @param shared see {@link #mayBeShared}
     */
    public static String shownMetrics(String text, Caller caller, boolean shared) {
        if (seesCluster(caller, shared)) {
            return text;
        }
        Pattern own = Pattern.compile(
                "# \\w+ starling_space_|starling_space_\\w+" + Pattern.quote("{space=\"" + caller.home() + "\"}"));
        return text.lines().filter(line -> own.matcher(line).lookingAt()).collect(Collectors.joining("\n", "", "\n"));
    }

    /** A figure of the whole cluster tells of every space in it. */
    private static boolean seesCluster(Caller caller, boolean shared) {
        return caller.has(Role.MONITOR) || (caller.home().equals(SpaceRules.DEFAULT) && !shared);
    }
}
