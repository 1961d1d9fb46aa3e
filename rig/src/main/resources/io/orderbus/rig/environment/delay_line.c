// Delays and drops IPv4 packets in user space, for kernels without netem.
//
// Each source host has one TUN device and one thread. The thread reads a packet, holds it until
// its deadline, and writes it back to the same device, from which the kernel forwards it. A packet
// is never delivered early. The last byte of an address is the index of its host.
//
// Commands arrive on standard input, one per line. End of input ends the process.
//   add INDEX DEVICE                          creates the TUN device for the source host INDEX
//   link SOURCE DESTINATION DELAY_NANOS LOSS  sets one direction; LOSS is a probability
//   sync                                      prints the number of packets dropped by full queues
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <net/if.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum {
  MAX_HOST_COUNT = 256,
  MAX_FRAME_BYTES = sizeof(struct virtio_net_hdr) + 65536,
  DESTINATION_INDEX_OFFSET = sizeof(struct virtio_net_hdr) + 19,
  MAX_QUEUED_PACKETS = 1 << 18,
  MAX_QUEUED_BYTES = 512 << 20,
  MAX_READS_PER_POLL = 64,
  NANOS_PER_SECOND = 1000000000,
  THREAD_NICE_VALUE = -15,
};

struct link {
  _Atomic int64_t delay_nanos;
  _Atomic double loss;
};

struct packet {
  int64_t deadline_nanos;
  size_t length;
  unsigned char *frame;
};

struct source {
  int tun_fd;
  struct link links[MAX_HOST_COUNT];
  unsigned short random_state[3];
  size_t queued_bytes;
  size_t packet_count;
  struct packet heap[MAX_QUEUED_PACKETS];  // Binary min-heap ordered by deadline_nanos.
};

static struct source *sources[MAX_HOST_COUNT];
static _Atomic uint64_t overflow_count;

static int64_t get_time_nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (int64_t)time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
}

static void push_packet(struct source *source, struct packet packet) {
  size_t index = source->packet_count++;
  while (index > 0 && source->heap[(index - 1) / 2].deadline_nanos > packet.deadline_nanos) {
    source->heap[index] = source->heap[(index - 1) / 2];
    index = (index - 1) / 2;
  }
  source->heap[index] = packet;
  source->queued_bytes += packet.length;
}

static struct packet pop_packet(struct source *source) {
  struct packet *heap = source->heap;
  struct packet first = heap[0];
  struct packet last = heap[--source->packet_count];
  size_t index = 0;
  for (size_t child = 1; child < source->packet_count; child = 2 * index + 1) {
    if (child + 1 < source->packet_count &&
        heap[child + 1].deadline_nanos < heap[child].deadline_nanos) {
      child++;
    }
    if (last.deadline_nanos <= heap[child].deadline_nanos) break;
    heap[index] = heap[child];
    index = child;
  }
  heap[index] = last;
  source->queued_bytes -= first.length;
  return first;
}

static void read_packets(struct source *source) {
  unsigned char frame[MAX_FRAME_BYTES];
  int64_t arrival_nanos = 0;
  for (int read_count = 0; read_count < MAX_READS_PER_POLL; read_count++) {
    ssize_t length = read(source->tun_fd, frame, sizeof frame);
    if (length < 0 && errno == EAGAIN) return;
    if (length < 0) err(1, "read from the TUN device failed");
    if (length <= DESTINATION_INDEX_OFFSET) continue;
    // Distinct arrival times keep the packets of one link in order in the heap.
    int64_t now_nanos = get_time_nanos();
    arrival_nanos = now_nanos > arrival_nanos ? now_nanos : arrival_nanos + 1;
    struct link *link = &source->links[frame[DESTINATION_INDEX_OFFSET]];
    if (erand48(source->random_state) < link->loss) continue;
    if (source->packet_count == MAX_QUEUED_PACKETS || source->queued_bytes > MAX_QUEUED_BYTES) {
      overflow_count++;
      continue;
    }
    struct packet packet = {arrival_nanos + link->delay_nanos, length, malloc(length)};
    if (!packet.frame) err(1, "malloc failed: length=%zd", length);
    memcpy(packet.frame, frame, length);
    push_packet(source, packet);
  }
}

// Returns the nanoseconds until the next deadline, or -1 if the queue is empty.
static int64_t write_due_packets(struct source *source) {
  while (source->packet_count > 0) {
    int64_t remaining_nanos = source->heap[0].deadline_nanos - get_time_nanos();
    if (remaining_nanos > 0) return remaining_nanos;
    struct packet packet = pop_packet(source);
    if (write(source->tun_fd, packet.frame, packet.length) < 0) overflow_count++;
    free(packet.frame);
  }
  return -1;
}

static void *forward_packets(void *argument) {
  struct source *source = argument;
  prctl(PR_SET_TIMERSLACK, 1);
  // A wire does not compete for CPU. In a user namespace this call fails, which only adds jitter.
  setpriority(PRIO_PROCESS, gettid(), THREAD_NICE_VALUE);
  struct pollfd readable = {.fd = source->tun_fd, .events = POLLIN};
  for (;;) {
    int64_t timeout_nanos = write_due_packets(source);
    struct timespec timeout = {timeout_nanos / NANOS_PER_SECOND, timeout_nanos % NANOS_PER_SECOND};
    if (ppoll(&readable, 1, timeout_nanos < 0 ? NULL : &timeout, NULL) > 0) read_packets(source);
  }
  return NULL;
}

static void add_source(unsigned char index, const char *device) {
  struct source *source = calloc(1, sizeof *source);
  if (!source) err(1, "calloc failed: index=%d", index);
  source->random_state[2] = index;
  source->tun_fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (source->tun_fd < 0) err(1, "cannot open /dev/net/tun");
  // The virtio header lets a packet pass without a computed checksum, as on loopback.
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
  strcpy(request.ifr_name, device);
  if (ioctl(source->tun_fd, TUNSETIFF, &request) < 0 ||
      ioctl(source->tun_fd, TUNSETOFFLOAD, TUN_F_CSUM) < 0) {
    err(1, "cannot create the TUN device %s", device);
  }
  sources[index] = source;
  pthread_t thread;
  errno = pthread_create(&thread, NULL, forward_packets, source);
  if (errno != 0) err(1, "pthread_create failed: index=%d", index);
}

int main(void) {
  char line[128];
  while (fgets(line, sizeof line, stdin)) {
    unsigned char source, destination;
    char device[IFNAMSIZ];
    int64_t delay_nanos;
    double loss;
    if (sscanf(line, "add %hhu %15s", &source, device) == 2) {
      add_source(source, device);
    } else if (sscanf(line, "link %hhu %hhu %" SCNd64 " %lf", &source, &destination, &delay_nanos,
                      &loss) == 4 && sources[source]) {
      sources[source]->links[destination].delay_nanos = delay_nanos;
      sources[source]->links[destination].loss = loss;
    } else if (strcmp(line, "sync\n") == 0) {
      printf("%" PRIu64 "\n", overflow_count);
      fflush(stdout);
    } else {
      errx(1, "invalid command: %s", line);
    }
  }
  return 0;
}
