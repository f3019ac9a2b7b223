package io.starling.client;

import io.grpc.Status;
import java.util.regex.Pattern;

/** A call or a standing query that failed. Writes do not fail: they have outcomes. */
public final class StarlingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private static final Pattern NO_ROOM = Pattern.compile("(its|their) limit of \\d+ (bytes|MiB)");

    private final Status.Code code;

    StarlingException(Status.Code code, String message) {
        super(message);
        this.code = code;
    }

    StarlingException(String gateway, Status status) {
        super(describe(gateway, status), status.getCause());
        this.code = status.getCode();
    }

    /**
     * {@code INVALID_ARGUMENT} for bad input, {@code RESOURCE_EXHAUSTED} if no gateway has room for a new standing query,
     * {@code UNAUTHENTICATED} or {@code PERMISSION_DENIED} for a token that does
     * not do, and {@code UNAVAILABLE} or {@code DEADLINE_EXCEEDED} when no gateway answered in time.
     */
    public Status.Code code() {
        return code;
    }

    static StarlingException closed() {
        return new StarlingException(Status.Code.CANCELLED, "The client is closed");
    }

    static StarlingException invalid(String cause) {
        return new StarlingException(Status.Code.INVALID_ARGUMENT, cause);
    }

    /** Whether the token was turned away, which no other gateway or later attempt would change. */
    static boolean isDenial(Status status) {
        return status.getCode() == Status.Code.UNAUTHENTICATED || status.getCode() == Status.Code.PERMISSION_DENIED;
    }

    /** Whether a gateway has ended a call to free its memory. */
    static boolean isLackOfRoom(Status status) {
        return NO_ROOM.matcher(String.valueOf(status.getDescription())).find();
    }

    static String describe(String gateway, Status status) {
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
            return "No answer in time from " + gateway + ". It may be down or overloaded, or differ in the use of TLS";
        }
        Throwable cause = status.getCause();
        if (cause != null) {
            String detail =
                    String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
            return "Cannot reach " + gateway + " (" + detail.substring(0, Math.min(detail.length(), 160))
                    + "). Check the address, that the node runs, and whether it needs TLS";
        }
        String said = status.getDescription() == null ? status.getCode().toString() : status.getDescription();
        return status.getCode() == Status.Code.INVALID_ARGUMENT ? said : gateway + ": " + said;
    }
}
