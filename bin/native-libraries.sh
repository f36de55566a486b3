# shellcheck shell=bash
# Sourced by bin/roost. Adds options to jvm_options that load epoll, snappy and zstd from the installation.
# They would otherwise be extracted into the temporary directory, which may be read-only or mounted noexec.

native_directory=$ROOST_LIB_DIRECTORY/native
zstd_libraries=("$native_directory/linux/${HOSTTYPE/x86_64/amd64}"/libzstd-jni-*.so)
if [[ $OSTYPE == linux-gnu && -f ${zstd_libraries[0]} ]]; then
  jvm_options+=("-DZstdNativePath=${zstd_libraries[0]}"
    "-Dorg.xerial.snappy.lib.path=$native_directory/org/xerial/snappy/native/Linux/$HOSTTYPE"
    "-Djava.library.path=$native_directory/META-INF/native")
fi
if [[ -n ${TMPDIR:-} ]]; then jvm_options+=("-Djava.io.tmpdir=$TMPDIR"); fi
