# shellcheck shell=bash
# Sourced by ./orderbus and by the distribution's launcher. Sets jvm_flags for the command in $1.
# The launcher sets class_archive to the file of archive-classes.sh.

jvm_flags=(
  --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow
  -Dio.netty.leakDetection.level=disabled
  # This exits with 1. ExitOnOutOfMemoryError would exit with 3, which means "rejected".
  -XX:+CrashOnOutOfMemoryError -XX:-CreateCoredumpOnCrash -XX:+SuppressFatalErrorMessage
  -XX:+DisplayVMOutputToStderr -Xlog:disable -Xlog:all=warning:stderr
  -XX:+PerfDisableSharedMem # Writeback of the mapped hsperfdata file can stall a safepoint.
)
# By default the JVM sizes these pools for all cores. A burst of cold reads or compilation then
# starves the event loop for longer than failure_timeout; see journal/latency.md.
server_flags=(-XX:+UseZGC -XX:CICompilerCount=2 -XX:ConcGCThreads=1 -Djdk.virtualThreadScheduler.parallelism=2)
# Compact headers save cache misses; see journal/loop-cost.md. With one layout, all roles can use one class data archive.
server_flags+=(-XX:+UseCompactObjectHeaders)
if [[ -f ${class_archive:-} ]]; then
  server_flags+=("-XX:SharedArchiveFile=$class_archive" -XX:+VerifySharedSpaces)
fi
# A server's crash needs its report, and exit code 3 has no other meaning for a server.
server_flags+=(-XX:-CrashOnOutOfMemoryError -XX:+ExitOnOutOfMemoryError -XX:-SuppressFatalErrorMessage)
# A page fault can stall the event loop, so the heap that is normally used is resident from the start.
resident_heap_flags=(-XX:+AlwaysPreTouch -XX:-ZUncommit)
# A loop spends much of its time on cache and TLB misses; see journal/loop-cost.md. The JVM would warn that it
# cannot put ZGC's heap in huge pages, which the server then does itself.
if [[ ${1:-} =~ ^(broker|storage)$ ]]; then
  if [[ -r /sys/kernel/mm/transparent_hugepage/enabled ]]; then
    jvm_flags+=(-XX:+UseTransparentHugePages -Xlog:pagesize=off:stderr)
  fi
  # malloc requests huge pages only for a separate mapping.
  export GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=2097152${GLIBC_TUNABLES:+:$GLIBC_TUNABLES}
fi
# The warm-up waits for C2, so it gets a second thread. Both exist from the start, at which the server lowers their priority.
compiler_flags=(-XX:CICompilerCount=3 -XX:-UseDynamicNumberOfCompilerThreads)
# cluster check compares cache_size with its own limit, so it gets that of a broker.
broker_memory_flag=-XX:MaxDirectMemorySize=8g
case ${1:-} in
  storage) jvm_flags+=("${server_flags[@]}" "${compiler_flags[@]}" "${resident_heap_flags[@]}" -Xms256m -XX:SoftMaxHeapSize=256m -Xmx2g -XX:MaxDirectMemorySize=4g) ;;
  broker)
    jvm_flags+=("${server_flags[@]}" "${compiler_flags[@]}" "${resident_heap_flags[@]}" -Xms512m -XX:SoftMaxHeapSize=512m -Xmx4g "$broker_memory_flag")
    # Chunks of 32 MiB lose few huge pages to alignment. A killed process closes its sockets only after freeing its pages.
    jvm_flags+=(-Dio.netty.allocator.maxOrder=12)
    ;;
  controller) jvm_flags+=("${server_flags[@]}" -Xms128m -Xmx1g -XX:MaxDirectMemorySize=1g -XX:TieredStopAtLevel=1) ;;
  kafka) jvm_flags+=(-XX:+UseZGC -Xms256m -Xmx4g -XX:MaxDirectMemorySize=8g) ;;
  workload) jvm_flags+=(-XX:+UseZGC -Xms256m -Xmx16g) ;;
  demo) jvm_flags+=(-XX:+UseZGC -Xms256m -Xmx4g -XX:TieredStopAtLevel=1) ;; # Leaves the cores to the cluster.
  produce | consume) jvm_flags+=(-XX:+UseSerialGC -Xms64m -Xmx1g) ;;
  verify | restore) jvm_flags+=(-XX:+UseParallelGC -Xms256m -Xmx2g) ;;
  *) jvm_flags+=(-XX:+UseSerialGC -Xms32m -Xmx1g -XX:TieredStopAtLevel=1 "$broker_memory_flag") ;;
esac

# Prints each memory limit of this process's cgroup, for versions 1 and 2, in and outside a container.
list_memory_limits() {
  local controllers path file
  while IFS=: read -r _ controllers path; do
    [[ -z $controllers || $controllers == memory ]] || continue
    for file in /sys/fs/cgroup/"$controllers"{"$path",}/memory.{max,limit_in_bytes}; do
      [[ ! -r $file ]] || echo "$(<"$file")"
    done
  done </proc/self/cgroup
}
# The kernel would kill a JVM whose initial heap fills the limit, before it can say what it needs.
if [[ ${1:-} =~ ^(broker|storage|controller)$ && -r /proc/self/cgroup && ${jvm_flags[*]} =~ -Xms([0-9]+)m ]]; then
  min_limit_bytes=$((BASH_REMATCH[1] * 2 << 20))
  for limit_bytes in $(list_memory_limits); do
    [[ $limit_bytes == max ]] || ((limit_bytes >= min_limit_bytes)) || jvm_flags+=(-Xms16m)
  done
fi

# These come last, so they override the defaults. Without a NUL, read reports the end of its input.
read -r -d '' -a user_flags <<<"${ORDERBUS_JAVA_OPTS:-}" || true
jvm_flags+=(${user_flags[@]+"${user_flags[@]}"})
