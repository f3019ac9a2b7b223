# other-26: regions kept the memory of former fields

**Found by** a model's reading of the known issues of 0.6.0.

**How it showed.** Each number of fields that a fleet had ever had kept its full memory in every region, until a restart.

**Cause.** A page holds records of one length, and was never given back.

**Fix.** When the records of one length have fallen to a quarter, and at each halving after that, their empty pages go.
Nothing may read a freed record any more. The index's tests were run once with a check at each read, which never fired.

**Cost.** A burst of over four times the usual records allocates its pages anew. Records cannot move, so an object that keeps the old length keeps its page of up to 256 KiB.

**Tests.** `FieldRecordsTest`. `RareRangesTest.theRoomThatFormerFieldsLeaveBehindIsCounted` relied on empty pages staying. It now leaves an object in each, and has the same bound.
