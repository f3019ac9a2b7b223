# K162: a damaged greeting cut a node off

**Found by** the independent test of nodes' fixes, run by a model.

**How it showed.** Without TLS, one bit of a node's name was flipped in its greetings for a second. The leader then admitted and removed it without end.

**Cause.** The greeting had no checksum. The link worked, so it was kept, and all its messages came under the wrong name.

**Fix.** The greeting's frame has four bytes for slots that it does not need. They now hold a CRC of the preface and the text. Release 0.8.0 ignores them and sends zeros, which pass, so no level is needed.

**Cost.** One CRC for each connection. Greetings from and to 0.8.0 stay unchecked, like their messages.

**Test.** `TransportTest.aGreetingThatIsDamagedOnItsWayGetsNoWelcome`.
