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
          files: ["!$test", "**/internal/base/hlc/*.go", "**/internal/cluster/health/*.go", "**/internal/cluster/exitnotice/*.go", "**/internal/base/keyspace/*.go", "**/internal/base/task/*.go", "**/internal/security/certs/*.go", "**/internal/base/pacing/*.go", "**/internal/base/ratelimit/*.go",
            "**/internal/base/clusterversion/*.go", "**/internal/rpc/connlimit/*.go", "**/internal/storage/valuefile/*.go", "**/internal/storage/diskspace/*.go", "**/internal/base/durable/*.go", "**/internal/tools/jsonlines/*.go"]
          deny: &module
            - pkg: github.com/driftproof/driftproof
              desc: imports point downward only; see the layers in docs/architecture.md
          allow:
            - github.com/driftproof/driftproof/internal/base/durable
            - github.com/driftproof/driftproof/internal/base/ratelimit
        wire:
          list-mode: lax
          files: ["!$test", "**/internal/wire/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/base/task
        io:
          list-mode: lax
          files: ["!$test", "**/internal/storage/mvcc/*.go", "**/internal/storage/raftlog/*.go", "**/internal/rpc/framing/*.go", "**/internal/rpc/batchwire/*.go", "**/internal/kvclient/router/*.go",
            "**/internal/replica/clustertime/*.go", "**/internal/storage/bootmemory/*.go",
            "**/internal/admission/*.go", "**/internal/testing/history/*.go", "**/internal/server/dashboard/*.go", "**/internal/storage/datadir/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/durable
            - github.com/driftproof/driftproof/internal/cluster/health
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/base/task
            - github.com/driftproof/driftproof/internal/rpc/batchwire
            - github.com/driftproof/driftproof/internal/storage/valuefile
            - github.com/driftproof/driftproof/internal/storage/diskspace
            - github.com/driftproof/driftproof/internal/wire
        network:
          list-mode: lax
          files: ["!$test", "**/internal/testing/faults/*.go", "**/internal/rpc/transport/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/rpc/framing
            - github.com/driftproof/driftproof/internal/admission
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/cluster/health
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/base/task
            - github.com/driftproof/driftproof/internal/wire
        archive:
          list-mode: lax
          files: ["!$test", "**/internal/backup/objectstore/**/*.go", "**/internal/backup/objectstore/*.go", "**/internal/backup/archive/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/backup/objectstore
            - github.com/driftproof/driftproof/internal/base/
            - github.com/driftproof/driftproof/internal/wire
        replica:
          list-mode: lax
          files: ["!$test", "**/internal/replica/shard/*.go", "**/internal/replica/lease/*.go", "**/internal/replica/consensus/*.go", "**/internal/replica/store/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/diagnosis
            - github.com/driftproof/driftproof/internal/admission
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/storage/bootmemory
            - github.com/driftproof/driftproof/internal/replica/clustertime
            - github.com/driftproof/driftproof/internal/replica/consensus
            - github.com/driftproof/driftproof/internal/cluster/health
            - github.com/driftproof/driftproof/internal/replica/lease
            - github.com/driftproof/driftproof/internal/storage/mvcc
            - github.com/driftproof/driftproof/internal/storage/raftlog
            - github.com/driftproof/driftproof/internal/replica/shard
            - github.com/driftproof/driftproof/internal/base/task
            - github.com/driftproof/driftproof/internal/storage/valuefile
            - github.com/driftproof/driftproof/internal/storage/diskspace
            - github.com/driftproof/driftproof/internal/wire
        coordination:
          list-mode: lax
          files: ["!$test", "**/internal/cluster/catalog/*.go", "**/internal/cluster/controller/*.go", "**/internal/cluster/agent/*.go", "**/internal/cluster/placement/*.go",
            "**/internal/cluster/reporting/*.go", "**/internal/cluster/status/*.go", "**/internal/cluster/rebuild/*.go", "**/internal/replica/transaction/*.go", "**/internal/kvclient/*.go",
            "**/internal/backup/coordinator/*.go", "**/internal/backup/uploader/*.go", "**/internal/backup/restore/*.go", "**/internal/kvclient/loading/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/storage/diskspace
            - github.com/driftproof/driftproof/internal/kvclient
            - github.com/driftproof/driftproof/internal/backup/
            - github.com/driftproof/driftproof/internal/admission
            - github.com/driftproof/driftproof/internal/cluster/agent
            - github.com/driftproof/driftproof/internal/cluster/catalog
            - github.com/driftproof/driftproof/internal/cluster/placement
            - github.com/driftproof/driftproof/internal/cluster/reporting
            - github.com/driftproof/driftproof/internal/cluster/status
            - github.com/driftproof/driftproof/internal/replica/lease
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/base/ratelimit
            - github.com/driftproof/driftproof/internal/kvclient/router
            - github.com/driftproof/driftproof/internal/replica/store
            - github.com/driftproof/driftproof/internal/base/task
            - github.com/driftproof/driftproof/internal/wire
        checker:
          list-mode: lax
          files: ["!$test", "**/internal/testing/checker/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/testing/history
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/wire
        client:
          list-mode: lax
          files: ["!$test", "**/internal/rpc/batchconn/*.go", "**/internal/rpc/batchserver/*.go", "**/internal/security/auth/*.go", "**/internal/security/clientauth/*.go", "**/internal/server/apijson/*.go", "**/client/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/security/auth
            - github.com/driftproof/driftproof/internal/security/clientauth
            - github.com/driftproof/driftproof/internal/rpc/batchconn
            - github.com/driftproof/driftproof/internal/rpc/batchwire
            - github.com/driftproof/driftproof/internal/admission
            - github.com/driftproof/driftproof/internal/security/certs
            - github.com/driftproof/driftproof/internal/rpc/framing
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/kvclient
            - github.com/driftproof/driftproof/internal/kvclient/router
            - github.com/driftproof/driftproof/internal/base/task
            - github.com/driftproof/driftproof/internal/wire
        diagnosis:
          list-mode: lax
          files: ["!$test", "**/internal/diagnosis/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/base/
            - github.com/driftproof/driftproof/internal/security/clientauth
            - github.com/driftproof/driftproof/internal/wire
        server:
          list-mode: lax
          files: ["!$test", "**/internal/server/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/diagnosis
            - github.com/driftproof/driftproof/api/
            - github.com/driftproof/driftproof/internal/server/apijson
            - github.com/driftproof/driftproof/internal/security/auth
            - github.com/driftproof/driftproof/internal/security/clientauth
            - github.com/driftproof/driftproof/internal/security/certs
            - github.com/driftproof/driftproof/internal/rpc/connlimit
            - github.com/driftproof/driftproof/internal/admission
            - github.com/driftproof/driftproof/internal/server/dashboard
            - github.com/driftproof/driftproof/internal/testing/faults
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/kvclient
            - github.com/driftproof/driftproof/internal/kvclient/router
            - github.com/driftproof/driftproof/internal/wire
        core:
          list-mode: lax
          files: ["!$test", "**/internal/cluster/membership/*.go", "**/internal/node/core/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/diagnosis
            - github.com/driftproof/driftproof/internal/cluster/catalog
            - github.com/driftproof/driftproof/internal/replica/transaction
            - github.com/driftproof/driftproof/internal/kvclient
            - github.com/driftproof/driftproof/internal/backup/
            - github.com/driftproof/driftproof/internal/cluster/reporting
            - github.com/driftproof/driftproof/internal/cluster/agent
            - github.com/driftproof/driftproof/internal/cluster/controller
            - github.com/driftproof/driftproof/internal/cluster/placement
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/storage/bootmemory
            - github.com/driftproof/driftproof/internal/replica/clustertime
            - github.com/driftproof/driftproof/internal/replica/consensus
            - github.com/driftproof/driftproof/internal/cluster/health
            - github.com/driftproof/driftproof/internal/replica/lease
            - github.com/driftproof/driftproof/internal/cluster/membership
            - github.com/driftproof/driftproof/internal/storage/mvcc
            - github.com/driftproof/driftproof/internal/storage/datadir
            - github.com/driftproof/driftproof/internal/storage/diskspace
            - github.com/driftproof/driftproof/internal/storage/raftlog
            - github.com/driftproof/driftproof/internal/cluster/rebuild
            - github.com/driftproof/driftproof/internal/kvclient/router
            - github.com/driftproof/driftproof/internal/replica/store
            - github.com/driftproof/driftproof/internal/base/task
            - github.com/driftproof/driftproof/internal/wire
        below-controller:
          files: ["!$test", "**/internal/cluster/membership/*.go"]
          deny:
            - { pkg: github.com/driftproof/driftproof/internal/cluster/controller, desc: membership runs before a controller exists }
        tools:
          list-mode: lax
          files: ["!$test", "**/internal/tools/bulk/*.go", "**/internal/tools/backup/*.go", "**/internal/testing/workload/*.go", "**/internal/tools/localcluster/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/internal/backup/
            - github.com/driftproof/driftproof/client
            - github.com/driftproof/driftproof/internal/security/auth
            - github.com/driftproof/driftproof/internal/security/clientauth
            - github.com/driftproof/driftproof/internal/rpc/batchconn
            - github.com/driftproof/driftproof/internal/rpc/batchwire
            - github.com/driftproof/driftproof/internal/storage/bootmemory
            - github.com/driftproof/driftproof/internal/tools/bulk
            - github.com/driftproof/driftproof/internal/storage/datadir
            - github.com/driftproof/driftproof/internal/storage/diskspace
            - github.com/driftproof/driftproof/internal/security/certs
            - github.com/driftproof/driftproof/internal/testing/faults
            - github.com/driftproof/driftproof/internal/testing/history
            - github.com/driftproof/driftproof/internal/tools/jsonlines
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/kvclient/loading
            - github.com/driftproof/driftproof/internal/kvclient/router
            - github.com/driftproof/driftproof/internal/base/task
            - github.com/driftproof/driftproof/internal/wire
        cluster-tests:
          list-mode: lax
          files: ["!$test", "**/internal/testing/chaos/*.go", "**/internal/testing/demo/*.go"]
          deny: *module
          allow:
            - github.com/driftproof/driftproof/api/
            - github.com/driftproof/driftproof/client
            - github.com/driftproof/driftproof/internal/testing/checker
            - github.com/driftproof/driftproof/internal/testing/faults
            - github.com/driftproof/driftproof/internal/testing/history
            - github.com/driftproof/driftproof/internal/base/clusterversion
            - github.com/driftproof/driftproof/internal/base/hlc
            - github.com/driftproof/driftproof/internal/base/keyspace
            - github.com/driftproof/driftproof/internal/tools/localcluster
            - github.com/driftproof/driftproof/internal/kvclient/router
            - github.com/driftproof/driftproof/internal/base/task
            - github.com/driftproof/driftproof/internal/wire
            - github.com/driftproof/driftproof/internal/testing/workload
            - github.com/driftproof/driftproof/internal/testing/transactions
            - github.com/driftproof/driftproof/internal/kvclient
        below-tools:
          files: ["!$test", "**/internal/node/*.go", "**/internal/testing/sim/*.go"]
          deny:
            - { pkg: github.com/driftproof/driftproof/client, desc: &above imports point downward only }
            - { pkg: github.com/driftproof/driftproof/internal/tools/backup, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/tools/bulk, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/testing/chaos, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/testing/demo, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/tools/localcluster, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/testing/sim, desc: *above }
            - { pkg: github.com/driftproof/driftproof/internal/testing/workload, desc: *above }
        # These are all the packages that a program links with the public client.
        public-client:
          files: ["!$test", "**/client/*.go", "**/internal/kvclient/*.go", "**/internal/kvclient/router/*.go", "**/internal/rpc/batchconn/*.go",
            "**/internal/rpc/batchwire/*.go", "**/internal/rpc/framing/*.go", "**/internal/security/clientauth/*.go", "**/internal/security/certs/*.go", "**/internal/wire/*.go"]
          deny:
            - { pkg: github.com/driftproof/driftproof/internal/admission, desc: &node-only the public client links no code of the node }
            - { pkg: github.com/driftproof/driftproof/internal/rpc/batchserver, desc: *node-only }
            - { pkg: github.com/driftproof/driftproof/internal/rpc/connlimit, desc: *node-only }
            - { pkg: github.com/driftproof/driftproof/internal/security/auth, desc: *node-only }
        no-server-code:
          files: ["!$test", "**/client/*.go", "**/internal/kvclient/*.go", "**/internal/kvclient/router/*.go", "**/internal/rpc/batchconn/*.go", "**/internal/rpc/framing/*.go", "**/internal/testing/checker/*.go",
            "**/internal/security/auth/*.go", "**/internal/security/clientauth/*.go", "**/internal/server/apijson/*.go", "**/internal/tools/bulk/*.go", "**/internal/tools/backup/*.go", "**/internal/testing/history/*.go", "**/internal/testing/workload/*.go"]
          deny:
            - { pkg: github.com/cockroachdb/pebble, desc: &server-only clients and the checker link no server code }
            - { pkg: go.etcd.io/raft, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/cluster/controller, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/testing/faults, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/storage/mvcc, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/storage/raftlog, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/server, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/replica/shard, desc: *server-only }
            - { pkg: github.com/driftproof/driftproof/internal/replica/store, desc: *server-only }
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
        path-except: ^internal/(backup/(coordinator|restore|uploader)|storage/(bootmemory|datadir|diskspace|mvcc|raftlog)|replica|cluster/(agent|catalog|controller|health|membership|placement|reporting|status)|kvclient|node/core)/
      - linters: [forbidigo, unparam]
        path: _test\.go$

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
