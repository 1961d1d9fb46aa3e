// Delays and drops IPv4 packets, for kernels without netem.
//
// Usage: delay_line THREAD_COUNT SPIN_NANOS
//
// A packet waits in the kernel's netfilter queue with the number of its source. So two hosts never
// contend for a queue's lock, whose holder the hypervisor may have descheduled. The queue's thread
// reads only the packet's IP header and arrival time, and accepts it at its deadline, never earlier.
// A thread busy-polls for the last SPIN_NANOS before a deadline, and otherwise sleeps. While it
// polls, it reads its socket only every SPIN_NANOS, because each read takes a lock that senders need.
//
// Commands arrive on standard input, one per line. End of input ends the process. SOURCE and
// DESTINATION are the last byte of an address.
//   link SOURCE DESTINATION DELAY_NANOS LOSS  sets one direction; LOSS is a probability
//   sync                                      prints the number of packets dropped by full queues
//   lateness                                  prints MICROS:COUNT for the packets accepted since the
//                                             last such command, by their time past the deadline
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <inttypes.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nfnetlink_queue.h>
#include <linux/netlink.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum {
  MAX_HOST_COUNT = 256,
  IP_HEADER_BYTES = 20,
  SOURCE_INDEX_OFFSET = 15,
  DESTINATION_INDEX_OFFSET = 19,
  MAX_QUEUED_PACKETS = 1 << 18,
  RECEIVE_BUFFER_BYTES = 64 << 20,
  MESSAGE_BYTES = 256,
  MAX_MESSAGES_PER_CALL = 16,
  LATENESS_BUCKET_MICROS = 5,
  LATENESS_BUCKET_COUNT = 200000,
  NANOS_PER_SECOND = 1000000000,
  THREAD_NICE_VALUE = -15,
};

struct link {
  _Atomic int64_t delay_nanos;
  _Atomic double loss;
};

struct packet {
  int64_t deadline_nanos;
  int queue_number;
  struct nfqnl_msg_verdict_hdr verdict;
};

// One thread, with the packets of all its netfilter queues.
struct forwarder {
  int number;
  int socket_fd;
  unsigned short random_state[3];
  int64_t arrival_nanos;  // Of the last packet.
  size_t packet_count;
  struct packet heap[MAX_QUEUED_PACKETS];  // Binary min-heap ordered by deadline_nanos.
};

static struct link links[MAX_HOST_COUNT][MAX_HOST_COUNT];
static int64_t spin_nanos;
static _Atomic uint64_t lateness_counts[LATENESS_BUCKET_COUNT];

static int64_t get_time_nanos(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return (int64_t)time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
}

static void push_packet(struct forwarder *forwarder, struct packet packet) {
  if (forwarder->packet_count == MAX_QUEUED_PACKETS) {
    errx(1, "forwarder=%d is full", forwarder->number);
  }
  size_t index = forwarder->packet_count++;
  while (index > 0 && forwarder->heap[(index - 1) / 2].deadline_nanos > packet.deadline_nanos) {
    forwarder->heap[index] = forwarder->heap[(index - 1) / 2];
    index = (index - 1) / 2;
  }
  forwarder->heap[index] = packet;
}

static struct packet pop_packet(struct forwarder *forwarder) {
  struct packet *heap = forwarder->heap;
  struct packet first = heap[0];
  struct packet last = heap[--forwarder->packet_count];
  size_t index = 0;
  for (size_t child = 1; child < forwarder->packet_count; child = 2 * index + 1) {
    if (child + 1 < forwarder->packet_count &&
        heap[child + 1].deadline_nanos < heap[child].deadline_nanos) {
      child++;
    }
    if (last.deadline_nanos <= heap[child].deadline_nanos) break;
    heap[index] = heap[child];
    index = child;
  }
  heap[index] = last;
  return first;
}

static struct nlmsghdr *start_message(int queue_number, void *buffer, int type) {
  struct nlmsghdr *message = buffer;
  *message = (struct nlmsghdr){.nlmsg_len = NLMSG_LENGTH(sizeof(struct nfgenmsg)),
                               .nlmsg_type = NFNL_SUBSYS_QUEUE << 8 | type,
                               .nlmsg_flags = NLM_F_REQUEST};
  *(struct nfgenmsg *)NLMSG_DATA(message) = (struct nfgenmsg){.res_id = htons(queue_number)};
  return message;
}

