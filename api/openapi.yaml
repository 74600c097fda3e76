openapi: 3.0.3
info:
  title: Driftproof
  version: "1"
  license: {name: Apache-2.0}
  description: |
    The HTTP API of a node. Any node answers any request. docs/api.md has the limits and the meaning of each error code.

    A correct client also does the following:
    - It sends the highest `Driftproof-Timestamp` that it has received, errors included, as `Driftproof-After`.
    - It gives each write an idempotency key, a `Driftproof-First-Attempt` and a `tenant_id`, and repeats it unchanged after `outcome_unknown` or a broken connection.
    - It changes to another node after `unavailable`.
    - It omits an optional field, and never sends `null`.
servers:
  - {url: "http://127.0.0.1:7401", description: The first node of `driftproof local`}
security:
  - token: []
  - {}

paths:
  /v1/tenants/{name}/keys/{key}:
    parameters:
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/key"
      - $ref: "#/components/parameters/raw_key"
      - $ref: "#/components/parameters/tenant_id"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/after"
    get:
      operationId: getKey
      summary: Read a value
      parameters:
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/allow_follower"
      responses:
        "200":
          description: The value
          headers:
            Driftproof-Timestamp: {$ref: "#/components/headers/timestamp"}
            ETag: {required: true, description: The version, schema: {type: string, pattern: '^"[0-9]+"$'}}
            Driftproof-Expires-At: {schema: {$ref: "#/components/schemas/Timestamp"}}
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putKey
      summary: Write a value
      parameters:
        - {name: ttl, in: query, schema: {$ref: "#/components/schemas/Duration"}}
        - {name: expires_at, in: query, schema: {$ref: "#/components/schemas/InputTimestamp"}}
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/first_attempt"
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/if_none_match"
      requestBody: {content: {application/octet-stream: {schema: {type: string, format: binary}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteKey
      summary: Delete a key, which may be absent
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/first_attempt"
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/if_none_match"
      responses:
        "200": {$ref: "#/components/responses/Write"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/keys:
    get:
      operationId: scanKeys
      summary: Read one page of a key range, or of its changes
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/tenant_id"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/allow_follower"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - {name: reverse, in: query, schema: {type: boolean}}
        - {name: keys_only, in: query, schema: {type: boolean}}
        - {name: with_cursor, in: query, description: The last page returns a cursor, schema: {type: boolean}}
        - {name: cursor, in: query, description: Return the changes since the scan that returned this cursor, schema: {type: string}}
        - {name: unchecked_since, in: query, description: Return the net changes without detecting a rollback, schema: {$ref: "#/components/schemas/InputTimestamp"}}
      responses:
        "200":
          description: A page, which may be empty before the last
          headers: &session_headers
            Driftproof-Timestamp: {$ref: "#/components/headers/timestamp"}
          content: {application/json: {schema: {$ref: "#/components/schemas/ScanPage"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/count:
    get:
      operationId: countKeys
      summary: Count one page of a key range
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/tenant_id"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/allow_follower"
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
      responses:
        "200": {description: The totals of one page, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/CountPage"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/history/{key}:
    get:
      operationId: getHistory
      summary: Read one page of a key's versions, newest first
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/raw_key"
        - $ref: "#/components/parameters/tenant_id"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/allow_follower"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/page_token"
      responses:
        "200": {description: A page, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/HistoryPage"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/multi-get:
    post:
      operationId: multiGet
      summary: Read up to 1,000 keys at one timestamp
      parameters: &read_parameters
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/tenant_id"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/allow_follower"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MultiGetRequest"}}}}
      responses:
        "200": {description: A result for each key, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/MultiGet"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/write-batch:
    post:
      operationId: writeBatch
      summary: Apply up to 1,000 independent writes
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/tenant_id"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/first_attempt"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/WriteBatchRequest"}}}}
      responses:
        "200": {description: A timestamp or an error for each write, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/WriteBatch"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/write-atomic:
    post:
      operationId: writeAtomic
      summary: Write keys of one key group at one timestamp
      parameters: &write_parameters
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/tenant_id"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/first_attempt"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/WriteAtomicRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/transactions:
    post:
      operationId: transact
      summary: Write any keys at one timestamp, if the reads are unchanged
      parameters: *write_parameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TransactionRequest"}}}}
      responses:
        "200": {description: The commit, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/Transaction"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/delete-range:
    post:
      operationId: deleteRange
      summary: Delete one page of a key range. Without at, the first page deletes nothing
      parameters: &tenant_parameters
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/tenant_id"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/after"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DeleteRangeRequest"}}}}
      responses:
        "200": {description: The progress, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/RangeDeletion"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/watch:
    post:
      operationId: watchTenant
      summary: Stream the changes of a key, a range or a tenant
      parameters: *tenant_parameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/WatchRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/Events"}
        default: {$ref: "#/components/responses/Error"}

  /v1/watch:
    post:
      operationId: watchAllTenants
      summary: Stream the changes of all tenants
      description: The request has no key, prefix, start or end.
      parameters: &cluster_parameters
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/after"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/WatchRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/Events"}
        default: {$ref: "#/components/responses/Error"}

  /v1/watch/partitions:
    post:
      operationId: partitionCursor
      summary: Divide a cursor between consumers
      parameters: *cluster_parameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PartitionRequest"}}}}
      responses:
        "200": {description: The partitions, content: {application/json: {schema: {$ref: "#/components/schemas/Cursors"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants:
    parameters: *cluster_parameters
    post:
      operationId: createTenant
      summary: Create a tenant
      parameters: &attempt_parameters
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/first_attempt"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateTenantRequest"}}}}
      responses:
        "201": {$ref: "#/components/responses/Tenant"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTenants
      summary: List the tenants by name
      parameters:
        - $ref: "#/components/parameters/at"
      responses:
        "200": {description: The tenants, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/TenantList"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}:
    parameters: *tenant_parameters
    get:
      operationId: getTenant
      summary: Look up a tenant
      responses:
        "200": {$ref: "#/components/responses/Tenant"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTenant
      summary: Delete a tenant, and free its name
      parameters:
        - {name: id, in: query, required: true, description: The tenant's ID, schema: {$ref: "#/components/schemas/ID"}}
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/first_attempt"
      responses:
        "200": {description: The deletion, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/TenantDeletion"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/snapshots:
    parameters: *tenant_parameters
    post:
      operationId: createTenantSnapshot
      summary: Keep a timestamp of one tenant readable
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateSnapshotRequest"}}}}
      responses:
        "201": {$ref: "#/components/responses/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTenantSnapshots
      summary: List a tenant's snapshots
      responses:
        "200": {$ref: "#/components/responses/SnapshotList"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/snapshots/{id}:
    parameters: *tenant_parameters
    delete:
      operationId: deleteTenantSnapshot
      summary: Release a tenant's snapshot
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}

  /v1/snapshots:
    parameters: *cluster_parameters
    post:
      operationId: createSnapshot
      summary: Keep a timestamp of all tenants readable
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateSnapshotRequest"}}}}
      responses:
        "201": {$ref: "#/components/responses/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listSnapshots
      summary: List all snapshots
      responses:
        "200": {$ref: "#/components/responses/SnapshotList"}
        default: {$ref: "#/components/responses/Error"}

  /v1/snapshots/{id}:
    parameters: *cluster_parameters
    delete:
      operationId: deleteSnapshot
      summary: Release any snapshot
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/usage:
    get:
      operationId: getUsage
      summary: Count a tenant's keys and bytes
      parameters: *read_parameters
      responses:
        "200": {description: The usage, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/usage:
    parameters: *cluster_parameters
    get:
      operationId: listUsage
      summary: Read one page of the usage of all tenants
      parameters:
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/page_token"
      responses:
        "200": {description: A page, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/UsagePage"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/watermark:
    get:
      operationId: getWatermark
      summary: Return a tenant's watermark and safe point
      parameters: *tenant_parameters
      responses:
        "200": {description: The watermark, content: {application/json: {schema: {$ref: "#/components/schemas/Watermark"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tenants/{name}/locate/{key}:
    parameters: *tenant_parameters
    get:
      operationId: locateKey
      summary: Return the shard of a key
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/raw_key"
      responses:
        "200": {description: The shard, content: {application/json: {schema: {$ref: "#/components/schemas/Location"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup:
    parameters: *cluster_parameters
    put:
      operationId: startBackup
      summary: Start the continuous backup
      parameters: *attempt_parameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/StartBackupRequest"}}}}
      responses: &backup_responses
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/BackupStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
    get: {operationId: getBackupStatus, summary: Return the status of the continuous backup, responses: *backup_responses}
    delete: {operationId: stopBackup, summary: Stop the continuous backup, parameters: *attempt_parameters, responses: *backup_responses}

  /v1/restores:
    parameters: *cluster_parameters
    post:
      operationId: startRestore
      summary: Start a restore from a continuous backup
      parameters: *attempt_parameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/StartRestoreRequest"}}}}
      responses:
        "202": {$ref: "#/components/responses/Restore"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listRestores
      summary: List the restores
      responses:
        "200": {description: The restores, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/RestoreList"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/restores/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/after"
    get:
      operationId: getRestore
      summary: Return the progress of a restore
      responses: &restore_responses
        "200": {$ref: "#/components/responses/Restore"}
        default: {$ref: "#/components/responses/Error"}
    delete: {operationId: cancelRestore, summary: Cancel a restore, responses: *restore_responses}

  /v1/tenants/{name}/limits:
    parameters: *tenant_parameters
    get:
      operationId: getLimits
      summary: Return a tenant's limits
      responses: &limits_responses
        "200": {description: The limits, content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setLimits
      summary: Change a tenant's limits
      parameters: *attempt_parameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SetLimitsRequest"}}}}
      responses: *limits_responses

  /v1/tenants/{name}/retention:
    parameters: *tenant_parameters
    get:
      operationId: getRetention
      summary: Return a tenant's own retention
      responses: &retention_responses
        "200": {description: The retention, content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setRetention
      summary: Keep a tenant's old versions for longer than the cluster's retention
      parameters: *attempt_parameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SetRetentionRequest"}}}}
      responses: *retention_responses

  /v1/limits:
    get:
      operationId: listLimits
      summary: List the tenants that have a limit
      parameters: *cluster_parameters
      responses:
        "200": {description: The limits, content: {application/json: {schema: {$ref: "#/components/schemas/LimitList"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens:
    parameters: *cluster_parameters
    post:
      operationId: createToken
      summary: Create a token
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateTokenRequest"}}}}
      responses:
        "201": {description: The token with its secret, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTokens
      summary: Read one page of the tokens
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/page_token"
      responses:
        "200": {description: A page, content: {application/json: {schema: {$ref: "#/components/schemas/TokenPage"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens/{id}:
    parameters: *cluster_parameters
    delete:
      operationId: revokeToken
      summary: Revoke a token
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {description: The nodes that may still accept the token, content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Return the nodes, the shard counts and the health
      parameters: *cluster_parameters
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/top:
    parameters: *cluster_parameters
    get:
      operationId: getTop
      summary: Observe all nodes, and rank tenants, shards or keys
      parameters:
        - {name: by, in: query, schema: {type: string, enum: [tenant, shard, key], default: tenant}}
        - {name: sort, in: query, schema: {type: string, enum: [cost, requests, bytes], default: cost}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}
        - {name: duration, in: query, description: "100ms to 30s, and 2s by default. It extends the timeout", schema: {$ref: "#/components/schemas/Duration"}}
        - {name: tenant_id, in: query, description: Count only this tenant's requests, schema: {$ref: "#/components/schemas/ID"}}
        - $ref: "#/components/parameters/node_id"
      responses:
        "200": {description: The ranking, content: {application/json: {schema: {$ref: "#/components/schemas/Top"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/slow-requests:
    parameters: *cluster_parameters
    get:
      operationId: listSlowRequests
      summary: List the newest slow requests
      parameters:
        - {name: request_id, in: query, description: The Driftproof-Request-Id header of a slow response, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
        - $ref: "#/components/parameters/node_id"
      responses:
        "200": {description: The entries, content: {application/json: {schema: {$ref: "#/components/schemas/SlowRequestList"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/profile:
    parameters: *cluster_parameters
    get:
      operationId: takeProfile
      summary: Return a profile of one node, by default the called one
      parameters:
        - {name: kind, in: query, required: true, schema: {type: string, enum: [cpu, heap, goroutine]}}
        - {name: duration, in: query, description: "Only for cpu: 100ms to 30s, and 10s by default. It extends the timeout", schema: {$ref: "#/components/schemas/Duration"}}
        - $ref: "#/components/parameters/node_id"
      responses:
        "200": {description: The input of go tool pprof, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/logging:
    parameters:
      - $ref: "#/components/parameters/node_id"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/after"
    get:
      operationId: getLogging
      summary: Return each node's log level and threshold of slow requests
      responses: &logging_responses
        "200": {description: The settings, content: {application/json: {schema: {$ref: "#/components/schemas/Logging"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setLogging
      summary: Change them until each node's next start
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SetLoggingRequest"}}}}
      responses: *logging_responses

  /healthz:
    get:
      operationId: probeLiveness
      summary: Succeed while the process runs
      security: []
      responses: &probe_responses
        "200": {description: Success, content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}}
        default: {$ref: "#/components/responses/Error"}

  /readyz:
    get: {operationId: probeReadiness, summary: Succeed while the node can serve, security: [], responses: *probe_responses}

  /metrics:
    get:
      operationId: getMetrics
      summary: Return the node's metrics
      responses:
        "200": {description: The text format of Prometheus, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}

  /endpoints:
    get:
      operationId: getIndexPage
      summary: List the node's routes
      responses: &page_responses
        "200": {description: A web page, content: {text/html: {}}}
        default: {$ref: "#/components/responses/Error"}

  /:
    get: {operationId: getDashboard, summary: Show the dashboard, responses: *page_responses}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A secured node requires it}

  parameters:
    name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/TenantName"}}
    key: {name: key, in: path, required: true, description: Any bytes in percent-encoding. Do not normalize the path, schema: {type: string}}
    id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    tenant_id: {name: tenant_id, in: query, description: Fail rather than reach another tenant of this name, schema: {$ref: "#/components/schemas/ID"}}
    node_id: {name: node_id, in: query, description: Selects one node, schema: {$ref: "#/components/schemas/ID"}}
    timeout: {name: timeout, in: query, description: 5s by default, schema: {$ref: "#/components/schemas/Duration"}}
    at: {name: at, in: query, description: Read at this timestamp, schema: {$ref: "#/components/schemas/InputTimestamp"}}
    consistency: {name: consistency, in: query, schema: {type: string, enum: [quorum, lease]}}
    allow_follower: {name: allow_follower, in: query, description: Needs at or page_token, schema: {type: boolean}}
    limit: {name: limit, in: query, description: The most items of one page, schema: {type: integer, minimum: 1}}
    page_token: {name: page_token, in: query, description: The previous next_page_token. Repeat the other parameters, schema: {type: string}}
    raw_key: {name: raw_key, in: query, description: The key if the path has none, schema: {type: string}}
    prefix: {name: prefix, in: query, description: Any bytes in percent-encoding, schema: {type: string}}
    start: {name: start, in: query, description: The inclusive lower bound, schema: {type: string}}
    end: {name: end, in: query, description: The exclusive upper bound, schema: {type: string}}
    after: {name: Driftproof-After, in: header, description: The session timestamp, schema: {$ref: "#/components/schemas/InputTimestamp"}}
    idempotency_key: {name: Idempotency-Key, in: header, description: A repeat returns the first result, schema: {type: string}}
    first_attempt:
      name: Driftproof-First-Attempt
      in: header
      description: The session timestamp from before the first attempt. A request that is too late fails with stale_attempt. in_place, delete_old_versions and the stop of a backup require it
      schema: {$ref: "#/components/schemas/InputTimestamp"}
    if_match: {name: If-Match, in: header, description: Require the version of this ETag, schema: {type: string}}
    if_none_match: {name: If-None-Match, in: header, description: Require an absent key, schema: {type: string, enum: ["*"]}}

  headers:
    timestamp: {description: Raises the session timestamp, schema: {$ref: "#/components/schemas/Timestamp"}}

  responses:
    Error:
      description: After any code but outcome_unknown, the request was not applied
      headers: *session_headers
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Events:
      description: An endless stream with one Event on each line
      content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Event"}}}
    Empty: {description: Success, content: {application/json: {schema: {type: object}}}}
    Write: {description: The write, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/Write"}}}}
    Tenant: {description: The tenant, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
    Snapshot: {description: The snapshot, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}}
    SnapshotList: {description: The snapshots, content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotList"}}}}
    Restore: {description: The restore, headers: *session_headers, content: {application/json: {schema: {$ref: "#/components/schemas/Restore"}}}}

  schemas:
    Timestamp: {type: string, pattern: "^[0-9]+$", description: "unix_milliseconds << 18 | logical, an unsigned 64-bit decimal"}
    InputTimestamp: {type: string, description: A Timestamp or an RFC 3339 time}
    ID: {type: string, pattern: "^[0-9]+$", description: An unsigned 64-bit decimal}
    Integer: {type: string, pattern: "^-?[0-9]+$", description: A signed 64-bit decimal}
    Count: {type: integer, format: int64, minimum: 0}
    Bytes: {type: string, format: byte}
    Duration: {type: string, description: "A number with a unit, such as 500ms, 2s or 72h"}
    TenantName: {type: string, pattern: "^[A-Za-z0-9._-]{1,128}$"}
    ErrorCode: {type: string, description: "A code of docs/api.md, such as key_not_found. A later release may add codes"}

    Error:
      type: object
      required: [code, message]
      properties:
        code: {$ref: "#/components/schemas/ErrorCode"}
        message: {type: string}
        failed_index: {type: integer, description: The item whose condition failed}
        current_version: {$ref: "#/components/schemas/Timestamp"}
    Write:
      type: object
      required: [timestamp]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
    ScanPage:
      type: object
      required: [timestamp, items, next_page_token]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        items: {type: array, items: {$ref: "#/components/schemas/ScanItem"}}
        next_page_token: {type: string, description: Empty on the last page}
        cursor: {type: string}
    ScanItem:
      type: object
      required: [key, timestamp, encoding]
      properties:
        key: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Bytes"}
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        encoding: {type: string, enum: [base64]}
        deleted: {type: boolean}
        expired: {type: boolean}
        expires_at: {$ref: "#/components/schemas/Timestamp"}
    HistoryPage:
      type: object
      required: [timestamp, items, next_page_token, complete_since]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        items: {type: array, items: {$ref: "#/components/schemas/Version"}}
        next_page_token: {type: string, description: Empty on the last page}
        complete_since: {$ref: "#/components/schemas/Timestamp"}
    Version:
      type: object
      required: [timestamp, value, deleted]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        value: {$ref: "#/components/schemas/Bytes"}
        deleted: {type: boolean}
        expired: {type: boolean}
        expires_at: {$ref: "#/components/schemas/Timestamp"}
    MultiGetRequest:
      type: object
      required: [keys]
      properties:
        keys: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Bytes"}}
    MultiGet:
      type: object
      required: [timestamp, results]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        results: {type: array, items: {$ref: "#/components/schemas/GetResult"}}
    GetResult:
      type: object
      required: [key, found, value, timestamp]
      properties:
        key: {$ref: "#/components/schemas/Bytes"}
        found: {type: boolean}
        value: {$ref: "#/components/schemas/Bytes"}
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        expires_at: {$ref: "#/components/schemas/Timestamp"}
    WriteBatchRequest:
      type: object
      required: [writes]
      properties:
        writes: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/BatchWrite"}}
    BatchWrite:
      type: object
      description: It has either value or delete.
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Bytes"}
        delete: {type: boolean}
        if_match: {$ref: "#/components/schemas/InputTimestamp"}
        if_absent: {type: boolean}
        idempotency_key: {type: string}
        ttl: {$ref: "#/components/schemas/Duration"}
        expires_at: {$ref: "#/components/schemas/InputTimestamp"}
    WriteBatch:
      type: object
      required: [timestamp, results]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        results: {type: array, items: {$ref: "#/components/schemas/WriteResult"}}
    WriteResult:
      type: object
      description: It has either a timestamp, or a code and a message.
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        code: {$ref: "#/components/schemas/ErrorCode"}
        message: {type: string}
    WriteAtomicRequest:
      type: object
      required: [items]
      properties:
        items: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/WriteItem"}}
    WriteItem:
      type: object
      description: It has one of value, delete, check and add. Only a transaction takes add and floor.
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Bytes"}
        delete: {type: boolean}
        check: {type: boolean}
        add: {$ref: "#/components/schemas/Integer"}
        floor: {$ref: "#/components/schemas/Integer"}
        if_match: {$ref: "#/components/schemas/InputTimestamp"}
        if_absent: {type: boolean}
        ttl: {$ref: "#/components/schemas/Duration"}
        expires_at: {$ref: "#/components/schemas/InputTimestamp"}
    TransactionRequest:
      type: object
      properties:
        items: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/WriteItem"}}
        read_timestamp: {$ref: "#/components/schemas/InputTimestamp"}
        read_keys: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Bytes"}}
        read_ranges: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/KeyRange"}}
    KeyRange:
      type: object
      description: An absent bound does not limit the range.
      properties:
        start: {$ref: "#/components/schemas/Bytes"}
        end: {$ref: "#/components/schemas/Bytes"}
    Transaction:
      type: object
      required: [timestamp]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        counters: {type: array, description: One for each add, items: {$ref: "#/components/schemas/Counter"}}
    Counter:
      type: object
      required: [key, value]
      properties:
        key: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Integer"}
    DeleteRangeRequest:
      type: object
      description: It needs prefix, start or end, and none of them may be empty.
      properties:
        prefix: {$ref: "#/components/schemas/Bytes"}
        start: {$ref: "#/components/schemas/Bytes"}
        end: {$ref: "#/components/schemas/Bytes"}
        at: {$ref: "#/components/schemas/InputTimestamp"}
        page_token: {type: string}
    RangeDeletion:
      type: object
      required: [timestamp, deleted_count, next_page_token]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        deleted_count: {$ref: "#/components/schemas/Count"}
        next_page_token: {type: string, description: Empty on the last page}
    WatchRequest:
      type: object
      description: docs/watch.md describes the fields.
      properties:
        key: {$ref: "#/components/schemas/Bytes"}
        prefix: {$ref: "#/components/schemas/Bytes"}
        start: {$ref: "#/components/schemas/Bytes"}
        end: {$ref: "#/components/schemas/Bytes"}
        since: {$ref: "#/components/schemas/InputTimestamp"}
        cursor: {type: string}
        initial_scan: {type: boolean}
        keys_only: {type: boolean}
        max_delay: {$ref: "#/components/schemas/Duration"}
        progress_interval: {$ref: "#/components/schemas/Duration"}
        hold: {$ref: "#/components/schemas/Duration"}
    Event:
      type: object
      required: [type]
      properties:
        type: {type: string, description: "put, delete, resolved, tenant_created, tenant_deleted or error. Ignore any other"}
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        tenant_id: {$ref: "#/components/schemas/ID"}
        tenant: {$ref: "#/components/schemas/TenantName"}
        key: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Bytes"}
        cursor: {type: string}
        expires_at: {$ref: "#/components/schemas/Timestamp"}
        expired: {type: boolean}
        code: {$ref: "#/components/schemas/ErrorCode"}
        message: {type: string}
    PartitionRequest:
      type: object
      required: [cursor, count]
      properties:
        cursor: {type: string}
        count: {type: integer, minimum: 1}
    Cursors:
      type: object
      required: [cursors]
      properties:
        cursors: {type: array, items: {type: string}}
    CreateTenantRequest:
      type: object
      required: [name]
      properties:
        name: {$ref: "#/components/schemas/TenantName"}
        group_delimiter: {type: string}
        group_depth: {type: integer, minimum: 1, maximum: 15}
    Tenant:
      type: object
      required: [name, id, created_at]
      properties:
        name: {$ref: "#/components/schemas/TenantName"}
        id: {$ref: "#/components/schemas/ID"}
        created_at: {$ref: "#/components/schemas/Timestamp"}
        deleting: {type: boolean}
        group_delimiter: {type: string}
        group_depth: {type: integer}
    TenantList:
      type: object
      required: [tenants]
      properties:
        tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
    TenantDeletion:
      type: object
      required: [deleted_at]
      properties:
        deleted_at: {$ref: "#/components/schemas/Timestamp"}
    CreateSnapshotRequest:
      type: object
      required: [ttl]
      properties:
        ttl: {$ref: "#/components/schemas/Duration"}
        at: {$ref: "#/components/schemas/InputTimestamp"}
        exact: {type: boolean}
    Snapshot:
      type: object
      required: [id, timestamp, expires_at]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        expires_at: {$ref: "#/components/schemas/Timestamp"}
        tenant_id: {$ref: "#/components/schemas/ID"}
        exact: {type: boolean}
    SnapshotList:
      type: object
      required: [snapshots]
      properties:
        snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
    Usage:
      type: object
      required: [name, tenant_id, timestamp, key_count, key_bytes, value_bytes, requests_per_second]
      properties:
        name: {$ref: "#/components/schemas/TenantName"}
        tenant_id: {$ref: "#/components/schemas/ID"}
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        key_count: {$ref: "#/components/schemas/Count"}
        key_bytes: {$ref: "#/components/schemas/Count"}
        value_bytes: {$ref: "#/components/schemas/Count"}
        requests_per_second: {type: number, format: double}
    CountPage:
      type: object
      required: [timestamp, key_count, key_bytes, value_bytes, next_page_token]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        key_count: {$ref: "#/components/schemas/Count"}
        key_bytes: {$ref: "#/components/schemas/Count"}
        value_bytes: {$ref: "#/components/schemas/Count"}
        next_page_token: {type: string, description: Empty on the last page}
    UsagePage:
      type: object
      required: [timestamp, tenants, next_page_token]
      properties:
        timestamp: {$ref: "#/components/schemas/Timestamp"}
        tenants: {type: array, items: {$ref: "#/components/schemas/Usage"}}
        next_page_token: {type: string, description: Empty on the last page}
    Watermark:
      type: object
      required: [watermark, safe_point]
      properties:
        watermark: {$ref: "#/components/schemas/Timestamp"}
        safe_point: {$ref: "#/components/schemas/Timestamp"}
    Location:
      type: object
      description: The nodes are named by their gRPC addresses.
      required: [shard_id, leader, replicas]
      properties:
        shard_id: {$ref: "#/components/schemas/ID"}
        leader: {type: string}
        replicas: {type: array, items: {type: string}}
    StartBackupRequest:
      type: object
      required: [url]
      properties:
        url: {type: string}
        flush_interval: {$ref: "#/components/schemas/Duration"}
        keep: {$ref: "#/components/schemas/Duration"}
        max_lag: {$ref: "#/components/schemas/Duration"}
        delete_old_versions: {type: boolean, description: Confirms a shorter keep}
    FailedNode:
      type: object
      description: A node that has not answered, and that the result omits
      required: [id, address, error]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        address: {type: string}
        error: {type: string}
    Top:
      type: object
      required: [rows, total, failed_nodes]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/TopRow"}}
        total: {$ref: "#/components/schemas/TopRow"}
        failed_nodes: &failed_nodes {type: array, items: {$ref: "#/components/schemas/FailedNode"}}
    TopRow:
      type: object
      description: The rates are estimates, a second
      required: [request_rate, failure_rate, byte_rate, cost]
      properties:
        tenant: {type: string}
        tenant_id: {$ref: "#/components/schemas/ID"}
        shard_id: {$ref: "#/components/schemas/ID"}
        key: {$ref: "#/components/schemas/Bytes"}
        operation: {type: string}
        request_rate: {type: number}
        failure_rate: {type: number}
        byte_rate: {type: number}
        cost: {type: number, description: The estimated CPU time in cores}
    SlowRequestList:
      type: object
      required: [slow_requests, failed_nodes]
      properties:
        slow_requests: {type: array, items: {$ref: "#/components/schemas/SlowRequest"}}
        failed_nodes: *failed_nodes
    SlowRequest:
      type: object
      required: [request_id, time, node_id, interface, operation, code, duration_ms, phases]
      properties:
        request_id: {type: string}
        time: {type: string, format: date-time}
        node_id: {$ref: "#/components/schemas/ID"}
        interface: {type: string, description: "http, grpc or shard"}
        operation: {type: string}
        code: {type: string, description: ok or an ErrorCode}
        tenant: {type: string}
        tenant_id: {$ref: "#/components/schemas/ID"}
        shard_id: {$ref: "#/components/schemas/ID"}
        shard_node_id: {$ref: "#/components/schemas/ID"}
        duration_ms: {type: number}
        phases: {type: array, items: {$ref: "#/components/schemas/Phase"}}
    Phase:
      type: object
      required: [name, duration_ms]
      properties:
        name: {type: string}
        duration_ms: {type: number}
    SetLoggingRequest:
      type: object
      properties:
        level: {type: string, enum: [debug, info, warn, error]}
        slow_threshold: {$ref: "#/components/schemas/Duration"}
    Logging:
      type: object
      required: [nodes, failed_nodes]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeLogging"}}
        failed_nodes: *failed_nodes
    NodeLogging:
      type: object
      required: [node_id, level, slow_threshold]
      properties:
        node_id: {$ref: "#/components/schemas/ID"}
        level: {type: string}
        slow_threshold: {$ref: "#/components/schemas/Duration"}
    BackupStatus:
      type: object
      required: [state, earlier_windows]
      properties:
        state: {type: string, description: "stopped, starting, running or lagging"}
        restorable_from: {$ref: "#/components/schemas/Timestamp"}
        restorable_until: {$ref: "#/components/schemas/Timestamp"}
        earlier_windows: {type: array, items: {$ref: "#/components/schemas/BackupWindow"}}
        lag: {$ref: "#/components/schemas/Duration"}
        url: {type: string}
        flush_interval: {$ref: "#/components/schemas/Duration"}
        keep: {$ref: "#/components/schemas/Duration"}
        max_lag: {$ref: "#/components/schemas/Duration"}
        error: {type: string}
    BackupWindow:
      type: object
      properties:
        restorable_from: {$ref: "#/components/schemas/Timestamp"}
        restorable_until: {$ref: "#/components/schemas/Timestamp"}
    StartRestoreRequest:
      type: object
      required: [url]
      properties:
        url: {type: string}
        at: {$ref: "#/components/schemas/InputTimestamp"}
        tenant: {$ref: "#/components/schemas/TenantName"}
        tenant_id: {$ref: "#/components/schemas/ID"}
        new_name: {$ref: "#/components/schemas/TenantName"}
        in_place: {type: boolean}
        clear_expiry: {type: boolean}
        verify_only: {type: boolean}
    Restore:
      type: object
      required: [id, url, at, in_place, clear_expiry, verify_only, state, phase, completed_task_count, task_count, record_count, byte_count, restored_tenant_id, started_at, finished_at]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        url: {type: string}
        at: {$ref: "#/components/schemas/Timestamp"}
        tenant: {$ref: "#/components/schemas/TenantName"}
        new_name: {$ref: "#/components/schemas/TenantName"}
        in_place: {type: boolean}
        clear_expiry: {type: boolean}
        verify_only: {type: boolean}
        state: {type: string, description: "running, succeeded, failed or canceled"}
        phase: {type: string, description: "planning, verifying, writing or publishing"}
        completed_task_count: {$ref: "#/components/schemas/Count"}
        task_count: {$ref: "#/components/schemas/Count"}
        record_count: {$ref: "#/components/schemas/Count"}
        byte_count: {$ref: "#/components/schemas/Count"}
        restored_tenant_id: {$ref: "#/components/schemas/ID"}
        started_at: {$ref: "#/components/schemas/Timestamp"}
        finished_at: {$ref: "#/components/schemas/Timestamp"}
        warning: {type: string}
        failure: {$ref: "#/components/schemas/Error"}
    RestoreList:
      type: object
      required: [restores]
      properties:
        restores: {type: array, items: {$ref: "#/components/schemas/Restore"}}
    SetLimitsRequest:
      type: object
      description: An omitted limit stays, and 0 removes one.
      properties:
        operations_per_second: {type: number, format: double}
        write_bytes_per_second: {$ref: "#/components/schemas/Count"}
        stored_bytes: {$ref: "#/components/schemas/Count"}
    Limits:
      type: object
      description: 0 is unlimited.
      required: [name, id, operations_per_second, write_bytes_per_second, stored_bytes, estimated_stored_bytes]
      properties:
        name: {$ref: "#/components/schemas/TenantName"}
        id: {$ref: "#/components/schemas/ID"}
        operations_per_second: {type: number, format: double}
        write_bytes_per_second: {$ref: "#/components/schemas/Count"}
        stored_bytes: {$ref: "#/components/schemas/Count"}
        estimated_stored_bytes: {$ref: "#/components/schemas/Count"}
    LimitList:
      type: object
      required: [limits]
      properties:
        limits: {type: array, items: {$ref: "#/components/schemas/Limits"}}
    SetRetentionRequest:
      type: object
      required: [retention]
      properties:
        retention: {$ref: "#/components/schemas/Duration"}
        delete_old_versions: {type: boolean, description: "Confirms a shorter retention, which deletes versions permanently"}
    Retention:
      type: object
      description: With a retention of 0s, only the cluster's applies.
      required: [name, id, retention]
      properties:
        name: {$ref: "#/components/schemas/TenantName"}
        id: {$ref: "#/components/schemas/ID"}
        retention: {$ref: "#/components/schemas/Duration"}
    CreateTokenRequest:
      type: object
      required: [role]
      properties:
        role: {type: string, description: A role of docs/security.md}
        tenant: {$ref: "#/components/schemas/TenantName"}
        tenant_id: {$ref: "#/components/schemas/ID"}
        ttl: {$ref: "#/components/schemas/Duration"}
        description: {type: string}
    Token:
      type: object
      required: [id, role, description, created_at]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        role: {type: string}
        tenant: {$ref: "#/components/schemas/TenantName"}
        tenant_id: {$ref: "#/components/schemas/ID"}
        description: {type: string}
        created_at: {$ref: "#/components/schemas/Timestamp"}
        expires_at: {$ref: "#/components/schemas/Timestamp"}
        token: {type: string, description: "The secret, which only its creation returns"}
    TokenPage:
      type: object
      required: [tokens, next_page_token]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        next_page_token: {type: string, description: Empty on the last page}
    Revocation:
      type: object
      required: [unconfirmed_nodes]
      properties:
        unconfirmed_nodes: {type: array, items: {$ref: "#/components/schemas/UnconfirmedNode"}}
    UnconfirmedNode:
      type: object
      required: [id, address]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        address: {type: string}
    Status:
      type: object
      description: GetStatusResponse in driftproof.proto describes the fields.
      required: [cluster_id, cluster_version, required_cluster_version, nodes, shard_count, unavailable_shard_count, under_replicated_shard_count,
        safe_point, recovery_waits, catalog_unavailable, balancing_paused, backup, health, health_summary, warnings]
      properties:
        cluster_id: {type: string}
        cluster_version: {type: integer}
        required_cluster_version: {type: integer}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        shard_count: {$ref: "#/components/schemas/Count"}
        unavailable_shard_count: {$ref: "#/components/schemas/Count"}
        under_replicated_shard_count: {$ref: "#/components/schemas/Count"}
        safe_point: {$ref: "#/components/schemas/Timestamp"}
        recovery_waits: {type: array, items: {$ref: "#/components/schemas/RecoveryWait"}}
        catalog_unavailable: {type: boolean}
        balancing_paused: {type: boolean}
        backup: {$ref: "#/components/schemas/BackupStatus"}
        health: {type: string}
        health_summary: {type: string}
        warnings: {type: array, items: {type: string}}
    Node:
      type: object
      required: [id, address, http_address, zone, live, clock_offset_ms, clock_healthy, replica_count, leader_count, retired, mode, build, disk_available_bytes, disk_total_bytes]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        address: {type: string}
        http_address: {type: string}
        zone: {type: string}
        live: {type: boolean}
        clock_offset_ms: {type: integer, format: int64}
        clock_healthy: {type: boolean}
        replica_count: {$ref: "#/components/schemas/Count"}
        leader_count: {$ref: "#/components/schemas/Count"}
        retired: {type: boolean}
        mode: {type: string, description: "active, drained or decommissioning"}
        build: {$ref: "#/components/schemas/Build"}
        disk_available_bytes: {$ref: "#/components/schemas/Count"}
        disk_total_bytes: {$ref: "#/components/schemas/Count"}
    Build:
      type: object
      required: [name, minimum_cluster_version, maximum_cluster_version]
      properties:
        name: {type: string}
        minimum_cluster_version: {type: integer}
        maximum_cluster_version: {type: integer}
    RecoveryWait:
      type: object
      required: [node_id, address, shard_ids, remedy, command]
      properties:
        node_id: {$ref: "#/components/schemas/ID"}
        address: {type: string}
        shard_ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        remedy: {type: string}
        command: {type: string}
    Probe:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [ok]}
