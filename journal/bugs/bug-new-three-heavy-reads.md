# Three suspected crashes in heavy reads

**Found by** the independent test of heavy calls, run by a model, as leads. Each was then tried on real processes. None ended a node, but each failed valid calls.

## An answer that was ranked anew came as one part

A gRPC caller with default limits asked for the 900 nearest to a moving car, with 64 long tags each. 14 of 15 calls failed with a message of 7 MB. `Guess` now cuts it into parts of 256 KiB, and all 15 pass.
**Test.** `GuessTest.itComesInPartsThatAnyClientTakes`.

## A search at a place held the fences of all spaces

One space had 60,000 fences around a place, and 1,500 empty ones asked for theirs there. Each search copied all 60,000, uncharged, and went through them in turns with the others. All 4,500 calls failed after 3 s.
`FencesAt` now keeps only its own space's, so all searches together hold no more than the catalog has, and all 4,500 pass. Listing the others still takes it time.
**Test.** `RoomForFencesTest.aSearchAtAPlaceHoldsNoFenceOfAnotherSpace`.

## New reads of members starved old ones

With 120 readers of 40 fences of 14,000 members, 31 reads failed after 30 s, and blamed fences that had not changed. A shard has four images for such reads. Whoever asked next got a free one, and new reads ask sixteen times as often as old ones.
Now a read that has missed twice names the next *meeting*, a multiple of 320 ms, and the last image is kept for those steps. All who wait then share it. The error names the true cause.

On three cores, 3 reads still failed so. Those cores answer about 4.5 reads a second, so a fair turn takes 27 s. Before and after, over a hundred more were refused after 3 s without an answer from the ledger. That is an overload, and stays.
**Test.** `ManyReadersTest.aReadThatKeepsFindingNoRoomGoesToAMeeting` covers the gateway's half. Only the run on real processes covers the kept image, since a simulation of the crowd took 98 s.

**Cost.** A large ranked answer takes several messages, and a read of members that has missed twice waits up to 320 ms for its meeting. None of the three was timed.