static void add_attribute(struct nlmsghdr *message, int type, const void *value, size_t length) {
  struct nlattr *attribute = (void *)((char *)message + message->nlmsg_len);
  *attribute = (struct nlattr){.nla_len = NLA_HDRLEN + length, .nla_type = type};
  memcpy(attribute + 1, value, length);
  message->nlmsg_len += NLA_ALIGN(attribute->nla_len);
}

// Copies the first length bytes of an attribute to value, and returns whether message has it.
static bool read_attribute(struct nlmsghdr *message, int type, void *value, size_t length) {
  for (size_t offset = NLMSG_LENGTH(sizeof(struct nfgenmsg)); offset < message->nlmsg_len;) {
    struct nlattr *attribute = (void *)((char *)message + offset);
    if (attribute->nla_type == type) {
      memcpy(value, attribute + 1, length);
      return true;
    }
    offset += NLA_ALIGN(attribute->nla_len);
  }
  return false;
}

// The kernel's timestamp is wall time, truncated to microseconds. Each rounding here is upwards.
static int64_t get_arrival_nanos(struct nlmsghdr *message) {
  struct nfqnl_msg_packet_timestamp timestamp;
  int64_t age_nanos = 0;
  if (read_attribute(message, NFQA_TIMESTAMP, &timestamp, sizeof timestamp)) {
    age_nanos = get_time_nanos(CLOCK_REALTIME) - be64toh(timestamp.sec) * NANOS_PER_SECOND -
                (be64toh(timestamp.usec) + 1) * 1000;
  }
  return get_time_nanos(CLOCK_MONOTONIC) - (age_nanos > 0 ? age_nanos : 0);
}

static void schedule_packet(struct forwarder *forwarder, struct nlmsghdr *message) {
  if (message->nlmsg_type == NLMSG_ERROR) {
    errno = -((struct nlmsgerr *)NLMSG_DATA(message))->error;
    // The kernel drops the queued packets of a deleted device, and then refuses their verdicts.
    if (errno == ENOENT) return;
    err(1, "netfilter refused a request for forwarder=%d", forwarder->number);
  }
  struct packet packet;
  unsigned char ip_header[IP_HEADER_BYTES];
  if (!read_attribute(message, NFQA_PACKET_HDR, &packet.verdict.id, sizeof packet.verdict.id) ||
      !read_attribute(message, NFQA_PAYLOAD, ip_header, sizeof ip_header)) {
    errx(1, "a message of forwarder=%d describes no packet", forwarder->number);
  }
  // Increasing arrival times keep the packets of one link in order in the heap.
  int64_t arrival_nanos = get_arrival_nanos(message);
  forwarder->arrival_nanos =
      arrival_nanos > forwarder->arrival_nanos ? arrival_nanos : forwarder->arrival_nanos + 1;
  packet.queue_number = ip_header[SOURCE_INDEX_OFFSET];
  struct link *link = &links[packet.queue_number][ip_header[DESTINATION_INDEX_OFFSET]];
  packet.deadline_nanos = forwarder->arrival_nanos + link->delay_nanos;
  packet.verdict.verdict = htonl(erand48(forwarder->random_state) < link->loss ? NF_DROP : NF_ACCEPT);
  push_packet(forwarder, packet);
}

// Returns whether more packets may be waiting.
static bool receive_packets(struct forwarder *forwarder) {
  _Alignas(struct nlmsghdr) char buffers[MAX_MESSAGES_PER_CALL][MESSAGE_BYTES];
  struct iovec vectors[MAX_MESSAGES_PER_CALL];
  struct mmsghdr headers[MAX_MESSAGES_PER_CALL];
  for (int index = 0; index < MAX_MESSAGES_PER_CALL; index++) {
    vectors[index] = (struct iovec){buffers[index], MESSAGE_BYTES};
    headers[index] = (struct mmsghdr){.msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1}};
  }
  int count = recvmmsg(forwarder->socket_fd, headers, MAX_MESSAGES_PER_CALL, MSG_DONTWAIT, NULL);
  if (count < 0 && errno != EAGAIN && errno != ENOBUFS) err(1, "recvmmsg failed");
  for (int index = 0; index < count; index++) schedule_packet(forwarder, (void *)buffers[index]);
  return count == MAX_MESSAGES_PER_CALL;
}

