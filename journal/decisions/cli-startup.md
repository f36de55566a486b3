# Start-up time of a CLI query

A query must return in under 0.5 s. The first `roost contains` took 0.80-0.93 s against a mock reader that answers
at once, so the time was all start-up.

Each row is 3-5 consecutive runs of `java ... Main contains a 2`, without the launcher, on a shared 32-core machine
at load 19-28. The rows were not alternated, so differences below 0.1 s are noise.

| Options | No archive | Dynamic CDS | Static CDS | AOT cache |
| --- | ---: | ---: | ---: | ---: |
| Serial GC, C1 only | 0.71-0.97 | | | |
| + Netty without epoll, JFR, pooling or machine id detection | 0.63-0.87 | 0.54-0.55 | | 0.51-0.64 |
| + 27 jars on the class path instead of 79 | 0.66-0.77 | 0.45-0.60 | | 0.40-0.56 |
| + picocli without closures and time/SQL converters, small heap, one compiler thread | 0.54-0.73 | 0.32-0.49 | 0.33-0.59 | 0.30-0.32 |

The guess that a class archive alone would suffice was wrong. A class-load log of the third row showed about 0.25 s
between picocli's first class and Netty's. The dynamic archive also left 136 picocli classes to be loaded from the jar,
probably because of their old class-file version.

Chosen: the last row with the AOT cache (`bin/query-jvm-options.sh`). Creating it took 5 s, so the launcher does that
once in the background, from a fixed training run. `-XX:+AutoCreateSharedArchive` needs no script, but it made the
first query take 1.0-1.4 s, and it would archive whatever that first command loaded, even a usage error.

Through `bin/roost` against real readers, five runs each at load 83:

| Command | Seconds |
| --- | --- |
| `contains vip 1` | 0.41-0.43 |
| `count vip --json` | 0.40-0.56 |
| `export vip` | 0.38-0.45 |

`export` took 0.64-1.08 s (load 51) before it used these options and joined the training run.

## Administration commands

`list`, `history` and the other store commands now start from the publish cache, which covers the AWS SDK.
Alternating runs of `roost list` at a load average near 80 on 32 cores took 1.76, 1.60 and 1.98 s with
`-XX:AOTMode=off`, and 1.08, 1.01 and 1.10 s with the cache.

## The HTTP client of `export`

`HttpURLConnection` tries only the first address of a host name, so `export` failed if that reader was down. Connecting to an
address literal would lose the TLS host name check. `export` now uses Apache HttpClient, which the AWS SDK already brings.
Five alternating runs on 6 cores of a shared machine, in seconds:

| Export to `/dev/null` | `HttpURLConnection` | Apache HttpClient |
| --- | --- | --- |
| One id | 0.35, 0.32, 0.28, 0.35, 0.41 | 0.39, 0.33, 0.30, 0.40, 0.53 |
| 50 million ids | 1.60 (cold), 0.80, 0.83, 0.94, 1.30 | 1.09, 0.80, 0.89, 1.03, 1.35 |

## Exact rules in 0.6.0

### The cache of the query commands

Query commands start from the JVM's ahead-of-time cache. The first `dev`, `publish` or query after an installation
or build creates it in the background (20 MB, beside the jars or in `~/.cache/roost`); until then they start slower.
