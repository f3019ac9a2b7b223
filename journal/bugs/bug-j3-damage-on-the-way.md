# J3: messages between nodes had no checksum

**Found by** the independent reading of the journal, run by a model. [An earlier fix](bug-crash-an-id-that-is-not-utf8.md) had left seed 30 of `aMangledMessageStopsNoNode` unexplained.

**Cause.** That seed still fails: two copies apply the claim with one key at different snapshots. The test changes a byte of one batch on its way to one copy, which stores and applies what it got. Of 150 seeds only that one fails, and none does if batches are spared. Without TLS, only TCP's 16 bits stood against that.

**Fix.** Each message ends in a CRC-32C of its slots and body. A bad one closes the connection, which the sender takes as any other loss. The CRC has the form of a protobuf field, so 0.8.0 passes over it and no level is needed. A receiver demands it of every peer whose preface names this release or a later one, with TLS too, so that there is one path.

**Left open at first, and [fixed since](bug-K162-a-damaged-length-silences-a-link.md).** The independent try of the fix damaged a frame's length. The checksum lies at the frame's end, so the receiver waited for 8 MB, and the link was silent for over 100 s. Release 0.8.0 does the same. A checked header is a new form of frame, which both ends must agree on.

**Cost.** Six bytes a message, and one pass over it at each end.

**Test.** `TransportTest.aMessageThatIsDamagedOnItsWay…` flips a bit in each byte. It failed before. The simulation has no transport, so seed 30 stays outside its test.
