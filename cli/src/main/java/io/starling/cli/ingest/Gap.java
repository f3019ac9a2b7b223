package io.starling.cli.ingest;

/** Records can no longer be read into this space, and only the operator may decide to go on without them. */
final class Gap extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Gap(String what, String resetOptions) {
        this(what + ", so tags, fields and removals may be missing."
                + " To go on without them, stop the group's processes and run"
                + " `kafka-consumer-groups.sh --bootstrap-server BROKER " + resetOptions + " --execute`."
                + " Then have the producers send their objects' tags, fields and removals again.");
    }

    Gap(String message) {
        super(message);
    }
}
