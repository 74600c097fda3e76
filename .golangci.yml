version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
  settings:
    nolintlint:
      require-explanation: true
      require-specific: true
    # Imports point downward only. Each rule lists the internal packages that one layer may use;
    # in lax mode the longer prefix wins, so "allow" overrides the denial of the whole module.
    depguard:
      rules:
        foundation:
          list-mode: lax
          files: ["!$test", "**/internal/hlc/*.go", "**/internal/keyspace/*.go", "**/internal/task/*.go"]
          deny: &module
            - pkg: github.com/driftproof/driftproof
              desc: imports point downward only; see the layers in docs/architecture.md
        wire:
          list-mode: lax
          files: ["!$test", "**/internal/wire/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/task
        io:
          list-mode: lax
          files: ["!$test", "**/internal/mvcc/*.go", "**/internal/raftlog/*.go", "**/internal/faults/*.go", "**/internal/transport/*.go", "**/internal/router/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
        replica:
          list-mode: lax
          files: ["!$test", "**/internal/shard/*.go", "**/internal/lease/*.go", "**/internal/store/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/lease
            - github.com/driftproof/driftproof/internal/mvcc
            - github.com/driftproof/driftproof/internal/raftlog
            - github.com/driftproof/driftproof/internal/shard
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
        coordination:
          list-mode: lax
          files: ["!$test", "**/internal/catalog/*.go", "**/internal/controller/*.go", "**/internal/kv/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/catalog
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/router
            - github.com/driftproof/driftproof/internal/store
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
        below-node:
          files: ["!$test", "**/client/*.go", "**/internal/batchconn/*.go", "**/internal/server/*.go", "**/internal/membership/*.go"]
          deny:
            - pkg: github.com/driftproof/driftproof/internal/node
              desc: node wires these packages together
            - pkg: github.com/driftproof/driftproof/internal/localcluster
              desc: imports point downward only
            - pkg: github.com/driftproof/driftproof/internal/workload
              desc: imports point downward only
        no-server-code:
          files: ["!$test", "**/client/*.go", "**/internal/kv/*.go", "**/internal/router/*.go", "**/internal/batchconn/*.go", "**/internal/checker/*.go"]
          deny:
            - { pkg: github.com/cockroachdb/pebble, desc: &server-only clients and the checker link no server code }
            - { pkg: go.etcd.io/raft, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/controller, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/faults, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/mvcc, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/raftlog, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/server, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/shard, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/store, desc: *server-only }
    # Applies only to the deterministic packages: see the exclusions below.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: use task.Runtime or hlc.Clock
        - pattern: ^context\.(WithTimeout|WithDeadline|AfterFunc)(Cause)?$
          msg: use task.Runtime.WithTimeout
        - pattern: ^rand\.[A-Z]
          msg: use task.Runtime.Uint64
        - pattern: ^sync\.(WaitGroup|Cond|NewCond)$
          msg: use task.Group or task.Signal
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(catalog|controller|kv|lease|membership|mvcc|node/core|node/datadir|raftlog|router|shard|store)/
      - linters: [forbidigo, unparam]
        path: _test\.go$

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
