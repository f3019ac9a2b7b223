# Forwarders skipped and reordered events

**Found by** the independent tests of the connectors and of fences, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A forwarder whose webhook had taken nothing restarted after the retention, and omitted all events without an error. | Its saved place was empty, which means whatever is oldest then. | The first frame of a reader without a cursor has one from just before its first event. The forwarder delivers nothing until that is saved. |
| Two forwarders that differed only in `--header` shared a place. | The default name came from the address alone. | It also covers the headers, or Kafka's login. |
| Kafka got a leave before its enter. | A producer goes on with the batches behind one that has failed or is being split. | It has one request under way, is closed from the callback of its first failure, and is replaced. |
| One that restarted within a gap that the operator had accepted got 410 again. | The catalog kept a cursor's position alone. | From level 6 on it also keeps what is excused. |

A first attempt gave that cursor in an empty frame of its own. Every HTTP reader then began with a line that was stale, which `SpaceLeaksTest` noticed.

**Cost.** A round trip to a broker for each request of up to 1 MB. A forwarder with a header or a login, and no `--name`, gets a new name once, and again whenever those change. It then repeats all kept events.

**Tests.** `ForwardIT`, `KafkaSinkTest.noEventPassesOneThatHasFailed`, `EventReaderTest.aReaderWithoutACursorGetsOneBeforeItsFirstEvent`, and the end of `LastCopiesTest.aReaderIsToldOfLostEventsAndGoesOnWithAllOthers`.
