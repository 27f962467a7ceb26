version: "2"

run:
  build-tags: [connectors, browser]
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - asciicheck
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocritic
    - gocyclo
    - intrange
    - makezero
    - misspell
    - modernize
    - nolintlint
    - predeclared
    - revive
    - testifylint
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    # The direction of imports, outside tests. A longer prefix in allow overrides deny, and $ ends an exact path.
    depguard:
      rules:
        # The API types and the client import no engine or server code.
        public:
          list-mode: lax
          files: ["**/api/*.go", "**/client/*.go", "!$test"]
          allow:
            - github.com/fedsearch/fedsearch/internal/base/filename$
            - github.com/fedsearch/fedsearch/internal/base/sleep$
            - github.com/fedsearch/fedsearch/internal/ledger$
            - github.com/fedsearch/fedsearch/internal/record$
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal
        # General-purpose packages import only each other.
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          allow:
            - github.com/fedsearch/fedsearch/internal/base/
          deny:
            - pkg: github.com/fedsearch/fedsearch/
        # Rows and queries depend on no source and no engine.
        query:
          list-mode: lax
          files: ["**/internal/record/**", "**/internal/query/**", "!$test"]
          allow:
            - github.com/fedsearch/fedsearch/internal/base/
            - github.com/fedsearch/fedsearch/internal/query
            - github.com/fedsearch/fedsearch/internal/record
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal
        # The configuration is parsed without the packages that it configures.
        config:
          list-mode: lax
          files: ["**/internal/config/**", "!$test"]
          allow:
            - github.com/fedsearch/fedsearch/internal/base/
            - github.com/fedsearch/fedsearch/internal/query
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal
        # The merge has no I/O, concurrency or randomness. Of package source it uses only types.
        merge:
          list-mode: lax
          files: ["**/internal/engine/merge/**", "!$test"]
          allow:
            - github.com/fedsearch/fedsearch/internal/base/
            - github.com/fedsearch/fedsearch/internal/engine/iterator$
            - github.com/fedsearch/fedsearch/internal/record$
            - github.com/fedsearch/fedsearch/internal/source$
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal
            - pkg: context
            - pkg: io
            - pkg: math/rand
            - pkg: net
            - pkg: os
            - pkg: sync
        # An iterator plans reads and accepts replies. Its driver performs the I/O.
        iterator:
          list-mode: lax
          files: ["**/internal/engine/iterator/**", "!$test"]
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal/engine/stream
            - pkg: github.com/fedsearch/fedsearch/internal/scheduler
            - pkg: context
            - pkg: io
            - pkg: math/rand
            - pkg: net
            - pkg: os
            - pkg: sync
        # The row order must not depend on a clock.
        merge-clock:
          list-mode: lax
          files: ["**/internal/engine/{merge,iterator}/**", "!**/iterator/key.go", "!$test"]
          deny:
            - pkg: time
        # Connectors and the layers that they use know nothing of their callers.
        source:
          list-mode: lax
          files: ["**/internal/{source,connector,content,scheduler,transport}/**", "!$test"]
          allow: # The connector of a gateway speaks its protocol.
            - github.com/fedsearch/fedsearch/internal/engine/site$
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal/engine
            - pkg: github.com/fedsearch/fedsearch/internal/service
            - pkg: github.com/fedsearch/fedsearch/internal/cli
            - pkg: github.com/fedsearch/fedsearch/internal/sim
        # The layers below the connectors import no connector.
        below-connectors:
          list-mode: lax
          files: ["**/internal/{source,content,scheduler,transport}/**", "!$test"]
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal/connector
        # Text extraction performs no network I/O.
        content:
          list-mode: lax
          files: ["**/internal/content/**", "!$test"]
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal/scheduler
            - pkg: github.com/fedsearch/fedsearch/internal/transport
        # Connectors with a protocol of their own take their settings from package network.
        non-http-source:
          list-mode: lax
          files: ["**/internal/connector/{mysql,postgres}/**", "**/internal/connector/imap/**", "!$test"]
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal/transport/httpsource
            - pkg: github.com/fedsearch/fedsearch/internal/transport/httppool
        # The engine imports no connector, and receives its settings as options.
        engine:
          list-mode: lax
          files: ["**/internal/engine/**", "!$test"]
          allow:
            - github.com/fedsearch/fedsearch/internal/base/
            - github.com/fedsearch/fedsearch/internal/engine
            - github.com/fedsearch/fedsearch/internal/query
            - github.com/fedsearch/fedsearch/internal/record
            - github.com/fedsearch/fedsearch/internal/source$
            - github.com/fedsearch/fedsearch/internal/scheduler$
            - github.com/fedsearch/fedsearch/internal/scheduler/profile$
            - github.com/fedsearch/fedsearch/internal/connector/common/store$
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal
        # A node runs without the command line and the simulator.
        service:
          list-mode: lax
          files: ["**/internal/service/**", "!$test"]
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal/cli
            - pkg: github.com/fedsearch/fedsearch/internal/sim
        # Test support stays out of the binary.
        test-support:
          list-mode: lax
          files: ["$all", "!**/internal/testutil/**", "!$test"]
          deny:
            - pkg: github.com/fedsearch/fedsearch/internal/testutil
            - pkg: github.com/fedsearch/fedsearch/internal/service/auth/authtest
    gocyclo:
      min-complexity: 25
    nolintlint:
      require-explanation: true
      require-specific: true
    testifylint:
      # Tests compare floats exactly where the value must survive unchanged, and JSON as bytes where pages must
      # be byte-identical.
      disable: [float-compare, encoded-compare]
  exclusions:
    presets: [std-error-handling]
    rules:
      # Tests misspell keys and fields to check the suggestions.
      - path: _test\.go
        linters: [misspell]
      # A method that implements an interface is documented on the interface.
      - linters: [revive]
        text: "exported method .* should have comment"

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/fedsearch/fedsearch]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
