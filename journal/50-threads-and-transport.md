# Threads and transport

## The problem

At the full load, five nodes were expected to exchange some 30,000 messages and 700 MB a second, with 1.5 cores to spend
on it. Waking a thread costs 10 to 20 µs. A node is removed after about 400 ms of silence, so a heartbeat must never
wait behind a 2 MB message or a busy thread.

## Options

1. **One connection for each pair of nodes, on I/O threads.** A message then changes threads twice, and needs a priority
   scheme inside the connection and a bounded queue in front of each receiver. It was not built, so it has no figures.
2. **One connection for each pair of actors, on those actors' own threads.** No thread hop, no receive queue, and TCP
   holds back just the senders of a busy actor. It costs more sockets, and the actors' threads do the system calls.

The second was built. A nine-byte preface in the clear lets the listener move the socket to the right thread before the
TLS handshake, so handshakes do not run on the heartbeats' thread either.

## Measured

Five platforms in one JVM 17 on 8 cores of a shared AMD EPYC VM, over loopback. 25 actors each sent 12 messages of
23 KB every 10 ms. The range is of three 3 s windows, and counts both ends, the kernel and garbage collection.

| 30,000 messages and 699 MB a second | Cores |
|---|---|
| In the clear, in a run of its own | 2.15 to 2.18 |
| In the clear, beside the next two | 2.39 to 2.77 |
| TLS, the JDK's | 3.42 to 3.60, after a first window at 7.0 |
| TLS, BoringSSL through netty-tcnative | 3.29 to 3.40 |

BoringSSL is quick from the start, but saves too little after that to ship a native library for it.

Even in the clear, this misses the 1.5 cores. In a noisier run about half was system time. Netty's pooled allocator and huge pages made no
difference that stood out from the noise. Each byte is copied twice in the JVM, once at each end.

## Coming back after a partition

TCP doubles its wait between tries up to two minutes, and waits a second before it repeats a request to connect. So the
kernel is told to break a connection after 1.5 s without an acknowledgement, and a new attempt starts every 100 ms while
earlier ones are still open. Two processes in network namespaces, with packets dropped silently; one run each, from
healing to the first message, in the two directions:

| Cut for | 0.5 s | 1 s | 1.6 s | 3 s | 10 s | 70 s |
|---|---|---|---|---|---|---|
| ms | 163, 163 | 522, 550 | 37, 102 | 32, 79 | 15, 0 | 0, 0 |

A cut of about a second is the worst case: the connection survives it, and waits for TCP's third try. A shorter limit
would break connections between distant sites after two lost packets in a row.

## Netty's loop had to change

It runs tasks until none is left, for up to a second. An actor that spreads bulk work by queueing itself would then not
read its sockets. `ActorLoop` runs only the tasks that were waiting when the turn began.
