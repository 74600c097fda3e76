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
          files: ["!$test", "**/internal/hlc/*.go", "**/internal/health/*.go", "**/internal/exitnotice/*.go", "**/internal/keyspace/*.go", "**/internal/task/*.go", "**/internal/certs/*.go", "**/internal/pacing/*.go",
            "**/internal/clusterversion/*.go", "**/internal/connlimit/*.go", "**/internal/valuefile/*.go", "**/internal/durable/*.go", "**/internal/jsonlines/*.go"]
          deny: &module
            - pkg: github.com/driftproof/driftproof
              desc: imports point downward only; see the layers in docs/architecture.md
          allow:
            - github.com/driftproof/driftproof/internal/durable
        wire:
          list-mode: lax
          files: ["!$test", "**/internal/wire/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/task
        io:
          list-mode: lax
          files: ["!$test", "**/internal/mvcc/*.go", "**/internal/raftlog/*.go", "**/internal/framing/*.go", "**/internal/router/*.go",
            "**/internal/clustertime/*.go", "**/internal/bootmemory/*.go",
            "**/internal/membudget/*.go", "**/internal/history/*.go", "**/internal/dashboard/*.go", "**/internal/node/datadir/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/durable
            - github.com/driftproof/driftproof/internal/health
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/valuefile
            - github.com/driftproof/driftproof/internal/wire
        network:
          list-mode: lax
          files: ["!$test", "**/internal/faults/*.go", "**/internal/transport/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/framing
            - github.com/driftproof/driftproof/internal/membudget
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/health
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
        replica:
          list-mode: lax
          files: ["!$test", "**/internal/shard/*.go", "**/internal/lease/*.go", "**/internal/consensus/*.go", "**/internal/store/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/bootmemory
            - github.com/driftproof/driftproof/internal/clustertime
            - github.com/driftproof/driftproof/internal/consensus
            - github.com/driftproof/driftproof/internal/health
            - github.com/driftproof/driftproof/internal/lease
            - github.com/driftproof/driftproof/internal/mvcc
            - github.com/driftproof/driftproof/internal/raftlog
            - github.com/driftproof/driftproof/internal/shard
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/valuefile
            - github.com/driftproof/driftproof/internal/wire
        coordination:
          list-mode: lax
          files: ["!$test", "**/internal/catalog/*.go", "**/internal/controller/*.go", "**/internal/rebuild/*.go", "**/internal/kv/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/catalog
            - github.com/driftproof/driftproof/internal/lease
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/router
            - github.com/driftproof/driftproof/internal/store
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
        checker:
          list-mode: lax
          files: ["!$test", "**/internal/checker/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/history
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/wire
        client:
          list-mode: lax
          files: ["!$test", "**/internal/batchconn/*.go", "**/internal/auth/*.go", "**/internal/apijson/*.go", "**/client/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/auth
            - github.com/driftproof/driftproof/internal/batchconn
            - github.com/driftproof/driftproof/internal/membudget
            - github.com/driftproof/driftproof/internal/certs
            - github.com/driftproof/driftproof/internal/framing
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/kv
            - github.com/driftproof/driftproof/internal/router
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
        server:
          list-mode: lax
          files: ["!$test", "**/internal/server/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/api/
            - github.com/driftproof/driftproof/internal/apijson
            - github.com/driftproof/driftproof/internal/auth
            - github.com/driftproof/driftproof/internal/certs
            - github.com/driftproof/driftproof/internal/connlimit
            - github.com/driftproof/driftproof/internal/membudget
            - github.com/driftproof/driftproof/internal/dashboard
            - github.com/driftproof/driftproof/internal/faults
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/kv
            - github.com/driftproof/driftproof/internal/router
            - github.com/driftproof/driftproof/internal/wire
        core:
          list-mode: lax
          files: ["!$test", "**/internal/membership/*.go", "**/internal/node/core/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/controller
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/bootmemory
            - github.com/driftproof/driftproof/internal/clustertime
            - github.com/driftproof/driftproof/internal/consensus
            - github.com/driftproof/driftproof/internal/health
            - github.com/driftproof/driftproof/internal/lease
            - github.com/driftproof/driftproof/internal/membership
            - github.com/driftproof/driftproof/internal/mvcc
            - github.com/driftproof/driftproof/internal/node/datadir
            - github.com/driftproof/driftproof/internal/raftlog
            - github.com/driftproof/driftproof/internal/rebuild
            - github.com/driftproof/driftproof/internal/router
            - github.com/driftproof/driftproof/internal/store
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
        tools:
          list-mode: lax
          files: ["!$test", "**/internal/bulk/*.go", "**/internal/backup/*.go", "**/internal/workload/*.go", "**/internal/localcluster/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/client
            - github.com/driftproof/driftproof/internal/auth
            - github.com/driftproof/driftproof/internal/batchconn
            - github.com/driftproof/driftproof/internal/bootmemory
            - github.com/driftproof/driftproof/internal/bulk
            - github.com/driftproof/driftproof/internal/node/datadir
            - github.com/driftproof/driftproof/internal/certs
            - github.com/driftproof/driftproof/internal/faults
            - github.com/driftproof/driftproof/internal/history
            - github.com/driftproof/driftproof/internal/jsonlines
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/router
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
        cluster-tests:
          list-mode: lax
          files: ["!$test", "**/internal/chaos/*.go", "**/internal/demo/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/client
            - github.com/driftproof/driftproof/internal/checker
            - github.com/driftproof/driftproof/internal/faults
            - github.com/driftproof/driftproof/internal/history
            - github.com/driftproof/driftproof/internal/clusterversion
            - github.com/driftproof/driftproof/internal/hlc
            - github.com/driftproof/driftproof/internal/keyspace
            - github.com/driftproof/driftproof/internal/localcluster
            - github.com/driftproof/driftproof/internal/router
            - github.com/driftproof/driftproof/internal/task
            - github.com/driftproof/driftproof/internal/wire
            - github.com/driftproof/driftproof/internal/workload
        below-tools:
          files: ["!$test", "**/internal/node/*.go", "**/internal/sim/*.go"]
          deny:
            - { pkg: github.com/driftproof/driftproof/client, desc: &above imports point downward only }
            - { pkg: github.com/driftproof/driftproof/internal/backup, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/bulk, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/chaos, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/demo, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/localcluster, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/sim, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/workload, desc: *above }
        no-server-code:
          files: ["!$test", "**/client/*.go", "**/internal/kv/*.go", "**/internal/router/*.go", "**/internal/batchconn/*.go", "**/internal/framing/*.go", "**/internal/checker/*.go",
            "**/internal/auth/*.go", "**/internal/apijson/*.go", "**/internal/bulk/*.go", "**/internal/backup/*.go", "**/internal/history/*.go", "**/internal/workload/*.go"]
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
        path-except: ^internal/(bootmemory|catalog|clustertime|consensus|health|controller|kv|lease|membership|mvcc|node/core|node/datadir|raftlog|router|shard|store)/
      - linters: [forbidigo, unparam]
        path: _test\.go$

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
