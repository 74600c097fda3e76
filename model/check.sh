#!/usr/bin/env bash
# Checks the models with Spin. Each must pass an exhaustive search, and each mutant must fail an assertion.
# With --full it adds the larger bounds, which need up to 6 GiB each.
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
	echo pass lease.pml PROPERTY=BINDING MAX_TERM=4
	echo pass probe.pml
	for replaced in 0 2; do
		echo pass lease.pml PROPERTY=BINDING MAX_TERM=3 REPLACED=$replaced
		echo pass lease.pml PROPERTY=CEILING MAX_TERM=2 REPLACED=$replaced
		echo pass lease.pml PROPERTY=LEASE MAX_TERM=3 REPLACED=$replaced
	done
	echo pass merge.pml MAX_REQUESTS=2
	echo pass split.pml
	echo pass release.pml MAX_LOSSES=4
	echo pass multi_get.pml
	echo pass locked_read.pml
	echo pass late_attempt.pml
	echo pass watch.pml
	echo pass expiry.pml
	echo pass retention.pml
	echo pass declaration.pml
	echo pass declaration.pml NODE_COUNT=4 COORDINATORS=6 TAKEOVER_NODES=0
	echo pass declaration.pml NODE_COUNT=4 COORDINATORS=10 TAKEOVER_NODES=0 INACTIVE_NODES=8
	echo pass declaration.pml NODE_COUNT=4 DECLARATION_COUNT=1 ROLLED_BACK_NODES=8
	echo pass transaction.pml
	echo pass transaction.pml ATTEMPTS=2
	if [[ $# == 1 ]]; then
		echo pass lease.pml PROPERTY=CEILING MAX_TERM=3 REPLACED=0
		echo pass lease.pml PROPERTY=CEILING MAX_TERM=3 REPLACED=2
		echo pass merge.pml MAX_REQUESTS=3
		echo pass expiry.pml MAX_WRONG=3
		echo pass retention.pml LAST_TIME=7
		echo pass declaration.pml DECLARATION_COUNT=3 TAKEOVER_NODES=0
		echo pass transaction.pml LAST_TIME=4
		echo fail lease.pml MUTANT=FLOOR_NOT_LOGGED PROPERTY=CEILING MAX_TERM=3 REPLACED=2
	fi

	for mutant in GRANT_WITHOUT_BINDING GRANT_OF_OTHER_EPOCH BIND_BELOW_TERM VOTE_WHILE_BOUND CAMPAIGN_WHILE_BOUND \
		UNBIND_ON_HIGHER_TERM RELEASE_OF_EARLIER_TERM ANSWER_INQUIRY_AS_LEADER SERVE_AFTER_TRANSFER; do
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
	for mutant in GRANT_OF_OTHER_EPOCH BIND_BELOW_TERM VOTE_WHILE_BOUND SERVE_AFTER_TRANSFER; do
		echo fail lease.pml MUTANT=$mutant PROPERTY=BINDING
	done
	for mutant in ANSWER_OF_ANY_EPOCH ANSWER_OF_EARLIER_PROBE EPOCH_BEFORE_PROBE EPOCH_REUSED READ_AFTER_RELEASE; do
		echo fail probe.pml MUTANT=$mutant
	done
	for mutant in LEADER_CLOCK_ALONE HIGH_WATER_AS_CLOCK TTL_FROM_TIMESTAMP COUNT_SILENT_PEER DELETE_WITHOUT_CONDITION ELECTION_WITHOUT_SCAN; do
		echo fail expiry.pml MUTANT=$mutant
	done
	for mutant in HOLD_BELOW_PREVIOUS HOLD_BEFORE_CREATION NO_HOLD HOLD_STOPS_CATALOG NO_NAME_FALLBACK REMOVE_HELD_RECORD NO_END_OF_LIFETIME MERGE_WITHOUT_LIMIT; do
		echo fail retention.pml MUTANT=$mutant
	done
	for mutant in MAJORITY_WITHOUT_LEADER UNVERIFIED_LEADER; do
		echo fail expiry.pml MUTANT=$mutant MAX_WRONG=3
	done
	for mutant in NO_ADMISSION READ_PASSES_LOCK WRITE_PASSES_READ_LOCK COMMIT_WITHOUT_RUNNING INQUIRY_WITHOUT_ENTRY ABORT_UNKNOWN_OUTCOME \
		EARLY_REMOVAL RESOLVE_LATE_LOCK LOWEST_PREPARE RECOVER_PROPOSAL ADMIT_USED_TIMESTAMP; do
		echo fail transaction.pml MUTANT=$mutant
	done
	echo fail transaction.pml MUTANT=NO_DUPLICATE_CHECK ATTEMPTS=2
	for mutant in ABORT_WHILE_LOCKED SEAL_WITHOUT_FLUSH FLUSH_WITHOUT_LOCK ABSORB_FROZEN_SHARD UNLOCK_ON_TIMEOUT FREEZE_WITHOUT_TIMEOUT; do
		echo fail merge.pml MUTANT=$mutant
	done
	for mutant in SNAPSHOT_OVER_LOGGED_SPLIT REMOVE_BEFORE_ESTABLISHMENT DESTROY_BEFORE_REPLAY RIGHT_HALF_BEFORE_LEFT; do
		echo fail split.pml MUTANT=$mutant
	done
	for mutant in NO_APPROVAL NO_COORDINATOR_APPROVAL NO_REFUSAL NO_REFUSAL_IF_RESERVED NO_REINSTATEMENT NO_PROTECTION MERGE_BY_UNION RELEASE_ON_TIMEOUT \
		STORE_WITHOUT_MAJORITY; do
		echo fail declaration.pml MUTANT=$mutant
	done
	echo fail declaration.pml MUTANT=REINSTATE_BY_MAJORITY NODE_COUNT=4 COORDINATORS=10 TAKEOVER_NODES=0
	echo fail declaration.pml MUTANT=ABORT_WITHOUT_RELEASE NODE_COUNT=4 DECLARATION_COUNT=1 ROLLED_BACK_NODES=8
	for mutant in NO_INQUIRY_ON_VOTE NO_INQUIRY_ON_REQUEST NO_REPEATED_RELEASE; do
		echo fail release.pml MUTANT=$mutant
	done
	for mutant in NO_CHECK IGNORE_TOMBSTONES IGNORE_WATERMARK IGNORE_PENDING_WRITE CHECK_WITHOUT_AFTER ONE_SINCE_FOR_ALL; do
		echo fail multi_get.pml MUTANT=$mutant
	done
	for mutant in COMMIT_BELOW_SCAN UNCHECKED_MULTI_GET; do
		echo fail locked_read.pml MUTANT=$mutant
	done
	for mutant in RENEW_AFTER_UNKNOWN_OUTCOME ACCEPT_ZERO NO_FIRST_ATTEMPT NO_REPEAT_MARKER NO_REPEAT_FENCE FENCE_OF_LAST_RESULT; do
		echo fail late_attempt.pml MUTANT=$mutant
	done
	for mutant in NO_RAISED_HIGH_WATER ABOVE_CEILING IGNORE_PENDING_WRITE POLL_AFTER_TRANSFER POLL_DURING_SPLIT STAMP_NOT_ACQUIRED \
		IGNORE_LAST_STAMP IGNORE_END_STAMP ID_FROM_TERM SPLIT_DROPS_LINEAGES; do
		echo fail watch.pml MUTANT=$mutant
	done
}

# Sets of nodes are bit masks. A mutant's bounds admit little more than its counterexample, which shortens the search.
list_restart_cases() {
	local all_reboot="MAX_TERM=2 MAX_ROLLBACKS=0 REBOOT_NODES=7 LIVENESS"
	local five_voters="VOTER_COUNT=5 MAX_TERM=2"
	local replacement="REPLACED=2 MAX_TERM=2 MAX_WRITES=0"
	local enter_joint="$replacement LAST_GENERATION=JOINT"
	local leave_joint="$replacement FIRST_GENERATION=JOINT LAST_GENERATION=DEPARTING"
	local destroyed_leader="REPLACED=2 MAX_WRITES=0 LAST_GENERATION=SHRUNK LEADERS_1=2 LEADERS_2=8 LEADERS_3=4"
	local deposed_leader="REPLACED=2 MAX_WRITES=0 LEADERS_1=1 LEADERS_2=2 LEADERS_3=1"
	local majority_excluded="$enter_joint FIRST_GENERATION=ORIGINAL EXCLUDED=6 LEADERS_1=2 LEADERS_2=10"
	local growth="REPLACED=NONE MAX_TERM=2 LAST_GENERATION=DEPARTING LIVENESS"

	echo pass restart.pml MAX_WRITES=2 LIVENESS
	echo pass restart.pml MAX_TERM=2 DELAY REQUERY
	echo pass restart.pml EXCLUDED=4
	echo pass restart.pml "$all_reboot"
	echo pass restart.pml "$five_voters" MAX_WRITES=0
	echo pass restart.pml "$enter_joint" LIVENESS
	echo pass restart.pml "$leave_joint" LIVENESS
	echo pass restart_floor.pml ASKER=0 EXCLUDED=2
	echo pass restart_floor.pml ASKER=1 EXCLUDED=1
	echo pass restart_floor.pml ASKER=1 EXCLUDED=4
	echo pass boot_record.pml
	echo pass checkpoint.pml
	if [[ $# == 1 ]]; then
		echo pass restart.pml MAX_WRITES=2 REQUERY LIVENESS
		echo pass restart.pml DELAY
		echo pass restart.pml MAX_ROLLBACKS=2 ROLLBACK_NODES=3
		echo pass restart.pml MAX_ROLLBACKS=2 REQUERY EXCLUDED=4
		echo pass restart.pml "$five_voters" LEADERS_1=3
		echo pass restart.pml "$five_voters" LEADERS_1=5 MAX_ROLLBACKS=2 ROLLBACK_NODES=3 MAX_CAMPAIGNS=1
		echo pass restart.pml "$replacement"
		echo pass restart.pml "$replacement" ROLLBACK_NODES=8
		echo pass restart.pml "$replacement" FIRST_GENERATION=ORIGINAL MAX_CAMPAIGNS=1
		echo pass restart.pml "$leave_joint" REQUERY
		echo pass restart.pml REPLACED=0 MAX_TERM=2 MAX_WRITES=0
		echo pass restart.pml REPLACED=2 MAX_TERM=2 FIRST_GENERATION=JOINT MAX_CAMPAIGNS=1
		echo pass restart.pml REPLACED=2 MAX_TERM=2 MAX_ROLLBACKS=0 LIVENESS
		echo pass restart.pml "$destroyed_leader"
		echo pass restart.pml "$deposed_leader" ROLLBACK_NODES=8
		echo pass restart.pml "$growth" MAX_WRITES=0
		echo pass restart.pml "$growth" VOTER_COUNT=2 ROLLBACK_NODES=9
		for checkpoint in EXCLUDED={2,4,8,6,10,12} "EXCLUDED=2 OWNER=2 ROLLBACK_NODES=4" "EXCLUDED=2 OWNER=3 ROLLBACK_NODES=8"; do
			echo pass restart.pml "$enter_joint" "$checkpoint"
			echo pass restart.pml "$leave_joint" "$checkpoint"
		done
		echo pass restart.pml "$majority_excluded"
		echo pass checkpoint.pml TWO_MACHINES
		echo fail checkpoint.pml MUTANT=NO_REWRITE TWO_MACHINES
		echo fail restart.pml MUTANT=COUNT_DESTROYED_VOTER "$destroyed_leader"
		echo fail restart.pml MUTANT=NO_DESTRUCTION_ORDERING "$destroyed_leader"
		echo fail restart.pml MUTANT=CHECKPOINT_WITH_DESTROYED "$destroyed_leader" EXCLUDED=2
		echo fail restart.pml MUTANT=LEARNER_COUNTS_UNCONFIRMED "$deposed_leader" MAX_ROLLBACKS=2 ROLLBACK_NODES=12
	fi

	for mutant in NO_RECOVERY NO_RUN_ORDERING NO_RAISED_TERM NO_VOTE_IN_RAISED_TERM VOTE_BELOW_BOUND CAMPAIGN_BELOW_BOUND \
		ANSWER_WITHOUT_UNSYNCED CONFIRM_BY_INDEX CONFIRM_BEFORE_SYNC COMMIT_BY_STALE_MATCH; do
		echo fail restart.pml MUTANT=$mutant MAX_WRITES=2
	done
	echo fail restart.pml MUTANT=KEEP_FIRST_BOUND "$all_reboot"
	echo fail restart.pml MUTANT=MAJORITY_OF_ANSWERS "$five_voters" MAX_WRITES=0 LEADERS_1=2
	for mutant in OWN_DESCRIPTOR NO_LEARNER; do
		echo fail restart.pml MUTANT=$mutant "$enter_joint" LEADERS_1=2 LEADERS_2=10
	done
	for mutant in NO_DEPARTING_MEMBER NON_VOTER_REPORTS_NOTHING; do
		echo fail restart.pml MUTANT=$mutant "$leave_joint" LEADERS_1=6 LEADERS_2=6
	done
	echo fail restart.pml MUTANT=NON_VOTER_REPORTS_LAST REPLACED=2 MAX_TERM=2 MAX_ROLLBACKS=0 LIVENESS
	echo fail restart.pml MUTANT=ANSWER_BEFORE_APPLY "$replacement" FIRST_GENERATION=ORIGINAL LAST_GENERATION=DEPARTING LEADERS_1=2 LEADERS_2=10
	echo fail restart.pml MUTANT=CONFIRM_NEW_REPLICA "$replacement" ROLLBACK_NODES=8
	echo fail restart.pml MUTANT=LEARNER_WITHOUT_MAJORITY "$deposed_leader" ROLLBACK_NODES=8
	for mutant in CHECKPOINT_WITHOUT_BLOCKING CHECKPOINT_WITHOUT_RUNS CHECKPOINT_WITHOUT_HISTORY CHECKPOINT_OF_UNCONFIRMED; do
		echo fail restart.pml MUTANT=$mutant EXCLUDED=4
	done
	echo fail restart.pml MUTANT=CHECKPOINT_EXEMPTS_MAJORITY "$majority_excluded"

	for mutant in NO_FLOOR ANSWER_WITHOUT_MAX_GRANTED ANSWER_WITHOUT_HIGH_WATER NO_RUN_ORDERING COUNT_GRANT_OF_OLDER_RUN \
		FLOOR_NOT_DURABLE CHECKPOINT_WITHOUT_RUNS; do
		echo fail restart_floor.pml MUTANT=$mutant ASKER=1 EXCLUDED=4
	done
	echo fail restart_floor.pml MUTANT=CHECKPOINT_KEEPS_EPOCH ASKER=1 EXCLUDED=1
	echo fail restart_floor.pml MUTANT=CHECKPOINT_KEEPS_GRANTS ASKER=0 EXCLUDED=2
	for mutant in ACKNOWLEDGE_BEFORE_RECORD RECORD_WITHOUT_RUN RECORD_BEFORE_CLEARING QUERY_BEFORE_RECORD RUN_WITHOUT_RECORD; do
		echo fail boot_record.pml MUTANT=$mutant
	done
	for mutant in NO_BLOCKING ALLOW_LIST_NOT_DURABLE NO_PEER_RUN PEER_RUN_AFTER_SYNC REWRITE_WITH_PRESENT_RUN NO_HISTORY_CHECK \
		UPDATE_OF_ANY_HISTORY UNBLOCK_BEFORE_COMMIT REMOVAL_WITHOUT_SYNC_ID STALE_READ NO_OBSERVED_SYNC; do
		echo fail checkpoint.pml MUTANT=$mutant
	done
	echo fail checkpoint.pml MUTANT=OBSERVED_SYNC_NOT_DURABLE TWO_MACHINES
}

check_case() {
	local expected=$1 model=$2 actual=incomplete optimization=-O0
	shift 2
	[[ $expected == pass ]] && optimization=-O2
	cd "$(mktemp -d "$build_directory/XXXXXX")"
	cp "$OLDPWD/$model" "$OLDPWD"/*.h .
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

process_count=2
[[ $# == 1 ]] || process_count=${GOMAXPROCS:-$(getconf _NPROCESSORS_ONLN)}
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
export build_directory
export -f check_case
{
	list_cases "$@"
	list_restart_cases "$@"
} | xargs -L 1 -P "$process_count" bash -c 'check_case "$@"' check_case
