# BoringSSL after all

## The problem

TLS and tokens may cost a quarter more cores. At the full load 1.25 GB/s pass between nodes and to clients, so each tenth of a
nanosecond for a byte is 0.125 cores. Entry 50 had found BoringSSL hardly cheaper than the JDK, with the kernel's share in the same figure.

## Measured

Two of Netty's `SslHandler`s back to back without a socket, TLS 1.3 with AES-128-GCM, both ends counted, on a quiet AMD EPYC with VAES.

| | JDK 17 | BoringSSL |
|---|---|---|
| Messages of 60 KB: ns for a byte, in the first second | 3.66 | 0.32 |
| In the next three | 0.83, 0.80, 0.59 | 0.24, 0.28, 0.24 |
| Garbage for each, bytes | 12,150 | 1,860 |
| Messages of 300 bytes: ns for each | 2,190 to 2,540 | 1,740 to 1,880 |
| Garbage for each, bytes | 3,060 | 520 |

For the full load that is about 0.3 cores against 0.9, and 40 MB/s of garbage against 250 (calculated). The JDK's cipher is also
slow until it is compiled, which is when a new node can least afford it.

## The choice

The package has BoringSSL for Linux on x86-64 and ARM, 2.7 MB. Netty takes it where it loads, and the JDK's elsewhere. The client
library does not depend on it. The package must now follow its security fixes, which the JDK's updates used to bring.
