# shellcheck shell=bash
# Sourced by bin/roost. A query command spends most of its time starting the JVM, so this leaves options that
# favour start-up in query_jvm_options and a short class path in query_class_path. See journal/decisions/cli-startup.md.

query_jars=("$ROOST_LIB_DIRECTORY"/{roost,picocli,netty,slf4j,jspecify,jackson,httpclient5,httpcore5}-*.jar)
printf -v query_class_path '%s:' "${query_jars[@]}"
query_class_path=${query_class_path%:}
# shellcheck disable=SC2034 # Used by bin/roost.
query_jvm_options=(
  -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -XX:-UsePerfData -Xms16m -Xmx256m
  -Dpicocli.disable.closures=true '-Dpicocli.converters.excludes=java.sql.*,java.time.*'
  -Dio.netty.transport.noNative=true -Dio.netty.jfr.enabled=false -Dio.netty.allocator.type=unpooled
  -Dio.netty.machineId=00:00:00:00:00:01 -Dio.netty.processId=1
)
