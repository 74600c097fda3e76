#!/usr/bin/env bash
# Checks the models with Spin. Each must pass an exhaustive search, and each mutant must fail an assertion.
# With --full it adds the larger bounds, which need about 4 GiB each.
set -euo pipefail
cd "$(dirname "$0")"

if [[ $# -gt 1 || ${1---full} != --full ]]; then
	echo "usage: $0 [--full]" >&2
	exit 2
fi
if ! command -v spin >/dev/null; then
	echo "spin is not on PATH; install it, for example with 'apt-get install spin'" >&2
	exit 2
fi

# Each line is the expected outcome, the model, and its preprocessor definitions.
list_cases() {
	echo pass lease.pml PROPERTY=CEILING MAX_TERM=4
	echo pass lease.pml PROPERTY=LEASE MAX_TERM=4
	for replaced in 0 2; do
		echo pass lease.pml PROPERTY=CEILING MAX_TERM=2 REPLACED=$replaced
		echo pass lease.pml PROPERTY=LEASE MAX_TERM=3 REPLACED=$replaced
	done
	echo pass merge.pml MAX_REQUESTS=2
	echo pass split.pml
	echo pass release.pml MAX_LOSSES=4
	if [[ $# == 1 ]]; then
		echo pass lease.pml PROPERTY=CEILING MAX_TERM=3 REPLACED=0
		echo pass lease.pml PROPERTY=CEILING MAX_TERM=3 REPLACED=2
		echo pass merge.pml MAX_REQUESTS=3
		echo fail lease.pml MUTANT=FLOOR_NOT_LOGGED PROPERTY=CEILING MAX_TERM=3 REPLACED=2
	fi

	for mutant in GRANT_WITHOUT_BINDING GRANT_OF_OTHER_EPOCH BIND_BELOW_TERM VOTE_WHILE_BOUND CAMPAIGN_WHILE_BOUND \
		UNBIND_ON_HIGHER_TERM RELEASE_OF_EARLIER_TERM ANSWER_INQUIRY_AS_LEADER SERVE_AFTER_HANDOFF; do
		echo fail lease.pml MUTANT=$mutant PROPERTY=CEILING
		echo fail lease.pml MUTANT=$mutant PROPERTY=LEASE
	done
	for mutant in GRANT_BEFORE_SYNC VOTE_WITHOUT_FLOOR EPOCH_END_WITHOUT_FLOOR RESTART_WITHOUT_FLOOR \
		RELEASE_WITHOUT_HIGH_WATER EPOCH_SURVIVES_NEW_BOOT; do
		echo fail lease.pml MUTANT=$mutant PROPERTY=CEILING
	done
	for mutant in EPOCH_END_BEFORE_EXPIRY VOTE_RIGHT_AFTER_RESTART; do
		echo fail lease.pml MUTANT=$mutant PROPERTY=LEASE
	done
	for mutant in ENTRY_WITHOUT_HIGH_WATER SUPPORT_OF_OLD_VOTERS SUPPORT_OF_ONE_JOINT_HALF; do
		echo fail lease.pml MUTANT=$mutant PROPERTY=CEILING MAX_TERM=2 REPLACED=2
	done
	for mutant in ABORT_WHILE_LOCKED SEAL_WITHOUT_FLUSH FLUSH_WITHOUT_LOCK ABSORB_FROZEN_SHARD UNLOCK_ON_TIMEOUT FREEZE_WITHOUT_TIMEOUT; do
		echo fail merge.pml MUTANT=$mutant
	done
	for mutant in SNAPSHOT_OVER_LOGGED_SPLIT REMOVE_BEFORE_ESTABLISHMENT DESTROY_BEFORE_REPLAY SPLIT_WITH_STATELESS_MEMBER; do
		echo fail split.pml MUTANT=$mutant
	done
	for mutant in NO_INQUIRY_ON_VOTE NO_INQUIRY_ON_REQUEST NO_REPEATED_RELEASE; do
		echo fail release.pml MUTANT=$mutant
	done
}

check_case() {
	local expected=$1 model=$2 actual=incomplete optimization=-O0
	shift 2
	[[ $expected == pass ]] && optimization=-O2
	cd "$(mktemp -d "$build_directory/XXXXXX")"
	cp "$OLDPWD/$model" .
	{
		spin "${@/#/-D}" -a "$model" &&
			gcc $optimization -w -DSAFETY -DNOREDUCE -DMEMLIM=6000 -o pan pan.c &&
			./pan -b -m100000 -w24
	} >output 2>&1
	# pan exits with status 0 whatever it finds. With -b, exceeding the depth limit counts as an error.
	if grep -q 'errors: 0' output && ! grep -q 'Search not completed' output; then
		actual=pass
	elif grep -q 'pan:1: assertion violated [^-]' output; then
		actual=fail
	fi
	if [[ $actual != "$expected" ]]; then
		echo "FAIL $model $*: expected $expected, got $actual" >&2
		cat output >&2
		return 1
	fi
	printf 'ok %10d states, %s as expected: %s %s\n' "$(awk '/states, stored/ { printf "%d", $1 }' output)" "$actual" "$model" "$*"
}

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
export build_directory
export -f check_case
list_cases "$@" | xargs -L 1 -P 2 bash -c 'check_case "$@"' check_case
