# A reader without a cursor passed over kept events

**How found.** By reading `EventReader`, and then with scripted copies in `EventReaderTest`. No real run showed it.

**Cause.** A reader that begins at the oldest event waited only 400 ms for a silent copy, if two others lacked a shard's first events.
But a new copy also lacks them until it has fetched them. With two new copies and a slow third, a new forwarder began after events that were still kept, and said nothing.

**Fix.** A copy now also says up to where its node has let events go for good. The reader skips no further than that without hearing from every copy.

**Cost.** Eight bytes in an answer that reports a gap. A node forgets that mark when it restarts. So if two copies have restarted while the third stays away,
such a reader gets 503 until one of them deletes its next file, or the third is back or retired. Readers with a cursor are as before.
