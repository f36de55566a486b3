# Credentials, read-only containers and proxies

## Rotation

**Problem.** A process had one token, read at start-up. A rolling restart onto a new token gave 33% 401s in a trial, and
readers on the two tokens formed separate fleets without a log line.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Detecting a change | Compare the files' bytes every second on one thread | `WatchService` and modification times depend on how a file is replaced, and Kubernetes swaps a directory link. Reading on use puts file I/O on event loops. |
| The token that a peer sends | The first line, so rotation has three steps | Trying each token saves a step, but each rejection fails the calls queued behind HELLO. |
| Connections opened with a removed token | They lose access. A connection keeps the list that it was checked against, so the check path compares two references. | Leaving them open, as Redis does, would let a leaked token work until the next restart. |
| Ending a native connection | Close it without a reply, which clients retry | `unauthenticated` is final after a few attempts, and all of a client's connections lose access together. |
| The writer's `/metrics` | Accept the read token | Without a token, it would be the only data served unauthenticated. |

## Read-only root file system

snappy-java, zstd-jni and Netty extract a shared library into the temporary directory. The first two fail if they cannot, and
without the third Roost silently uses NIO instead of epoll. An `emptyDir` at `/tmp` would hide this only under the chart, and not with
`noexec`. The build now unpacks the libraries, and the launcher names them.

## Proxies

The SDK's proxy configuration was on, but it picks the variable by the scheme of the proxy, which defaults to `http`, so
`HTTPS_PROXY` was ignored. A route planner now decides for each target. The STS and SSO clients inside the credential
providers take no HTTP client as a parameter; commands reach them through the SDK's default-implementation property. The
library does not set it, because it would change every SDK client in the caller's JVM.

## Two distributions

The tool commands moved to a module of their own, and `Main` registers the commands whose classes exist. The split showed that
`roost demo` got HdrHistogram only through the benchmark module.

## Parallel CI

The checks took about 11 minutes in sequence on 32 cores, mostly waiting. Lanes take checks from one queue, on disjoint
cores. A copy of the tree for each lane would repeat the compilation, so they share one build, and a Maven profile turns off
the steps that write to it. Package managers run under a lock.

## Exact rules in 0.6.0

The details behind docs/security.md.

Readers, writers and Java clients check their token, certificate, key and CA files every second, and log `Reloaded` after
a change. If a file is missing, empty or malformed, or a key does not match its certificate, they log a warning and keep
the previous content. Certificates apply to new connections. The store's `AWS_CA_BUNDLE` is checked at each handshake instead.

Changed rights apply from the next request of an open connection, but a running export or upload continues. If its token is removed, a RESP connection gets `-NOAUTH` until it sends `AUTH` again.
A native connection is closed, and the peer or Java client reconnects with its current token.

A reader logs `rejected this process's token` or `TLS failed`, with the peer's address, at most every 10 s.

### Start-up

A new JVM needs several times the CPU time per check until it has compiled the request paths. So before a reader opens
its port, it sends sample requests to two temporary readers inside its own process, over loopback. `--warm-up`
(`ROOST_WARM_UP`) limits that to 5 s by default, and 0 skips it. The whole warm-up takes about 10 s of CPU time, so
give a reader with a single core `--warm-up 15`.

Run `roost create-aot-cache` once per installation, JDK and version. It takes under a minute and stores loaded classes and
method profiles in `lib/`, or in `~/.cache/roost` if that is read-only. Without it, loading classes takes most of the
warm-up. The file holds no machine code, so it can be copied with the installation if modification times are kept.

### The chart

| Subject | What the chart does |
| --- | --- |
| Zones | Each zone has a StatefulSet with `--zone`, and an upgrade restarts one reader of each zone at a time. From Kubernetes 1.34, the next follows at least 30 s after it is ready. The pod's name is the reader's `--id`. |
| Memory | The container's limit and request are `memoryLimit` plus `socketBufferMemory` (256Mi), because the kernel charges socket buffers to the container. |
| Disk tier | `reader.disk.limit` turns it on, in an `emptyDir` or a volume of `storageClassName` that is 10% larger. An upgrade keeps the size of existing and future claims of an installed zone, so expand them after you raise the limit. Until then the cache shrinks to fit. |
| Probes | `/healthz` for start-up and liveness, and `/readyz` for readiness. A store outage restarts nothing, and leaves the readers in their Service. Writers leave theirs. |
| Shutdown | A pod leaves its Service 5 s before SIGTERM, and then has `drainSeconds`. A disruption budget allows one reader and one writer to be evicted at a time. |
| Credentials | Readers and writers have separate service accounts, for roles with their permissions. Secrets are mounted as files, so they rotate without a restart. |
| TLS | `tlsSecret` turns it on for clients and peers. With cert-manager, set `privateKey.encoding: PKCS8`. |
| Metrics | Scrape `/metrics` on each pod's port `roost` with one read token, and load alerts.yml. |

### What is tested

`.ci/checks/chart` runs `helm lint`, and starts each pod as a process from the tarball, with its rendered arguments and
environment. Where it may create a mount namespace, it uses the pod's user id and a read-only root file system. It calls the
probes, loads snappy and zstd files, rotates all credentials under load, and checks that SIGTERM ends a pod in time.

No container engine or cluster was available, so these are untested: building and running the image, validation by an API
server, scheduling, volumes, Services and cluster DNS, the disruption budget, and the container's memory limit.
