#!/usr/bin/env bash
# Prints journal/INDEX.md, which has the title of each journal entry.
set -euo pipefail
cd "$(dirname "$0")/../journal"
export LC_ALL=C

echo "# Index"
for directory in decisions measurements reviews bugs; do
	printf '\n## %s\n\n' "${directory^}"
	for path in "$directory"/*.md; do
		printf -- '- [%s](%s)\n' "$(sed -n '1s/^# //p' "$path")" "$path"
	done
done
