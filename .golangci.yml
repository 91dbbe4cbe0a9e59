version: "2"

run:
  allow-parallel-runners: true

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable: [depguard, errorlint, forbidigo, misspell, nolintlint, revive, unconvert]
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(storage|node|controller|catchup|leadership|replica|raft|storage)/
      - linters: [forbidigo]
        path: _test\.go$
  settings:
    errorlint:
      comparison: false # io.EOF is compared directly
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: the simulator runs this package from a seed; take time from loop.Loop
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
        - name: dot-imports
        - name: error-naming
        - name: error-strings
        - name: exported
          arguments: [disable-stuttering-check, disable-checks-on-methods]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: redefines-builtin-id
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
    depguard:
      # Imports point one way:
      #   cli -> server -> kafka, httpapi -> admin, auth -> node
      #   -> controller, catchup, leadership -> replica -> raft, storage, transport -> batch, wire, loop, ids
      # Each rule names the packages at or below a layer, and denies the layer above.
      rules:
        server:
          files: ["**/internal/{server,kafka,httpapi,admin,auth,node,controller,catchup,leadership,replica,raft,storage,transport,aborted,batch,delta,fairqueue,load,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/cli, desc: is in a higher layer}
        front-ends:
          files: ["**/internal/{kafka,httpapi,admin,auth,node,controller,catchup,leadership,replica,raft,storage,transport,aborted,batch,delta,fairqueue,load,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/server, desc: is in a higher layer}
        services:
          files: ["**/internal/{admin,auth,node,controller,catchup,leadership,replica,raft,storage,transport,aborted,batch,delta,fairqueue,load,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/kafka, desc: is in a higher layer}
            - {pkg: pacelog/internal/httpapi, desc: is in a higher layer}
        node:
          files: ["**/internal/{node,controller,catchup,leadership,replica,raft,storage,transport,aborted,batch,delta,fairqueue,load,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/admin, desc: is in a higher layer}
            - {pkg: pacelog/internal/auth, desc: is in a higher layer}
        # The layers within internal/node, from the lowest. Each rule denies the next layer to all those below it.
        node-context:
          files: ["**/internal/node/{attachment,nodeerr,stats,process}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node/datadir, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/walwriter, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/diskcosts, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/diskspace, desc: is in a higher layer}
        node-disk:
          files: ["**/internal/node/{attachment,nodeerr,stats,process,datadir,walwriter,diskcosts,diskspace}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node/peers, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/rpc, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/rounds, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/batching, desc: is in a higher layer}
        node-network:
          files: ["**/internal/node/{attachment,nodeerr,stats,process,datadir,walwriter,diskcosts,diskspace,peers,rpc,rounds,batching}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node/group, desc: is in a higher layer}
        node-group:
          files: ["**/internal/node/{attachment,nodeerr,stats,process,datadir,walwriter,diskcosts,diskspace,peers,rpc,rounds,batching,group}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node/routing, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/indirect, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/rollback, desc: is in a higher layer}
        node-cluster:
          files: ["**/internal/node/{attachment,nodeerr,stats,process,datadir,walwriter,diskcosts,diskspace,peers,rpc,rounds,batching,group,routing,indirect,rollback}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node/stores, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/flush, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/deferral, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/compactor, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/scrub, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/backfill, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/producers, desc: is in a higher layer}
        node-stores:
          files: ["**/internal/node/{attachment,nodeerr,stats,process,datadir,walwriter,diskcosts,diskspace,peers,rpc,rounds,batching,group,routing,indirect,rollback,stores,flush,deferral,compactor,scrub,backfill,producers}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node/health, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/access, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/admission, desc: is in a higher layer}
        node-checks:
          files: ["**/internal/node/{attachment,nodeerr,stats,process,datadir,walwriter,diskcosts,diskspace,peers,rpc,rounds,batching,group,routing,indirect,rollback,stores,flush,deferral,compactor,scrub,backfill,producers,health,access,admission}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node/appends, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/reads, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/retention, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/grouploads, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/leaders, desc: is in a higher layer}
        node-requests:
          files: ["**/internal/node/{attachment,nodeerr,stats,process,datadir,walwriter,diskcosts,diskspace,peers,rpc,rounds,batching,group,routing,indirect,rollback,stores,flush,deferral,compactor,scrub,backfill,producers,health,access,admission,appends,reads,retention,leaders,grouploads}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node/activity, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/metadata, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/replicas, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/status, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/recovery, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/reuse, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/snapshots, desc: is in a higher layer}
            - {pkg: pacelog/internal/node/transactions, desc: is in a higher layer}
        policies:
          files: ["**/internal/{controller,catchup,leadership,replica,raft,storage,transport,aborted,batch,delta,fairqueue,load,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node, desc: is in a higher layer}
        replica:
          files: ["**/internal/{replica,raft,storage,transport,aborted,batch,delta,fairqueue,load,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/controller, desc: is in a higher layer}
            - {pkg: pacelog/internal/catchup, desc: is in a higher layer}
            - {pkg: pacelog/internal/leadership, desc: is in a higher layer}
        core:
          files: ["**/internal/{raft,storage,transport,aborted,batch,delta,fairqueue,load,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/replica, desc: is in a higher layer}
        foundation:
          files: ["**/internal/{batch,delta,fairqueue,load,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/raft, desc: is in a higher layer}
            - {pkg: pacelog/internal/storage, desc: is in a higher layer}
            - {pkg: pacelog/internal/transport, desc: is in a higher layer}
        pure-consensus:
          files: ["**/internal/raft/**", "!$test"]
          deny:
            - {pkg: os, desc: consensus is a pure state machine}
            - {pkg: net, desc: consensus is a pure state machine}
            - {pkg: sync, desc: consensus is a pure state machine}
            - {pkg: syscall, desc: consensus is a pure state machine}
            - {pkg: crypto/rand, desc: consensus is a pure state machine}
            - {pkg: pacelog/internal/storage, desc: consensus is a pure state machine}
            - {pkg: pacelog/internal/transport, desc: consensus is a pure state machine}
            - {pkg: pacelog/internal/loop, desc: consensus is a pure state machine}
        no-fault-injection:
          files: ["**/cmd/pacelog/**", "**/internal/**", "!**/internal/{storage/vfs/memfs,loop/looptest}/**", "!$test", "!**/internal/node/componenttest/**"]
          deny:
            - {pkg: pacelog/internal/node/componenttest, desc: fault injection stays out of the shipped binary}
            - {pkg: pacelog/internal/storage/vfs/memfs, desc: fault injection stays out of the shipped binary}
            - {pkg: pacelog/internal/loop/looptest, desc: fault injection stays out of the shipped binary}
