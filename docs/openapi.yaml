openapi: 3.1.0
info:
  title: Roost
  version: 0.7.0
  description: >-
    Exact set queries over segments of unsigned 32-bit ids. Authenticated responses name the store in the header
    Roost-Store-Id or Roost-Store-Fingerprint. A request whose header names another store gets 503 store_unavailable.
    The request header Roost-Timeout-Ms is the time that the client waits for a check, by default 60000.
servers:
  - url: http://127.0.0.1:7400
security:
  - token: []
  - {}
paths:
  /v1/contains:
    get:
      tags: [reader]
      operationId: checkId
      summary: Check one id
      parameters:
        - {$ref: "#/components/parameters/q"}
        - {$ref: "#/components/parameters/id"}
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [member, versions, version_tags]
                properties:
                  member: {type: boolean}
                  versions: {$ref: "#/components/schemas/Versions"}
                  version_tags: {$ref: "#/components/schemas/VersionTags"}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [reader]
      operationId: checkIds
      summary: Check a batch of ids
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [q, ids]
              properties:
                q: {type: string}
                ids: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: One answer per id, in request order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [members, versions, version_tags]
                properties:
                  members: {type: array, items: {type: boolean}}
                  versions: {$ref: "#/components/schemas/Versions"}
                  version_tags: {$ref: "#/components/schemas/VersionTags"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explain:
    get:
      tags: [reader]
      operationId: explainId
      summary: Check one id against every operand
      parameters:
        - {$ref: "#/components/parameters/q"}
        - {$ref: "#/components/parameters/id"}
      responses:
        "200":
          description: The answer, and each segment's own.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [reader]
      operationId: explainIdFromBody
      summary: Explain an expression that is too long for a URL
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [q, id]
              properties:
                q: {type: string}
                id: {$ref: "#/components/schemas/Id"}
      responses:
        "200":
          description: The answer, and each segment's own.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Error"}
  /v1/memberships:
    get:
      tags: [reader]
      operationId: listMemberships
      summary: List the segments that hold an id
      parameters:
        - {$ref: "#/components/parameters/id"}
        - name: prefix
          in: query
          description: Only names that start with this text.
          schema: {type: string}
        - name: limit
          in: query
          description: The number of segments to check.
          schema: {type: integer, minimum: 1, maximum: 256, default: 256}
        - name: cursor
          in: query
          description: The previous page's next_cursor.
          schema: {type: string}
      responses:
        "200":
          description: The segments that hold the id, in name order, and the versions of all that were checked.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [segments, versions, version_tags, next_cursor]
                properties:
                  segments: {type: array, items: {type: string}}
                  versions: {$ref: "#/components/schemas/Versions"}
                  version_tags: {$ref: "#/components/schemas/VersionTags"}
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/count:
    get:
      tags: [reader]
      operationId: countMembers
      summary: Count the members
      parameters:
        - {$ref: "#/components/parameters/q"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
      responses:
        "200":
          description: The exact count.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [count, versions, version_tags]
                properties:
                  count: {$ref: "#/components/schemas/Count"}
                  versions: {$ref: "#/components/schemas/Versions"}
                  version_tags: {$ref: "#/components/schemas/VersionTags"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      tags: [reader]
      operationId: listMembers
      summary: Read a page of members
      parameters:
        - {$ref: "#/components/parameters/q"}
        - name: limit
          in: query
          description: The page size.
          schema: {type: integer, minimum: 1, maximum: 1000000, default: 1000}
        - name: cursor
          in: query
          description: The previous page's next_cursor. It holds the versions and the remaining range.
          schema: {type: string}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
      responses:
        "200":
          description: Ascending ids.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [ids, next_cursor, versions, version_tags]
                properties:
                  ids: {type: array, items: {$ref: "#/components/schemas/Id"}}
                  next_cursor: {type: [string, "null"]}
                  versions: {$ref: "#/components/schemas/Versions"}
                  version_tags: {$ref: "#/components/schemas/VersionTags"}
        default: {$ref: "#/components/responses/Error"}
  /v1/export:
    get:
      tags: [reader]
      operationId: exportMembers
      summary: Stream the whole result
      parameters:
        - {$ref: "#/components/parameters/q"}
        - name: format
          in: query
          description: One id a line, or portable Roaring.
          schema: {enum: [text, roaring], default: text}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
      responses:
        "200":
          description: A chunked stream. A failure closes the connection without the last chunk.
          headers:
            Roost-Versions:
              description: The versions as a JSON object.
              required: true
              schema: {type: string}
            Roost-Version-Tags:
              description: Their tags in the same order, separated by commas.
              required: true
              schema: {type: string}
          content:
            text/plain:
              schema: {type: string}
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Error"}
  /v1/split:
    get:
      tags: [reader]
      operationId: splitMembers
      summary: Split the result into id ranges of nearly equal count
      parameters:
        - {$ref: "#/components/parameters/q"}
        - name: parts
          in: query
          required: true
          description: The number of ranges.
          schema: {type: integer, minimum: 1}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
      responses:
        "200":
          description: Ascending ranges.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [parts, versions, version_tags]
                properties:
                  parts: {type: array, items: {$ref: "#/components/schemas/Part"}}
                  versions: {$ref: "#/components/schemas/Versions"}
                  version_tags: {$ref: "#/components/schemas/VersionTags"}
        default: {$ref: "#/components/responses/Error"}
  /v1/warm:
    post:
      tags: [reader]
      operationId: warmOperands
      summary: Announce a send, and wait up to 20 s until its segments are cached
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [q]
              properties:
                q: {type: string, description: The expression that the send will check.}
                seconds:
                  description: How long its segments count as being checked.
                  type: integer
                  minimum: 1
                  maximum: 3600
                  default: 600
      responses:
        "200":
          description: The share of the segments' bytes that their replicas hold, and whether more will follow.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [cached_share, loading, versions, version_tags]
                properties:
                  cached_share: {type: number, minimum: 0, maximum: 1}
                  loading: {type: boolean}
                  versions: {$ref: "#/components/schemas/Versions"}
                  version_tags: {$ref: "#/components/schemas/VersionTags"}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments:
    get:
      tags: [reader]
      operationId: listSegments
      summary: List segments
      parameters:
        - name: prefix
          in: query
          description: Only names that start with this text.
          schema: {type: string}
        - name: limit
          in: query
          description: The page size.
          schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
        - name: cursor
          in: query
          description: The previous page's next_cursor.
          schema: {type: string}
      responses:
        "200":
          description: Segments in name order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [segments, next_cursor]
                properties:
                  segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments/{name}:
    get:
      tags: [reader]
      operationId: getSegment
      summary: Describe a segment's current version
      parameters:
        - {$ref: "#/components/parameters/name"}
      responses:
        "200":
          description: The segment.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Segment"}
        default: {$ref: "#/components/responses/Error"}
    put:
      tags: [writer]
      operationId: publishSegment
      summary: Publish a version
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - name: format
          in: query
          description: A gzip or zstd body is detected by its signature.
          schema: {enum: [text, csv, tsv, parquet, roaring], default: text}
        - name: column
          in: query
          description: The id column's name or, in CSV and TSV, its index from 1.
          schema: {type: string}
        - name: header
          in: query
          description: Whether the first row is a header. By default it is inferred, and an ambiguous row is refused.
          schema: {type: boolean}
        - name: delimiter
          in: query
          description: The field delimiter, as one ASCII character, `tab` or a code such as `\x01`.
          schema: {type: string}
        - name: quoting
          in: query
          description: How fields are escaped. By default any convention is read, unless they disagree on the ids.
          schema: {enum: [standard, backslash, none, escaped]}
        - name: no_totals
          in: query
          description: Reads a row that looks like a total as data.
          schema: {type: boolean, default: false}
        - name: skip_lines
          in: query
          description: The number of lines to discard at the start of a text, CSV or TSV body.
          schema: {type: integer, format: int32, minimum: 0, default: 0}
        - {$ref: "#/components/parameters/base"}
        - {$ref: "#/components/parameters/start_version"}
        - {$ref: "#/components/parameters/load_id"}
        - name: mode
          in: query
          description: Whether the body replaces, extends or is removed from the base version. An addition without base never conflicts.
          schema: {enum: [replace, add, remove], default: replace}
        - {$ref: "#/components/parameters/expect_rows"}
        - {$ref: "#/components/parameters/allow_empty"}
        - {$ref: "#/components/parameters/allow_removals"}
        - {$ref: "#/components/parameters/as_of"}
        - {$ref: "#/components/parameters/override_policy"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/source"}
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Published"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [writer]
      operationId: deleteSegment
      summary: Publish a tombstone
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/base"}
        - {$ref: "#/components/parameters/start_version"}
        - {$ref: "#/components/parameters/load_id"}
        - {$ref: "#/components/parameters/override_policy"}
        - {$ref: "#/components/parameters/source"}
      responses:
        "200": {$ref: "#/components/responses/Published"}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments/{name}/freeze:
    post:
      tags: [writer]
      operationId: freezeQuery
      summary: Publish an expression's result
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/base"}
        - {$ref: "#/components/parameters/start_version"}
        - {$ref: "#/components/parameters/load_id"}
        - {$ref: "#/components/parameters/override_policy"}
        - {$ref: "#/components/parameters/source"}
        - {$ref: "#/components/parameters/expect_rows"}
        - {$ref: "#/components/parameters/allow_empty"}
        - {$ref: "#/components/parameters/allow_removals"}
        - {$ref: "#/components/parameters/as_of"}
        - {$ref: "#/components/parameters/dry_run"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [q]
              properties:
                q: {type: string}
                last_seen:
                  type: string
                  description: An expression whose version constraints the store must meet. It may differ when a load id is repeated.
      responses:
        "200":
          description: The acknowledged version and the versions that it has read, or the preview of a dry run.
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Frozen"}
                  - {$ref: "#/components/schemas/Preview"}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments/{name}/events:
    post:
      tags: [writer]
      operationId: publishEvents
      summary: Apply dated additions and removals to a segment with event time
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/override_policy"}
        - {$ref: "#/components/parameters/source"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [events]
              properties:
                events:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  items:
                    type: object
                    additionalProperties: false
                    required: [id, action, as_of]
                    properties:
                      id: {$ref: "#/components/schemas/Id"}
                      action: {enum: [add, remove]}
                      as_of: {type: string, format: date-time}
      responses:
        "200":
          description: The acknowledged version.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [segment, version, version_tag, cardinality, superseded_count]
                properties:
                  segment: {type: string}
                  version: {$ref: "#/components/schemas/Version"}
                  version_tag: {$ref: "#/components/schemas/VersionTag"}
                  cardinality: {$ref: "#/components/schemas/LoadCount"}
                  superseded_count: {$ref: "#/components/schemas/LoadCount"}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments/{name}/rollback:
    post:
      tags: [writer]
      operationId: rollBackSegment
      summary: Publish a copy of a retained version
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/base"}
        - {$ref: "#/components/parameters/start_version"}
        - {$ref: "#/components/parameters/load_id"}
        - {$ref: "#/components/parameters/override_policy"}
        - {$ref: "#/components/parameters/source"}
        - name: version
          in: query
          required: true
          description: The version to copy.
          schema: {$ref: "#/components/schemas/Version"}
      responses:
        "200": {$ref: "#/components/responses/Published"}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments/{name}/loads/{load_id}:
    delete:
      tags: [writer]
      operationId: cancelLoad
      summary: Return a load's version, or else ensure that it never publishes one
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - name: load_id
          in: path
          required: true
          description: The load's id, percent-encoded. An unescaped `+` is refused as ambiguous.
          schema: {type: string, minLength: 1, maxLength: 256}
      responses:
        "200":
          description: The load's outcome. Unless it is cancelled, the fields of its publish follow.
          content:
            application/json:
              schema:
                type: object
                required: [segment, cancelled]
                properties:
                  segment: {type: string}
                  cancelled: {type: boolean}
                  version: {$ref: "#/components/schemas/Version"}
                  version_tag: {$ref: "#/components/schemas/VersionTag"}
                  cardinality: {$ref: "#/components/schemas/LoadCount"}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments/{name}/version:
    get:
      tags: [writer]
      operationId: getVersion
      summary: Read a segment's version from the store, for start_version
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - name: age_ms
          in: query
          description: Selects the latest version whose loads were provably sent this long before the request arrived.
          schema: {type: integer, format: int64, minimum: 0, default: 0}
        - name: min_version
          in: query
          description: A version that the caller had seen by that time, and that needs no proof.
          schema: {type: integer, format: int64, minimum: 0, default: 0}
        - name: max_version
          in: query
          description: The latest version to select.
          schema: {type: integer, format: int64, minimum: 0}
        - name: load_id
          in: query
          description: Records the result as this load id's start version, or returns the earlier one that it has.
          schema: {type: string, minLength: 1, maxLength: 256}
        - name: mode
          in: query
          description: With add, wall clocks replace a missing proof, and nothing is recorded. With remove, a new load_id gets 428 if the segment has had an addition.
          schema: {enum: [replace, add, remove], default: replace}
        - name: last_seen
          in: query
          description: The segment's name with minimums, and no other parameter. Returns the current version if its history has them all.
          schema: {type: string}
      responses:
        "200":
          description: The version, which may be a tombstone, or 0 for a segment that has none.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [segment, version]
                properties:
                  segment: {type: string}
                  version: {type: integer, format: int64, minimum: 0}
                  age_ms:
                    type: integer
                    format: int64
                    minimum: 0
                    description: The version's loads were sent at least this long before the response. A request without parameters gets the current version and no age.
                  versions: {$ref: "#/components/schemas/Versions"}
                  version_tags: {$ref: "#/components/schemas/VersionTags"}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments/{name}/history:
    get:
      tags: [writer]
      operationId: listHistory
      summary: Read a page of a segment's versions
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - name: limit
          in: query
          description: The page size.
          schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
        - name: cursor
          in: query
          description: The previous page's next_cursor.
          schema: {type: string}
        - name: id
          in: query
          description: Lists only the loads that named this id, and the versions that are no updates.
          schema: {$ref: "#/components/schemas/Id"}
      responses:
        "200": {$ref: "#/components/responses/History"}
        default: {$ref: "#/components/responses/Error"}
  /v1/segments/{name}/policy:
    get:
      tags: [writer]
      operationId: getPolicy
      summary: Read a segment's policy
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
      responses:
        "200": {$ref: "#/components/responses/Policy"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      tags: [writer]
      operationId: updatePolicy
      summary: Change the given parts of a segment's policy
      servers:
        - url: http://127.0.0.1:7399
      security:
        - publishToken: []
      parameters:
        - {$ref: "#/components/parameters/name"}
        - name: revision
          in: query
          required: true
          description: The policy revision to replace. Another one gets conflict.
          schema: {type: integer, format: int64, minimum: 0}
        - name: max_removed_share
          in: query
          description: The largest share of ids that one version may remove.
          schema: {type: number, minimum: 0, maximum: 1}
        - name: retention_seconds
          in: query
          description: How long replaced versions are kept at least. 0 restores the default.
          schema: {type: integer, minimum: 0, maximum: 315360000}
        - name: event_time
          in: query
          description: Whether loads are ordered by their as_of, which each of them then needs.
          schema: {type: boolean}
        - name: update_retention_seconds
          in: query
          description: How long the ids of updates are kept. 0 keeps them for ever.
          schema: {type: integer, minimum: 0, maximum: 315360000}
        - name: expire_after_seconds
          in: query
          description: How long after its last version the segment is deleted. 0 means never.
          schema: {type: integer, minimum: 0, maximum: 315360000}
      responses:
        "200": {$ref: "#/components/responses/Policy"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      tags: [reader, writer]
      operationId: getLiveness
      summary: Report that the process is alive
      security: []
      responses:
        "200":
          description: Alive.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [status]
                properties:
                  status: {const: alive}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      tags: [reader, writer]
      operationId: getReadiness
      summary: Report whether the reader should receive traffic
      security: []
      parameters:
        - name: fail_open
          in: query
          description: With 1, a reader that has lost the store answers 200 unless a peer serves. A writer ignores it.
          schema: {type: integer, enum: [0, 1], default: 0}
      responses:
        "200":
          description: Ready. A joining, stale or draining reader answers 503.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [status]
                properties:
                  status: {enum: [ready, stale]}
                  warning: {type: string, description: Present while the store holds no segments.}
        default: {$ref: "#/components/responses/Error"}
  /v1/top:
    get:
      tags: [reader]
      operationId: getTop
      summary: List the segments with the most load in the last 30-60 s, over the whole fleet
      parameters:
        - name: by
          in: query
          description: The sort key.
          schema: {enum: [misses, checks, bytes], default: misses}
        - name: limit
          in: query
          description: The number of segments.
          schema: {type: integer, minimum: 1, maximum: 256, default: 20}
      responses:
        "200":
          description: The load of all segments and of the first few, estimated from samples.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/SegmentLoad"
                unevaluatedProperties: false
                required:
                  [readers, unreachable_readers, misses_per_second_at_half_memory, misses_per_second_at_double_memory, segments]
                properties:
                  readers: {type: integer, description: The readers that replied.}
                  unreachable_readers: {type: integer}
                  misses_per_second_at_half_memory: {type: number}
                  misses_per_second_at_double_memory: {type: number}
                  segments:
                    type: array
                    items: {$ref: "#/components/schemas/SegmentLoad", required: [segment], properties: {segment: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      tags: [reader, writer]
      operationId: getMetrics
      summary: Report metrics
      responses:
        "200":
          description: Prometheus text.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    publishToken: {type: http, scheme: bearer}
  parameters:
    q:
      name: q
      in: query
      required: true
      description: An expression, such as `vip AND BUCKET(spring, 0, 4999) EXCLUDING opted-out`.
      schema: {type: string, maxLength: 65535}
    id:
      name: id
      in: query
      required: true
      description: The id to check.
      schema: {$ref: "#/components/schemas/Id"}
    from:
      name: from
      in: query
      description: The lowest id, inclusive.
      schema: {$ref: "#/components/schemas/Id"}
    to:
      name: to
      in: query
      description: The highest id, inclusive.
      schema: {$ref: "#/components/schemas/Id"}
    name:
      name: name
      in: path
      required: true
      description: A segment name.
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$"}
    base:
      name: base
      in: query
      description: The version to replace, or 0 for a new segment. With load_id or start_version, 0 fits a deleted one too. It waives the guard of allow_removals.
      schema: {type: integer, format: int64, minimum: 0}
    start_version:
      name: start_version
      in: query
      description: The version before the caller read its input. Retries must repeat it. Without it or base, only an addition with load_id and the creation of a segment are accepted.
      schema: {type: integer, format: int64, minimum: 0}
    allow_removals:
      name: allow_removals
      in: query
      description: Let a replacement drop ids although the segment has had an addition since the last load with this option.
      schema: {type: boolean, default: false}
    as_of:
      name: as_of
      in: query
      description: The event time, which a segment with that policy needs. It takes the place of start_version. For an export, it is the time up to which the export has every event.
      schema: {type: string, format: date-time}
    load_id:
      name: load_id
      in: query
      description: Repeating a load id that won returns its original version, unless a rollback has undone that. Any other repeat, except an addition's, keeps the first start version or base. Each token name has its own load ids. The default is a digest of the request.
      schema: {type: string, minLength: 1, maxLength: 256}
    expect_rows:
      name: expect_rows
      in: query
      description: The exact number of ids in the body, including duplicates.
      schema: {type: integer, format: int64, minimum: 0}
    allow_empty:
      name: allow_empty
      in: query
      description: Accept a body or a result without ids.
      schema: {type: boolean, default: false}
    override_policy:
      name: override_policy
      in: query
      description: Skip the segment's limit on removed ids. The history records it.
      schema: {type: boolean, default: false}
    dry_run:
      name: dry_run
      in: query
      description: Apply the guards and return a Preview without writing.
      schema: {type: boolean, default: false}
    source:
      name: source
      in: query
      description: Where the ids came from, for the history.
      schema: {type: string, default: http}
  responses:
    Published:
      description: The acknowledged version, or the preview of a dry run.
      content:
        application/json:
          schema:
            oneOf:
              - {$ref: "#/components/schemas/Published"}
              - {$ref: "#/components/schemas/Preview"}
    Policy:
      description: The segment's policy.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Policy"}
    History:
      description: Versions, newest first.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [history, next_cursor]
            properties:
              first_version:
                $ref: "#/components/schemas/Version"
                description: With id, the version from which the ids of updates are kept.
              version:
                $ref: "#/components/schemas/Version"
                description: With id, the segment's version when the page was read.
              version_tag: {$ref: "#/components/schemas/VersionTag"}
              history:
                type: array
                items:
                  oneOf:
                    - {$ref: "#/components/schemas/HistoryEntry"}
                    - {$ref: "#/components/schemas/IdHistoryEntry"}
              next_cursor: {type: [string, "null"]}
    Error:
      description: A refusal or failure. docs/http-api.md maps codes to statuses.
      headers:
        Retry-After:
          description: Seconds to wait. Only retryable errors have it.
          schema: {type: integer}
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [code, message]
            properties:
              code: {$ref: "#/components/schemas/ErrorCode"}
              message: {type: string}
              base: {type: integer, minimum: 0, description: The version that an unknown outcome may have replaced.}
              load_id: {type: string, description: For the retry of an unknown outcome.}
              retry_after_ms: {type: integer, minimum: 1}
              versions: {$ref: "#/components/schemas/Versions"}
              version_tags: {$ref: "#/components/schemas/VersionTags"}
  schemas:
    Id: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
    Count: {type: integer, format: int64, minimum: 0, maximum: 4294967296}
    Version: {type: integer, format: int64, minimum: 1}
    Versions:
      type: object
      additionalProperties: {$ref: "#/components/schemas/Version"}
    VersionTag:
      type: string
      pattern: "^[0-9a-f]{16}$"
      description: Names the version's object. Pass it as name@>=N~TAG or name@N~TAG.
    VersionTags:
      type: object
      additionalProperties: {$ref: "#/components/schemas/VersionTag"}
    LoadCount:
      type: integer
      format: int64
      minimum: -1
      description: It is -1 for a token that has neither `read` nor `write` on the segment.
    Published:
      type: object
      additionalProperties: false
      required: [segment, version, version_tag, cardinality]
      properties:
        segment: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        version_tag: {$ref: "#/components/schemas/VersionTag"}
        cardinality: {$ref: "#/components/schemas/LoadCount"}
    Frozen:
      type: object
      additionalProperties: false
      required: [segment, version, version_tag, cardinality, versions]
      properties:
        segment: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        version_tag: {$ref: "#/components/schemas/VersionTag"}
        cardinality: {$ref: "#/components/schemas/LoadCount"}
        versions: {$ref: "#/components/schemas/Versions"}
    Preview:
      type: object
      additionalProperties: false
      required: [segment, base, rows, cardinality, added, removed, added_sample, removed_sample]
      properties:
        segment: {type: string}
        base: {type: integer, format: int64, minimum: 0}
        rows: {type: integer, format: int64, minimum: 0}
        cardinality: {$ref: "#/components/schemas/Count"}
        added: {$ref: "#/components/schemas/Count"}
        removed: {$ref: "#/components/schemas/Count"}
        added_sample: {type: array, maxItems: 20, items: {$ref: "#/components/schemas/Id"}}
        removed_sample: {type: array, maxItems: 20, items: {$ref: "#/components/schemas/Id"}}
    SegmentLoad:
      type: object
      required: [checks_per_second, misses_per_second, remote_misses_per_second, cached_bytes]
      properties:
        checks_per_second: {type: number, description: An id counts once for each operand.}
        misses_per_second: {type: number, description: Those that memory did not answer.}
        remote_misses_per_second: {type: number, description: Those that waited for a peer or the store.}
        cached_bytes: {type: integer}
    Explanation:
      type: object
      additionalProperties: false
      required: [member, operands, versions, version_tags]
      properties:
        member: {type: boolean}
        operands: {type: object, additionalProperties: {type: boolean}}
        versions: {$ref: "#/components/schemas/Versions"}
        version_tags: {$ref: "#/components/schemas/VersionTags"}
    HistoryEntry:
      type: object
      additionalProperties: false
      required: [version, state, cardinality, published_at, load_id, source, notes, combined_load_ids, token_names]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        version_tag: {$ref: "#/components/schemas/VersionTag"}
        state: {enum: [current, retained, expired, deleted, lost]}
        cardinality: {$ref: "#/components/schemas/Count"}
        published_at: {type: string, format: date-time}
        load_id: {type: string}
        source: {type: string}
        notes: {type: object, additionalProperties: {type: string}}
        combined_load_ids: {type: array, items: {type: string}}
        token_names: {type: array, items: {type: string}}
    IdHistoryEntry:
      type: object
      additionalProperties: false
      required: [version, published_at, action, as_of, superseded, load_id, source, token_name]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        published_at: {type: string, format: date-time}
        action: {enum: [add, remove, replace, rollback, delete, unknown]}
        as_of: {type: [string, "null"], format: date-time}
        superseded: {type: boolean}
        load_id: {type: string}
        source: {type: string}
        token_name: {type: [string, "null"]}
    Policy:
      type: object
      additionalProperties: false
      required: [segment, max_removed_share, retention_seconds, revision, event_time, update_retention_seconds, expire_after_seconds]
      properties:
        segment: {type: string}
        max_removed_share: {type: number}
        retention_seconds: {type: integer}
        revision: {type: integer, format: int64, minimum: 0}
        event_time: {type: boolean}
        update_retention_seconds: {type: integer}
        expire_after_seconds: {type: integer}
    Part:
      type: object
      additionalProperties: false
      required: [from, to, count]
      properties:
        from: {$ref: "#/components/schemas/Id"}
        to: {$ref: "#/components/schemas/Id"}
        count: {$ref: "#/components/schemas/Count"}
    Segment:
      type: object
      additionalProperties: false
      required: [segment, version, version_tag, cardinality, size_bytes]
      properties:
        segment: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        version_tag: {$ref: "#/components/schemas/VersionTag"}
        cardinality: {$ref: "#/components/schemas/Count"}
        size_bytes: {type: integer}
    ErrorCode:
      enum:
        - invalid_argument
        - unauthenticated
        - permission_denied
        - segment_not_found
        - version_not_found
        - conflict
        - version_expired
        - guard_refused
        - precondition_required
        - overloaded
        - corrupt_data
        - internal
        - store_unavailable
        - outcome_unknown
