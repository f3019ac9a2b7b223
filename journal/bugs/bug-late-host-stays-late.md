# A host that had been late once stayed late for seconds

**Found** in the profile of a frozen leader. A fifth of the queries stayed stale for a second after all parts had started, while one host merged and sent late frames on idle links.

**Cause.** A session sent only while its flow had under 64 KB waiting, and nothing leaves before the actor's turn ends. Late frames go in pieces of 32 KB. So a host with turns of 20 ms sent 3 MB a second, which was less than it made, and merging kept its turns long. No release had this.

**Fix.** A link that is found idle gets at once what it has shown that it can carry in 100 ms. A host also ends the session of a silent gateway after 1 s of merging, not 5 s. `FrameSenderTest` fails without the first.

**Cost.** A link that narrows suddenly gets one burst that nothing can merge any more.
