# When a listing is complete

**Problem.** Loads dropped parts on [MinIO](../bugs/minio-paged-listing-drops-input-parts.md) and [SeaweedFS](../bugs/seaweedfs-versioned-listing-drops-input-parts.md), and backups, `verify` and the collector list in the same way.
Ten callers each read pages by themselves, and some took the first page for all.

**Decision.** One class pages: it follows tokens, skips empty pages, and ends only when a request after the last key finds nothing new. Callers get a stream, the first objects, or one key's entry.
Both test stores can return short and empty pages and report a false end, and `roost fault-test` always runs that way.

| Rejected | Why |
| --- | --- |
| Only confirm the end, and keep `start-after` | MinIO's false last page can be empty, and so can its confirmation. |
| Only follow tokens | SeaweedFS sends none with its false end. |
| Drop confirmed keys that sort before the last one | SeaweedFS lists `en/` before `en-GB/`. The keys of the previous page are dropped instead; it repeats those, because it stores a versioned `a` as `a.versions`. |
| A large `max-keys` on SeaweedFS | It only moves the limit, and 32 parallel pages of that size would need much heap. |
| One `ListObjectVersions` without a delimiter | SeaweedFS collects a page in directory order and continues in key order, so it would skip `en-GB/`. |
| Confirm after every directory | One full page for each segment of `data/`. |
| Short pages as an injected `Fault` | A request gets one fault, so it would have masked outages, and changed each seed's schedule. |

These come from reading the stores' behaviour and SeaweedFS's source; none was built.

**Cost.** A listing with keys takes one more request. Announcement hints still read only the first page, since a missed hint costs only time.
