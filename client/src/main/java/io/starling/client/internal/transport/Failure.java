package io.starling.client.internal.transport;

import io.grpc.Status;
import io.starling.client.StarlingException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a call to one address has failed, and the words for it. */
public record Failure(String address, Status status) {
    private static final Pattern NO_ROOM = Pattern.compile("(its|their) limit of \\d+ (bytes|MiB)");
    private static final int MOST_QUOTED_CHARS = 300;

    public static StarlingException closed() {
        return new StarlingException(Status.Code.CANCELLED, "The client is closed");
    }

    public static StarlingException invalid(String cause) {
        return new StarlingException(Status.Code.INVALID_ARGUMENT, cause);
    }

    /** Whether the token or the space was turned away, which no later attempt would change. */
    public static boolean isDenial(Status status) {
        return status.getCode() == Status.Code.UNAUTHENTICATED
                || status.getCode() == Status.Code.PERMISSION_DENIED
                || (status.getCode() == Status.Code.NOT_FOUND
                        && String.valueOf(status.getDescription()).startsWith("there is no space "));
    }

    /** Whether a gateway has ended a call to free its memory. */
    public static boolean isLackOfRoom(Status status) {
        return NO_ROOM.matcher(String.valueOf(status.getDescription())).find();
    }

    /** A closed port, such as a name's IPv6 one, must not hide what is wrong at the address that is open. */
    public Failure orIfMoreTelling(@Nullable Failure earlier) {
        return earlier != null && earlier.weight() > weight() ? earlier : this;
    }

    public StarlingException asException() {
        return new StarlingException(status.getCode(), message(), status.getCause());
    }

    public String message() {
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
            return "No answer in time from " + address + ". It may be down or overloaded, or differ in the use of TLS";
        }
        Throwable certificate = causes().filter(CertificateException.class::isInstance)
                .findFirst()
                .orElse(null);
        if (certificate != null) {
            return "The certificate of " + address + " is not accepted (" + quote(certificate)
                    + "). Call it by a name that its certificate has, and trust the authority that signed it";
        }
        if (hasHungUp()) {
            return address + " hangs up. Unless its node has just stopped, check that this is its port for clients, and"
                    + " not that for other nodes, and whether it needs TLS";
        }
        if (causes().anyMatch(each -> quote(each).startsWith("not an SSL/TLS record"))) {
            return address + " does not use TLS";
        }
        if (status.getCause() != null) {
            return "Cannot reach " + address + " (" + quote(status.getCause())
                    + "). Check the address, that the node runs, and whether it needs TLS";
        }
        String said = status.getDescription() == null ? status.getCode().toString() : status.getDescription();
        return status.getCode() == Status.Code.INVALID_ARGUMENT ? said : address + ": " + said;
    }

    private boolean hasHungUp() {
        return String.valueOf(status.getDescription()).startsWith("Network closed")
                || causes().anyMatch(each ->
                        each instanceof ClosedChannelException || quote(each).contains("Connection reset"));
    }

    private int weight() {
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
            return 0;
        }
        return causes().anyMatch(each -> each instanceof SocketException || each instanceof UnknownHostException)
                ? 1
                : 2;
    }

    private Stream<Throwable> causes() {
        return Stream.iterate(status.getCause(), Objects::nonNull, Throwable::getCause);
    }

    private static String quote(Throwable cause) {
        String line = Objects.requireNonNullElse(
                        cause.getMessage(), cause.getClass().getSimpleName())
                .lines()
                .findFirst()
                .orElse("");
        return line.substring(0, Math.min(line.length(), MOST_QUOTED_CHARS));
    }
}
