# shellcheck shell=bash
# Sourced by bin/roost for `roost reader`, with the command's arguments in "$@". Leaves the JVM's
# options in the array reader_jvm_options.

# The class JvmLimits derives these from --memory-limit.
# shellcheck disable=SC2154 # bin/roost sets the variables.
limit_text=$("$JAVA_HOME/bin/java" "${jvm_options[@]}" "${query_jvm_options[@]}" -cp "$class_path" \
  io.roost.cli.service.ReaderJvmOptions "$@")
# An agent in JAVA_TOOL_OPTIONS may print lines of its own first.
read -ra limit_options <<<"${limit_text##*$'\n'}"

# A concurrent collector, because peers take a pause of 50 ms for a failure. See journal/decisions/check-latency.md.
# Without the interval, its control thread wakes up to 1,000 times a second.
collector_options=(-XX:+UseShenandoahGC -XX:+UnlockExperimentalVMOptions -XX:ShenandoahControlIntervalMin=10
  # By default a quiet reader starts a cycle with a tenth of the heap free, which a fill allocates before
  # the cycle ends. A cycle must leave much more free than this, or the next one follows at once.
  # See journal/decisions/reader-heap-at-peak.md, also for why the heap has no huge pages.
  -XX:ShenandoahMinFreeThreshold=20 -XX:ShenandoahGarbageThreshold=10
  # By default the pacer stalls the event loops for 10 ms at a time even in cycles that end in time.
  -XX:ShenandoahPacingCycleSlack=50 -XX:ShenandoahPacingIdleSlack=10
  # The memory plan counts the whole heap anyway.
  -XX:-ShenandoahUncommit)
if ! "$JAVA_HOME/bin/java" "${collector_options[@]}" -Xms16m -Xmx16m -version &>/dev/null; then
  # Some JDK builds omit it. journal/decisions/reader-memory.md compares the other collectors.
  collector_options=(-XX:+UseG1GC -XX:MaxGCPauseMillis=10)
fi

# shellcheck disable=SC2034
reader_jvm_options=(
  "${limit_options[@]}"
  "${collector_options[@]}" -XX:ConcGCThreads=2 -XX:ParallelGCThreads=2
  -XX:+UseCompactObjectHeaders -XX:+ExitOnOutOfMemoryError -XX:+DisableExplicitGC
  -XX:ReservedCodeCacheSize=40m -XX:CICompilerCount=2 -Xss512k -XX:MetaspaceSize=64m
  -XX:CompileCommand=quiet '-XX:CompileCommand=MemLimit,*.*,24m'
  # By default the compilations that the warm-up has queued would be dropped 50 ms after it ends.
  -XX:TieredCompileTaskTimeout=30000
  # By default a method that the AOT cache has no profile of needs 100 times the usual calls to leave
  # the interpreter, and 250 times to be profiled for C2.
  -XX:+UnlockDiagnosticVMOptions -XX:Tier0ProfileDelayFactor=1 -XX:Tier2ProfileDelayFactor=10
  -XX:MaxInlineLevel=9 -XX:InlineSmallCode=1000
  '-XX:CompileCommand=dontinline,software.amazon.*::*' '-XX:CompileCommand=dontinline,org.apache.hc.*::*'
  '-XX:CompileCommand=dontinline,java.util.concurrent.CompletableFuture*::*'
  # A MemorySegment access takes five of those levels, so the loops of probes must start at the first.
  '-XX:CompileCommand=dontinline,io.roost.cache.memory.PageArena::probeAll'
  '-XX:CompileCommand=dontinline,io.roost.cache.memory.StagedProbes::probeBitmaps'
  '-XX:CompileCommand=dontinline,io.roost.cache.memory.StagedProbes::probeStoredPages'
  '-XX:CompileCommand=dontinline,io.roost.cache.memory.ChunkProbes::probeChunk'
  '-XX:CompileCommand=dontinline,io.roost.cache.memory.EliasFanoProbes::probeAll'
  '-XX:CompileCommand=dontinline,io.roost.cache.memory.EliasFanoProbes::setMemberBits'
  '-XX:CompileCommand=inline,io.roost.cache.memory.EliasFanoProbes::selectZero'
  -XX:TrimNativeHeapInterval=1000 -XX:+PerfDisableSharedMem
  # Without these Netty allocates before it checks that limit, and only a collection frees a refused buffer.
  --add-opens=java.base/java.nio=ALL-UNNAMED -Dio.netty.tryReflectionSetAccessible=true
  -Dio.netty.allocator.type=pooled -Dio.netty.allocator.maxOrder=5
  # By default each event loop caches 256 free buffers of each size, which can fill that limit.
  -Dio.netty.allocator.smallCacheSize=4 -Dio.netty.allocator.normalCacheSize=4
  -Dio.netty.leakDetection.level=disabled -Dio.netty.jfr.enabled=false
  -Djdk.nio.maxCachedBufferSize=131072
)

# glibc otherwise keeps freed memory in up to eight arenas per core.
export MALLOC_ARENA_MAX=2
