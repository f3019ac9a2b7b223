# What stays open in the clients and in `ingest`

| Id | What was done | Test |
|---|---|---|
| K37, unclean elections | A follower and then the leader were frozen, on three real brokers. In three rounds `ingest` was fresh again 0.2 to 2.9 s after the new leader had a record. The 3 s were one question to the frozen broker. So the long stall did not show, and nothing was changed. | It takes real brokers and their timeouts, so no test can be quick. |
| K37, a coordinator that is cut off | By reading, the old consumer says goodbye to the old coordinator, and the new one waits 45 s for it. Sending that goodbye to the other brokers should end this. A test with two brokers never got `ingest` to leave the cut-off one, and time ran out. | The same |
| K152 | Nothing. [820](820-ingest-reads-all-keys-until-the-word.md) proves that a record cannot be applied until every partition has been read up to it, since the unread one may hold an earlier record of its object. Only the operator's word rules that out. | None, since one that let the record pass would demand that loss. `ReaderTest.norIsALaterOneOfItsObjectThatIsFetchedFirst` shows why it waits. |
| K43 | Nothing, for lack of time. It has not been measured since [the change that should shorten it](bugs/bug-hang-51-waiting-clients-flood.md). | It is a length of time on real links, so it has no quick test. |
| K33 | Nothing, for lack of time. | `test_backlog.py`, expected to fail |
| K69 | Nothing. [The reason against holding a query](bugs/bug-k126-a-new-watch-while-a-map-is-fetched.md) still holds. | `MapsThroughFaultsTest`, expected to fail |

[K51](bugs/bug-K51-ingest-waits-at-a-new-id.md), [K53 and K54](bugs/bug-K53-renewals-without-room.md), and [K199](bugs/bug-K199-many-repeats-are-slow.md) have files of their own.
