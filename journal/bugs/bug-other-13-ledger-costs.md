# An export's memory, a voter's first record, and one caller's keys

**Found by** a model's reading of the documents' own limits. None gives a wrong answer.

| What | State | Test |
|---|---|---|
| An export keeps a copy of each record that changes, and nothing bounded that. | Fixed. When the heap is short, a node ends an export that holds over a hundredth of its room, and says why. | `LedgerTest.anExportEndsBeforeWhatChangesBehindItFillsTheHeap` |
| Very many keys on one object get its whole shard's new marks refused, for ten minutes. | [Fixed](bug-other-13-one-objects-keys.md). | |
| One bad bit in the first record of a voter's log stops its node until the folder is emptied. | [Fixed](bug-other-13-first-record.md). | `DamagedLogTest` |
