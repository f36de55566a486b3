# shellcheck shell=bash
# Sourced by bin/roost. Manages the JVM's ahead-of-time caches. See journal/decisions/cli-startup.md.
# Each function takes the arguments TRAINING_CLASS CLASS_PATH JVM_OPTION...

# A cache must hold no machine code, because it may be copied to a machine with another CPU model.
aot_portability_options=(-XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching -XX:-AOTStubCaching)

get_aot_cache_file() {
  local directory=$ROOST_LIB_DIRECTORY jars=("$ROOST_LIB_DIRECTORY"/roost-*.jar) checksum name
  checksum=$({ cat "$JAVA_HOME/release" "$ROOST_HOME"/bin/*-jvm-options.sh &&
    date -r "${jars[0]}" +%s && echo "$2"; } | cksum)
  name=$1-${checksum%% *}.aot
  [[ -w $directory || -f $directory/$name ]] || directory=${XDG_CACHE_HOME:-${HOME:-}/.cache}/roost
  echo "$directory/$name"
}

# Does nothing if the cache exists or another process has started to create it.
create_aot_cache() {
  local cache_file partial status=0
  cache_file=$(get_aot_cache_file "$@")
  partial=$cache_file.partial
  local java=("$JAVA_HOME/bin/java" "${@:3}" "${aot_portability_options[@]}"
    "-XX:AOTConfiguration=$partial/configuration" -cp "$2")
  mkdir -p "${cache_file%/*}" || return
  # The directory is the lock. One that a killed process left behind expires.
  find "$partial" -mmin +5 -delete 2>/dev/null || true
  if [[ -f $cache_file ]] || ! mkdir "$partial" 2>/dev/null; then return 0; fi
  # Two steps, because -XX:AOTCacheOutput runs both JVMs at once and doubles the memory use.
  {
    nice "${java[@]}" -XX:AOTMode=record "io.roost.cli.$1" &&
      nice "${java[@]}" -XX:AOTMode=create "-XX:AOTCache=$partial/cache" &&
      mv "$partial/cache" "$cache_file"
  } &>"$partial/log" || { status=$? && tail "$partial/log" >&2; }
  rm -rf "$partial"
  return "$status"
}

# Leaves the options that select the cache in aot_options. Fails if the cache does not exist.
find_aot_cache() {
  local cache_file
  cache_file=$(get_aot_cache_file "$@")
  aot_options=('-Xlog:aot*=off:stderr')
  [[ -f $cache_file ]] && aot_options+=("-XX:AOTCache=$cache_file" "${aot_portability_options[@]}")
}

# As find_aot_cache, but creates a missing cache in the background, which takes a few seconds.
use_aot_cache() {
  find_aot_cache "$@" || (create_aot_cache "$@" &) </dev/null &>/dev/null
}
