# shellcheck shell=bash
# Sourced by bin/roost. Manages the JVM's ahead-of-time caches. See journal/cli-startup.md.

# Usage: create_aot_cache FILE TRAINING_CLASS CLASS_PATH JVM_OPTION...
# Does nothing if another process has started to create FILE.
create_aot_cache() {
  local cache_file=$1
  mkdir -p "${cache_file%/*}"
  # The directory is the lock. One that a killed process left behind expires.
  find "$cache_file.partial" -mmin +5 -delete || true
  mkdir "$cache_file.partial" || return 0
  nice "$JAVA_HOME/bin/java" "${@:4}" "-XX:AOTCacheOutput=$cache_file.partial/cache" -cp "$3" "io.roost.cli.$2"
  mv "$cache_file.partial/cache" "$cache_file"
  rmdir "$cache_file.partial"
}

# Usage: use_aot_cache TRAINING_CLASS CLASS_PATH JVM_OPTION...
# Leaves the options that select the cache in aot_options. A missing cache is created in the
# background, which takes a few seconds.
use_aot_cache() {
  local directory=$ROOST_LIB_DIRECTORY jars=("$ROOST_LIB_DIRECTORY"/roost-*.jar) checksum cache_file
  [[ -w $directory ]] || directory=${XDG_CACHE_HOME:-${HOME:-}/.cache}/roost
  checksum=$({ cat "$JAVA_HOME/release" && date -r "${jars[0]}" +%s && echo "$2"; } | cksum)
  cache_file=$directory/$1-${checksum%% *}.aot
  aot_options=('-Xlog:aot*=off:stderr')
  if [[ -f $cache_file ]]; then
    aot_options+=("-XX:AOTCache=$cache_file")
  else
    (create_aot_cache "$cache_file" "$@" &) </dev/null &>/dev/null
  fi
}
