# The baseline

Commit `23be126` is the plain interleave: one match a turn, whole source pages, no window. Its transport and limiter are
those of the commit after it, so it is already pipelined and bounded in memory. Its token format was never released.

```sh
git worktree add ../baseline 23be126 && go build -C ../baseline -o fedsearch ./cmd/fedsearch
fedsearch workload run --binary ../baseline/fedsearch workloads/scan-1000.yaml
```

[docs/performance.md](../docs/performance.md) has its figures.
