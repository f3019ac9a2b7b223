# K162: a damaged length silenced a link

**Found by** the independent try of [the checksums](bug-j3-damage-on-the-way.md), run by a model.

**How it showed.** With one bit of a length set in four packets of each node, no write applied for 48 and 104 s.

**Cause.** The checksum lay at the frame's end, so the receiver waited for megabytes that never came. Pieces' headers, asks and receipts had none.

**Fix.** Four bytes before each header check it, and a receipt has a checksum. The receiver knows from the preface that the sender can do that, and says so in its welcome, in a slot that 0.8.0 ignores. So it holds at level 7 too. Frames are made with the check, and a link to 0.8.0 cuts it off without a copy.

**Rejected.** An unknown field at the start of the body needs no agreement, but covers no piece, ask or receipt. The length has only four spare bits.

**Cost.** Four bytes and one multiplication at each end for a frame, and ten bytes for a receipt.

**Tests.** `FrameDecoderTest.aDamagedLengthIsFoundWithoutWaitingForSoManyBytes`, which was expected to fail, and `soIsAnyWrongBitOfAReceipt`. `TransportTest` now damages every byte of a frame, and has a receiver without checks.
