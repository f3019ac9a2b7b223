package io.starling.cli.ingest;

/** Kafka has deleted records unread, and only the operator may decide to go on without them. */
final class Gap extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Gap(String what, String resetOptions) {
        super(what + ", so tags and removals may be missing. To go on without them, stop the group's processes and run"
                + " `kafka-consumer-groups.sh --bootstrap-server BROKER " + resetOptions + " --execute`."
                + " Then have the producers send their objects' tags and removals again.");
    }
}