// The kernel delivers the packets during the call of send.
static void release_packets(struct forwarder *forwarder, int64_t now_nanos) {
  _Alignas(struct nlmsghdr) char buffer[MAX_MESSAGES_PER_CALL * MESSAGE_BYTES];
  int64_t deadlines_nanos[MAX_MESSAGES_PER_CALL];
  size_t length = 0;
  int count = 0;
  while (count < MAX_MESSAGES_PER_CALL && forwarder->packet_count > 0 &&
         forwarder->heap[0].deadline_nanos <= now_nanos) {
    struct packet packet = pop_packet(forwarder);
    struct nlmsghdr *message = start_message(packet.queue_number, buffer + length, NFQNL_MSG_VERDICT);
    add_attribute(message, NFQA_VERDICT_HDR, &packet.verdict, sizeof packet.verdict);
    length += message->nlmsg_len;
    deadlines_nanos[count++] = packet.deadline_nanos;
  }
  if (send(forwarder->socket_fd, buffer, length, 0) < 0) err(1, "cannot send verdicts");
  int64_t end_nanos = get_time_nanos(CLOCK_MONOTONIC);
  for (int index = 0; index < count; index++) {
    int64_t bucket = (end_nanos - deadlines_nanos[index]) / (1000 * LATENESS_BUCKET_MICROS);
    lateness_counts[bucket < LATENESS_BUCKET_COUNT ? bucket : LATENESS_BUCKET_COUNT - 1]++;
  }
}

static void *forward_packets(void *argument) {
  struct forwarder *forwarder = argument;
  prctl(PR_SET_TIMERSLACK, 1);
  // A wire does not compete for CPU. In a user namespace this call fails, which only adds jitter.
  setpriority(PRIO_PROCESS, gettid(), THREAD_NICE_VALUE);
  struct pollfd readable = {.fd = forwarder->socket_fd, .events = POLLIN};
  int64_t next_receive_nanos = 0;
  for (;;) {
    int64_t now_nanos = get_time_nanos(CLOCK_MONOTONIC);
    bool has_backlog = false;
    if (now_nanos >= next_receive_nanos) {
      has_backlog = receive_packets(forwarder);
      now_nanos = get_time_nanos(CLOCK_MONOTONIC);
      next_receive_nanos = has_backlog ? 0 : now_nanos + spin_nanos;
    }
    int64_t remaining_nanos =
        forwarder->packet_count > 0 ? forwarder->heap[0].deadline_nanos - now_nanos
                                    : NANOS_PER_SECOND;
    int64_t sleep_nanos = remaining_nanos - spin_nanos;
    if (remaining_nanos <= 0) {
      release_packets(forwarder, now_nanos);
    } else if (!has_backlog && sleep_nanos > 0) {
      struct timespec timeout = {sleep_nanos / NANOS_PER_SECOND, sleep_nanos % NANOS_PER_SECOND};
      ppoll(&readable, 1, &timeout, NULL);
      next_receive_nanos = 0;
    } else if (!has_backlog) {
      sched_yield();  // The kernel may have queued the receiver of a packet on this core.
    }
  }
  return NULL;
}

static struct forwarder *start_forwarder(int number) {
  struct forwarder *forwarder = calloc(1, sizeof *forwarder);
  if (!forwarder) err(1, "calloc failed: forwarder=%d", number);
  forwarder->number = number;
  forwarder->random_state[2] = number + 1;
  int fd = forwarder->socket_fd = socket(AF_NETLINK, SOCK_RAW, NETLINK_NETFILTER);
  if (fd < 0) err(1, "cannot open a netfilter socket");
  // The first call is limited to net.core.rmem_max, and the second succeeds only for root.
  int buffer_bytes = RECEIVE_BUFFER_BYTES;
  setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  pthread_t thread;
  errno = pthread_create(&thread, NULL, forward_packets, forwarder);
  if (errno != 0) err(1, "pthread_create failed: forwarder=%d", number);
  return forwarder;
}

