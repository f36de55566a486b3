# shellcheck shell=bash
# Sourced by bin/roost. A query command spends most of its time starting the JVM, so this leaves options that
# favour start-up in query_jvm_options and a short class path in query_class_path. See journal/cli-startup.md.

query_jars=("$ROOST_LIB_DIRECTORY"/{roost,picocli,netty,slf4j,jspecify,jackson}-*.jar)
printf -v query_class_path '%s:' "${query_jars[@]}"
query_class_path=${query_class_path%:}
query_jvm_options=(
  -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -XX:-UsePerfData -Xms16m -Xmx256m
  -Dpicocli.disable.closures=true '-Dpicocli.converters.excludes=java.sql.*,java.time.*'
  -Dio.netty.transport.noNative=true -Dio.netty.jfr.enabled=false -Dio.netty.allocator.type=unpooled
  -Dio.netty.machineId=00:00:00:00:00:01 -Dio.netty.processId=1
)

# Creates the cache file $1 with the JVM options that follow, unless another process has started to.
create_aot_cache() {
  local cache_file=$1
  shift
  mkdir -p "${cache_file%/*}"
  # The directory is the lock. One that a killed process left behind expires.
  find "$cache_file.partial" -mmin +5 -delete || true
  mkdir "$cache_file.partial" || return 0
  "$JAVA_HOME/bin/java" "$@" "-XX:AOTCacheOutput=$cache_file.partial/cache" \
    -cp "$query_class_path" io.roost.cli.StartupTraining
  mv "$cache_file.partial/cache" "$cache_file"
  rmdir "$cache_file.partial"
}

# Adds the JVM's ahead-of-time cache to query_jvm_options. A missing cache is created in the background, which
# takes a few seconds. The arguments are the launcher's other JVM options.
use_aot_cache() {
  local directory=$ROOST_LIB_DIRECTORY checksum cache_file
  [[ -w $directory ]] || directory=${XDG_CACHE_HOME:-${HOME:-}/.cache}/roost
  checksum=$({ cat "$JAVA_HOME/release" && date -r "${query_jars[0]}" +%s && echo "$query_class_path"; } | cksum)
  cache_file=$directory/query-${checksum%% *}.aot
  if [[ -f $cache_file ]]; then
    query_jvm_options+=("-XX:AOTCache=$cache_file" '-Xlog:aot*=off:stderr')
  else
    (create_aot_cache "$cache_file" "$@" "${query_jvm_options[@]}" &) </dev/null &>/dev/null
  fi
}
