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
        path-except: ^internal/(storage|node|controller|catchup|leadership|replica|raft)/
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
          files: ["**/internal/{server,kafka,httpapi,admin,auth,node,controller,catchup,leadership,replica,raft,storage,transport,batch,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/cli, desc: is in a higher layer}
        front-ends:
          files: ["**/internal/{kafka,httpapi,admin,auth,node,controller,catchup,leadership,replica,raft,storage,transport,batch,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/server, desc: is in a higher layer}
        services:
          files: ["**/internal/{admin,auth,node,controller,catchup,leadership,replica,raft,storage,transport,batch,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/kafka, desc: is in a higher layer}
            - {pkg: pacelog/internal/httpapi, desc: is in a higher layer}
        node:
          files: ["**/internal/{node,controller,catchup,leadership,replica,raft,storage,transport,batch,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/admin, desc: is in a higher layer}
            - {pkg: pacelog/internal/auth, desc: is in a higher layer}
        policies:
          files: ["**/internal/{controller,catchup,leadership,replica,raft,storage,transport,batch,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/node, desc: is in a higher layer}
        replica:
          files: ["**/internal/{replica,raft,storage,transport,batch,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/controller, desc: is in a higher layer}
            - {pkg: pacelog/internal/catchup, desc: is in a higher layer}
            - {pkg: pacelog/internal/leadership, desc: is in a higher layer}
        core:
          files: ["**/internal/{raft,storage,transport,batch,wire,loop,ids}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/replica, desc: is in a higher layer}
        foundation:
          files: ["**/internal/{batch,wire,loop,ids}/**", "!$test"]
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
          files: ["**/cmd/pacelog/**", "**/internal/**", "!**/internal/{storage/vfs/memfs,loop/looptest}/**", "!$test"]
          deny:
            - {pkg: pacelog/internal/storage/vfs/memfs, desc: fault injection stays out of the shipped binary}
            - {pkg: pacelog/internal/loop/looptest, desc: fault injection stays out of the shipped binary}
