# hang-53 (K142): with a `noexec` /tmp, an outage outlasted its partition

**Found by** the independent test of a newcomer's first days, run by a model.

**How it showed.** After a partition of 60 s, nothing was served for another 48 s.

**Cause.** Netty unpacks its native library among the temporary files, and could not load it there. Links then lacked `TCP_USER_TIMEOUT`, and sat out the kernel's backoff.

**Fix.** The package has the libraries of Netty, zstd and Snappy unpacked in `lib/native`, and the launcher names them. So `ingest` reads compressed topics there too.
Where no library loads, as on another system, a link asks for a receipt after whatever it has sent, and closes after 1.5 s without one. The script then showed service within a second of the healing, both with `lib/native` and with that folder deleted.

**Cost.** The package grows by 8 MB unpacked. Without the library, a link in use carries four more receipts a second, and also breaks when its peer pauses for 1.5 s, which the kernel's limit bears until the socket is full.

**Tests.** `HostIT`, and `DialerTest.aLinkTimesOutThoughNoLibraryCanBeUnpacked`. That was expected to fail, and asked for the socket's option, which no program can set without the library. It now asks that the link ends after 1.5 s of probes, which it counts, and another case asks for the option.
