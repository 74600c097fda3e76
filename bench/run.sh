#!/bin/sh
# Builds Driftproof, etcd and the benchmark driver into bin/bench, then runs the driver. See --help.
set -eu
root=$(cd "$(dirname "$0")/.." && pwd)
go build -C "$root" -o bin/bench/ ./cmd/driftproof
go build -C "$root/bench" -mod=mod -o ../bin/bench/ . ./etcd
exec "$root/bin/bench/bench" "$@"
