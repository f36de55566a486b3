# Checksums, timeouts and credentials of the S3 client

Amazon S3 was not available. The results are from the test store, MinIO and mock servers.

## Upload checksums

Over HTTP the SDK signs the body's SHA-256, and over HTTPS it sends `UNSIGNED-PAYLOAD`. With the SDK's
default trailer turned off, a body that was damaged after TLS was stored and acknowledged.

| Option | Outcome |
| --- | --- |
| `Content-MD5` | Only for unsigned requests: over HTTP it would be a second hash of each byte |
| `x-amz-checksum-crc32c` | Not built: it changes the creation and completion of multipart uploads, and older stores ignore it |
| Signing the payload over HTTPS too | Chosen. S3 documents it as the checksum of a part. MinIO refused damaged PUTs and parts behind a TLS proxy. |

## Upload timeouts

A part had 5 s plus 1 s per MB in total, but up to 24 parts share the link. Now the timeout restarts
whenever the socket accepts bytes. That is not enough by itself, because buffers can accept a whole
body at once. So the allowance per MB is twice what the last large upload took, timed out or not.

One publish of 128 MiB over HTTPS per cell, in a network namespace with `tc tbf`. It needs 28 write
requests. The times include parsing, on cores that the runs shared.

| Link | f3adcc0 | Idle timeout |
| --- | --- | --- |
| 50 Mbit/s | 38 s, 56 requests | 37 s, 28 requests |
| 10 Mbit/s | Failed after 38 s and 74 requests | 138 s, 28 requests |

## Credentials

The SDK's chain takes the first source that succeeds, so a failing role became the node's identity.
Roost takes the first that is configured. One exception keeps local development working: on a loopback
endpoint, a failing default profile gives unsigned requests and a warning.

The SDK also loads credentials inside a request, whose timeout interrupts the load. With a
`credential_process` of 2.5 s, an f3adcc0 reader had confirmed no poll after 26 s. A thread per client now
calls the provider every 2 s. The same reader was ready in 4 s, and with credentials that expired after
10 s its catalog age stayed under 0.55 s. The first attempt to reproduce this failed, because on a
loopback endpoint the old chain fell back to unsigned requests.

## Exact rules in 0.6.0

### Store credentials

Every command uses the first source that is configured. If that source fails, the command fails or the reader stays
unready. It never continues with a later source.

1. `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`
2. `AWS_WEB_IDENTITY_TOKEN_FILE` and `AWS_ROLE_ARN`, as for an EKS service account
3. `AWS_PROFILE` or the default profile: keys, an assumed role, `credential_process`, SSO or `aws login`
4. The container's role, on ECS or with EKS Pod Identity
5. The EC2 instance's role

A loopback endpoint gets unsigned requests instead of 4 and 5, and also, with a warning, if the default profile fails.

The first load may take 60 s. Refreshes run in the background, and a failed one is logged while requests keep the last
credentials. Roles were tested against a mock STS. SSO, `aws login` and sources 4 and 5 are untested.

### Store connections

| Subject | Behaviour |
| --- | --- |
| Certificates | The JDK's authorities are trusted, and those in the PEM file `AWS_CA_BUNDLE`. A change of the file applies to the next handshake. |
| Addresses | New connections rotate over the host's DNS addresses, and try the next one after a failure. A look-up is cached for 1 s. If one fails or takes over 100 ms, the last addresses stay in use. |
| Proxies | `HTTPS_PROXY` for HTTPS and `HTTP_PROXY` for HTTP, as `http://[USER:PASSWORD@]HOST[:PORT]`, then the JVM's proxy properties. `NO_PROXY` lists domains (with their subdomains and an optional port), addresses, CIDR blocks or `*`. Loopback is always direct. Commands apply this to STS and SSO too. Proxied page reads go through the AWS SDK and take more CPU time. |
| Conditions | With `--endpoint`, `If-Match` has no quotes, as Ceph requires. |
| Clock skew | After a refusal for skew, signatures use the store's clock. |
| Uploads | Each PUT and part carries `Content-MD5`, and a SHA-256 if it is signed. It times out only without progress: for a publisher, after 5 s plus 1-60 s per MB, according to the link's last measured speed. |
| Downloads | A command's or writer's download times out after 5 s without progress. A response that takes over 5 s plus 1 s per MB is continued on another connection. |
| Dead connections | A data read that stalls for 500 ms closes the connections that were idle. Other connections expire after 1-5 s without a request. |
| Replies | A success needs the ETag or result that S3 specifies. A missing key needs `NoSuchKey`, and a refusal needs an S3 error code. Any other reply, such as a proxy's 404 or an empty 200, counts as an outage and leaves a write's outcome unknown. |
| Retries | Outages, timeouts, 5xx, 307, throttling, skew, expired tokens and uploads damaged in transit are retried. Denied access is not. |
