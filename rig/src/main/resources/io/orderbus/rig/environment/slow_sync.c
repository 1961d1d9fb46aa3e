// An LD_PRELOAD library that makes every disk sync of a process take longer.
//
// A sync is a call of fsync, fdatasync or msync, or a write to a descriptor opened with O_DSYNC or
// O_SYNC. The delay is the 64-bit count of nanoseconds at the start of the file that
// SLOW_SYNC_CONTROL_FILE names. The file is mapped, so a change applies at once, and a delay of 0
// costs one load per call.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { NANOS_PER_SECOND = 1000000000 };

static const int64_t no_delay;
static const volatile int64_t *delay_nanos = &no_delay;

__attribute__((constructor)) static void map_control_file(void) {
  const char *path = getenv("SLOW_SYNC_CONTROL_FILE");
  if (!path) errx(1, "SLOW_SYNC_CONTROL_FILE is not set");
  int fd = open(path, O_RDONLY);
  if (fd < 0) err(1, "cannot open SLOW_SYNC_CONTROL_FILE=%s", path);
  void *mapping = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, fd, 0);
  if (mapping == MAP_FAILED) err(1, "cannot map SLOW_SYNC_CONTROL_FILE=%s", path);
  delay_nanos = mapping;
  close(fd);
}

static int is_synchronous(int fd) {
  int flags = fcntl(fd, F_GETFL);
  return flags >= 0 && (flags & O_DSYNC);  // O_SYNC includes the O_DSYNC bit.
}

static void sleep_for_delay(void) {
  int64_t nanos = *delay_nanos;
  struct timespec remaining = {nanos / NANOS_PER_SECOND, nanos % NANOS_PER_SECOND};
  while (clock_nanosleep(CLOCK_MONOTONIC, 0, &remaining, &remaining) == EINTR) {
  }
}

// Sleeps before the call, so that the data is not durable during the delay.
#define INTERPOSE(result_type, name, parameters, arguments, is_sync) \
  result_type name parameters {                                      \
    static result_type(*_Atomic next) parameters;                    \
    if (!next) next = dlsym(RTLD_NEXT, #name);                       \
    if (*delay_nanos > 0 && (is_sync)) sleep_for_delay();            \
    return next arguments;                                           \
  }

INTERPOSE(int, fsync, (int fd), (fd), 1)
INTERPOSE(int, fdatasync, (int fd), (fd), 1)
INTERPOSE(int, msync, (void *address, size_t length, int flags), (address, length, flags),
          flags & MS_SYNC)
INTERPOSE(ssize_t, write, (int fd, const void *data, size_t length), (fd, data, length),
          is_synchronous(fd))
INTERPOSE(ssize_t, writev, (int fd, const struct iovec *vectors, int count), (fd, vectors, count),
          is_synchronous(fd))
INTERPOSE(ssize_t, pwrite, (int fd, const void *data, size_t length, off_t offset),
          (fd, data, length, offset), is_synchronous(fd))
INTERPOSE(ssize_t, pwrite64, (int fd, const void *data, size_t length, off64_t offset),
          (fd, data, length, offset), is_synchronous(fd))
