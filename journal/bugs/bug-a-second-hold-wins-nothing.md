# A holder's second claim in Java read as won, and held nothing

**Found by** the independent test of clients, run by a model, which read it in the code. It was not run on real processes.

**How it would show.** A ride claims a driver, releases the claim, and claims again within ten minutes. It gets the first outcome, so it believes that it has a driver whom another can claim.

**Cause.** `Writes.hold` used the holder as the key, and the manual says to use the ride's name as the holder. Only the Javadoc warned.

**Fix.** Each claim that it makes has a new key, as in Python and TypeScript.

**Cost.** A program that makes the claim anew for its own retry no longer gets the first outcome. The claim is judged again, and its holder may add a mark that it has.

**Test.** `ArgumentsTest.aHolderMayClaimAgainWithoutGettingItsFirstOutcome`.
