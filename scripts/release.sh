#!/usr/bin/env bash
# Builds one archive for each platform into dist/, and dist/SHA256SUMS.
#
# Only the build machine's own platform gets cgo, because any other needs a C cross-compiler.
# VERSION defaults to `git describe`. PLATFORMS is a list of OS/ARCH.
set -euo pipefail
cd "$(dirname "$0")/.."

version=${VERSION:-$(git describe --tags --match 'v*' --always --dirty)}
host=$(go env GOHOSTOS)/$(go env GOHOSTARCH)

rm -rf dist
for platform in ${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}; do
	cgo=0
	[[ $platform != "$host" ]] || cgo=1
	name=driftproof-$version-${platform/\//-}
	echo "Building dist/$name.tar.gz with CGO_ENABLED=$cgo"
	CGO_ENABLED=$cgo GOOS=${platform%/*} GOARCH=${platform#*/} \
		go build -buildvcs=auto -trimpath -ldflags "-s -X main.releaseVersion=$version" -o "dist/$name/driftproof" ./cmd/driftproof
	cp -R LICENSE README.md CHANGELOG.md docs deploy api/driftproof/v1/driftproof.proto "dist/$name"
	tar -C dist -czf "dist/$name.tar.gz" "$name"
	rm -r "dist/$name"
done
cd dist
shasum -a 256 ./*.tar.gz >SHA256SUMS
