# shellcheck shell=bash
# Sourced by bin/roost for `roost reader`, with the command's arguments in "$@". Derives the JVM's
# limits from --memory-limit and leaves them in the array reader_jvm_options. MemoryPlan divides the rest.

# Usage: get_option NAME DEFAULT ARGUMENT...
get_option() {
  local value=$2 previous='' argument
  for argument in "${@:3}"; do
    if [[ $previous == "$1" ]]; then value=$argument; fi
    if [[ $argument == "$1"=* ]]; then value=${argument#*=}; fi
    previous=$argument
  done
  printf '%s\n' "$value"
}

# Prints --memory-limit in MiB. A malformed value prints the default: the command reports the error.
get_memory_limit_mib() {
  local value
  value=$(get_option --memory-limit "${ROOST_MEMORY_LIMIT:-}" "$@")
  if [[ $value =~ ^([0-9]{1,7})[Gg]([Ii][Bb]?)?$ ]]; then
    echo $((10#${BASH_REMATCH[1]} * 1024))
  elif [[ $value =~ ^([0-9]{1,7})[Mm]([Ii][Bb]?)?$ ]]; then
    echo $((10#${BASH_REMATCH[1]}))
  else
    echo 1024
  fi
}

memory_limit_mib=$(get_memory_limit_mib "$@")
heap_mib=$(((92 + memory_limit_mib / 24) / 2 * 2))
network_mib=$((8 + memory_limit_mib / 128))

# The TLS sessions of up to 400 store connections, and of the connections to 200 peers.
tls_heap_mib=0
store_url=$(get_option --store "${ROOST_STORE:-}" "$@")
endpoints=$(get_option --endpoint "${ROOST_ENDPOINT:-}" "$@")
if [[ -n $store_url && ($endpoints != *http://* || $endpoints == *https://*) ]]; then tls_heap_mib=16; fi
if [[ -n $(get_option --tls-certificate '' "$@") ]]; then
  tls_heap_mib=$((tls_heap_mib + 4))
  # Each connection can hold a partial record of 16 KiB.
  network_mib=$((network_mib + 16))
fi

# A concurrent collector, because peers take a pause of 50 ms for a failure. See journal/check-latency.md.
# Without the interval, its control thread wakes up to 1,000 times a second.
collector_options=(-XX:+UseShenandoahGC -XX:+UnlockExperimentalVMOptions -XX:ShenandoahControlIntervalMin=10)
if ! "$JAVA_HOME/bin/java" "${collector_options[@]}" -Xms16m -Xmx16m -version &>/dev/null; then
  # Some JDK builds omit it. journal/reader-memory.md compares the other collectors.
  collector_options=(-XX:+UseG1GC -XX:MaxGCPauseMillis=10)
fi

# shellcheck disable=SC2034
reader_jvm_options=(
  "-Xms$((heap_mib + tls_heap_mib))m" "-Xmx$((heap_mib + tls_heap_mib))m"
  "-Droost.tlsHeapBytes=$((tls_heap_mib * 1024 * 1024))"
  "${collector_options[@]}" -XX:ConcGCThreads=1 -XX:ParallelGCThreads=1
  # Store reads need little CPU time, and each idle carrier thread is woken to look for work.
  "-Djdk.virtualThreadScheduler.parallelism=$((2 + memory_limit_mib / 1024))"
  -XX:+UseCompactObjectHeaders -XX:+ExitOnOutOfMemoryError -XX:+DisableExplicitGC
  -XX:ReservedCodeCacheSize=40m -XX:CICompilerCount=2 -Xss512k -XX:MetaspaceSize=64m
  -XX:CompileCommand=quiet '-XX:CompileCommand=MemLimit,*.*,24m'
  -XX:MaxInlineLevel=9 -XX:InlineSmallCode=1000
  '-XX:CompileCommand=dontinline,software.amazon.*::*' '-XX:CompileCommand=dontinline,org.apache.hc.*::*'
  '-XX:CompileCommand=dontinline,java.util.concurrent.CompletableFuture*::*'
  '-XX:CompileCommand=dontinline,io.roost.reader.net.Connection::decodeInput'
  '-XX:CompileCommand=dontinline,io.roost.query.check.PendingCheck::*'
  '-XX:CompileCommand=dontinline,io.roost.query.check.ExpressionCache::parseExpression'
  '-XX:CompileCommand=dontinline,io.roost.query.version.CatalogState::resolveExpression'
  -XX:TrimNativeHeapInterval=1000 -XX:+PerfDisableSharedMem
  "-XX:MaxDirectMemorySize=$((memory_limit_mib + network_mib))m"
  "-Dio.netty.maxDirectMemory=$((network_mib * 1024 * 1024))"
  # Without these Netty allocates before it checks that limit, and only a collection frees a refused buffer.
  --add-opens=java.base/java.nio=ALL-UNNAMED -Dio.netty.tryReflectionSetAccessible=true
  -Dio.netty.allocator.type=pooled -Dio.netty.allocator.maxOrder=5
  # By default each event loop caches 256 free buffers of each size, which can fill that limit.
  -Dio.netty.allocator.smallCacheSize=4 -Dio.netty.allocator.normalCacheSize=4
  -Dio.netty.leakDetection.level=disabled -Dio.netty.jfr.enabled=false
  -Djdk.nio.maxCachedBufferSize=131072
)

# Unlike ROOST_JAVA_OPTS, this reaches only the readers of `roost dev` and the benchmarks.
read -ra extra_options <<<"${ROOST_JAVA_READER_OPTS:-}"
reader_jvm_options+=(${extra_options[@]+"${extra_options[@]}"})

# glibc otherwise keeps freed memory in up to eight arenas per core.
export MALLOC_ARENA_MAX=2
