# A first `ingest` that failed left all results stale

**How it was found.** An independent check, made by a model, started a new group with `auto.offset.reset=none`. The process exited
with 1 and had read nothing. Its source stayed registered, and the message did not say so.

**Cause.** It registered before it had joined its group, so any refusal by the group raced with the registration.

**Fix.** A new source is registered once the process has joined and the group has its offsets. Until then the process is behind without
a name, which lapses when it ends. Each exit that leaves a source prints the command that retires it. Ending the source after a failure
was ruled out, since another process of the group may have died with a backlog.

**Cost.** A second client during the first start. A command that names another existing topic or a new group still registers a source,
since nothing tells it from one that was meant.
