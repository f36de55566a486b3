# shellcheck shell=bash
# Sourced by bin/roost for `roost reader`, with the command's arguments in "$@". Derives the JVM's
# limits from --memory-limit and leaves them in the array reader_jvm_options. MemoryPlan divides the rest.

# Prints --memory-limit in MiB. A malformed value prints the default: the command reports the error.
get_memory_limit_mib() {
  local value=${ROOST_MEMORY_LIMIT:-} previous='' argument
  for argument in "$@"; do
    if [[ $previous == --memory-limit ]]; then value=$argument; fi
    if [[ $argument == --memory-limit=* ]]; then value=${argument#*=}; fi
    previous=$argument
  done
  if [[ $value =~ ^([0-9]{1,7})[Gg]([Ii][Bb])?$ ]]; then
    echo $((10#${BASH_REMATCH[1]} * 1024))
  elif [[ $value =~ ^([0-9]{1,7})[Mm]([Ii][Bb])?$ ]]; then
    echo $((10#${BASH_REMATCH[1]}))
  else
    echo 1024
  fi
}

memory_limit_mib=$(get_memory_limit_mib "$@")
heap_mib=$(((92 + memory_limit_mib / 24) / 2 * 2))
network_mib=$((8 + memory_limit_mib / 128))

# shellcheck disable=SC2034
reader_jvm_options=(
  "-Xms${heap_mib}m" "-Xmx${heap_mib}m"
  # A concurrent collector, because peers take a pause of 50 ms for a failure. See journal/check-latency.md.
  -XX:+UseShenandoahGC -XX:ConcGCThreads=1 -XX:ParallelGCThreads=1
  # The collector's control thread otherwise wakes up to 1,000 times a second.
  -XX:+UnlockExperimentalVMOptions -XX:ShenandoahControlIntervalMin=10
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
  -Dio.netty.allocator.type=pooled -Dio.netty.allocator.maxOrder=5
  -Dio.netty.leakDetection.level=disabled -Dio.netty.jfr.enabled=false
  -Djdk.nio.maxCachedBufferSize=131072
)

# Unlike ROOST_JAVA_OPTS, this reaches only the readers of `roost dev` and the benchmarks.
read -ra extra_options <<<"${ROOST_JAVA_READER_OPTS:-}"
reader_jvm_options+=(${extra_options[@]+"${extra_options[@]}"})

# glibc otherwise keeps freed memory in up to eight arenas per core.
export MALLOC_ARENA_MAX=2