// Makes the kernel announce the packets of a netfilter queue on socket_fd.
static void bind_queue(int socket_fd, int queue_number) {
  _Alignas(struct nlmsghdr) char buffer[MESSAGE_BYTES] = {0};
  struct nlmsghdr *message = start_message(queue_number, buffer, NFQNL_MSG_CONFIG);
  struct nfqnl_msg_config_cmd command = {.command = NFQNL_CFG_CMD_BIND};
  struct nfqnl_msg_config_params parameters = {htonl(IP_HEADER_BYTES), NFQNL_COPY_PACKET};
  // Without this flag, the kernel would segment each packet and compute its checksum.
  uint32_t flags = htonl(NFQA_CFG_F_GSO);
  uint32_t max_length = htonl(MAX_QUEUED_PACKETS);
  add_attribute(message, NFQA_CFG_CMD, &command, sizeof command);
  add_attribute(message, NFQA_CFG_PARAMS, &parameters, sizeof parameters);
  add_attribute(message, NFQA_CFG_FLAGS, &flags, sizeof flags);
  add_attribute(message, NFQA_CFG_MASK, &flags, sizeof flags);
  add_attribute(message, NFQA_CFG_QUEUE_MAXLEN, &max_length, sizeof max_length);
  if (send(socket_fd, message, message->nlmsg_len, 0) < 0) {
    err(1, "cannot bind queue_number=%d", queue_number);
  }
}

// Columns 6 and 7 count the packets that did not fit in a queue, and in its socket.
static void print_overflow_count(void) {
  FILE *file = fopen("/proc/net/netfilter/nfnetlink_queue", "r");
  if (!file) err(1, "cannot read the statistics of nfnetlink_queue");
  uint64_t total_count = 0, queue_count, socket_count;
  while (fscanf(file, "%*u %*u %*u %*u %*u %" SCNu64 " %" SCNu64 "%*[^\n]", &queue_count,
                &socket_count) == 2) {
    total_count += queue_count + socket_count;
  }
  fclose(file);
  printf("%" PRIu64 "\n", total_count);
}

static void print_lateness(void) {
  for (int bucket = 0; bucket < LATENESS_BUCKET_COUNT; bucket++) {
    uint64_t count = atomic_exchange(&lateness_counts[bucket], 0);
    if (count > 0) printf("%d:%" PRIu64 " ", (bucket + 1) * LATENESS_BUCKET_MICROS, count);
  }
  putchar('\n');
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) errx(1, "usage: delay_line THREAD_COUNT SPIN_NANOS");
  spin_nanos = atoll(arguments[2]);
  // The kernel records arrival times only while some socket asks for them.
  int enabled = 1;
  setsockopt(socket(AF_INET, SOCK_DGRAM, 0), SOL_SOCKET, SO_TIMESTAMP, &enabled, sizeof enabled);
  int thread_count = atoi(arguments[1]);
  struct forwarder *forwarders[thread_count];
  for (int number = 0; number < thread_count; number++) forwarders[number] = start_forwarder(number);
  bool is_bound[MAX_HOST_COUNT] = {false};
  char line[128];
  while (fgets(line, sizeof line, stdin)) {
    unsigned char source, destination;
    int64_t delay_nanos;
    double loss;
    if (sscanf(line, "link %hhu %hhu %" SCNd64 " %lf", &source, &destination, &delay_nanos,
               &loss) == 4) {
      links[source][destination].delay_nanos = delay_nanos;
      links[source][destination].loss = loss;
      if (!is_bound[source]) bind_queue(forwarders[source % thread_count]->socket_fd, source);
      is_bound[source] = true;
    } else if (strcmp(line, "sync\n") == 0) {
      print_overflow_count();
    } else if (strcmp(line, "lateness\n") == 0) {
      print_lateness();
    } else {
      errx(1, "invalid command: %s", line);
    }
    fflush(stdout);
  }
  return 0;
}
