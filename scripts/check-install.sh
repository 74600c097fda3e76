#!/usr/bin/env bash
# Installs the binary outside the checkout in both documented ways, and runs `demo` with each:
# from this platform's archive in dist/, and by `go install` of the last commit from a git URL.
set -euo pipefail
cd "$(dirname "$0")/.."

repository=$PWD module=$(go list -m) commit=$(git rev-parse HEAD)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
(cd dist && shasum -a 256 -c SHA256SUMS)
cd "$work_directory"

mkdir archive
tar -C archive --strip-components 1 -xzf "$repository"/dist/*-"$(go env GOHOSTOS)-$(go env GOHOSTARCH)".tar.gz

# git fetches the module from this repository. Its own module cache keeps that out of the user's,
# which serves as the first proxy for the dependencies.
GOPROXY="file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)" GOMODCACHE=$PWD/modules GOBIN=$PWD/installed \
	GONOPROXY=$module GOSUMDB=off GOFLAGS='-trimpath -modcacherw' \
	GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$repository.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
	go install "$module/cmd/driftproof@$commit"

for binary in archive/driftproof installed/driftproof; do
	"$binary" version
	"$binary" demo
done
