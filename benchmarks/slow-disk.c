// Preloaded into a node, this gives it a disk that writes only so many bytes a second, first come first served.
// SLOW_DISK names a file of two 64-bit numbers: that rate, or 0 for no limit, and the bytes written so far.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000LL

static volatile struct { int64_t rate, written; } *disk;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int64_t busy_until;

__attribute__((constructor)) static void attach(void) {
    disk = mmap(NULL, sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("SLOW_DISK"), O_RDWR), 0);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    int64_t now = time.tv_sec * NANOS_PER_SECOND + time.tv_nsec, rate = disk->rate;
    pthread_mutex_lock(&lock);
    disk->written += count;
    int64_t done = busy_until = rate ? (busy_until > now ? busy_until : now) + (int64_t) count * NANOS_PER_SECOND / rate : now;
    pthread_mutex_unlock(&lock);
    ssize_t result = syscall(SYS_pwrite64, file, bytes, count, offset);
    if (rate && result >= 0) {
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec) {done / NANOS_PER_SECOND, done % NANOS_PER_SECOND}, NULL);
    }
    return result;
}
