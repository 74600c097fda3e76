/*
 * The confirmation of a current read by a probe (T8), in internal/replica/store/probes.go.
 *
 * The observed leader has two followers, and no clock: any epoch may end at any moment. Each follower is a
 * majority with the leader, and the two elect a successor once neither is bound. lease.pml, with PROPERTY=BINDING,
 * shows the same for real elections and changes of members. A message, once sent, can be received at any later
 * time, repeatedly or never. One read is observed, and earlier reads have sent probes too.
 * One answer confirms it and the followers are symmetric, so only the first is probed.
 */

#include "common.h"

#define ANSWER_OF_ANY_EPOCH     1
#define ANSWER_OF_EARLIER_PROBE 2
#define EPOCH_BEFORE_PROBE      3
#define EPOCH_REUSED            4
#define READ_AFTER_RELEASE      5

#define MAX_EPOCH 2
#define MAX_PROBE 2
#define ANSWER(number, answeredEpoch) ((number - 1) * MAX_EPOCH + answeredEpoch - 1)

/* Each follower. An epoch of 0 has ended. cycleEpoch is the epoch as its worker last read it. */
byte epoch[2] = 1;
byte lastEpoch[2] = 1;
byte cycleEpoch[2];
bool isBound[2];
byte receivedProbe[2];
/* The sets of messages that it has sent: the epochs of its bindings, and its answers. */
byte sentBindings[2];
byte sentAnswers[2];

/* The leader. */
bool isServing = true;
byte boundEpoch[2];
byte lastProbe;

/* The read. It needs an answer to readProbe or a later one, with readEpoch. */
byte readProbe;
byte readEpoch[2];
bool followsSuccessor;

bool hasSuccessor;

#define HAS_ANSWER(number) (HAS(sentAnswers[self], ANSWER(number, readEpoch[self])) || \
	(IS_MUTANT(ANSWER_OF_ANY_EPOCH) && HAS(sentAnswers[self], ANSWER(number, MAX_EPOCH))))
#define IS_RECENT(number) (number >= readProbe || IS_MUTANT(ANSWER_OF_EARLIER_PROBE))

proctype runFollower(byte self) {
end:
	do
	/* A restart also ends the epoch. */
	STEP(epoch[self] != 0) epoch[self] = 0; isBound[self] = false END
	STEP(epoch[self] == 0 && lastEpoch[self] < MAX_EPOCH) lastEpoch[self]++; epoch[self] = (IS_MUTANT(EPOCH_REUSED) -> 1 : lastEpoch[self]) END
	/* A voter of the successor has left the observed term. */
	STEP(epoch[self] != 0 && !hasSuccessor) isBound[self] = true; ADD(sentBindings[self], epoch[self]) END
	STEP(!isServing) isBound[self] = false END

	/* A worker reads its conditions after it has taken the probe from its inbox. */
	STEP(self == 0 && lastProbe > 0) receivedProbe[self] = lastProbe; cycleEpoch[self] = (IS_MUTANT(EPOCH_BEFORE_PROBE) -> cycleEpoch[self] : epoch[self]) END
	STEP(self == 0 && IS_MUTANT(EPOCH_BEFORE_PROBE)) cycleEpoch[self] = epoch[self] END
	STEP(receivedProbe[self] > 0 && cycleEpoch[self] != 0) ADD(sentAnswers[self], ANSWER(receivedProbe[self], cycleEpoch[self])) END

	/* The leader receives a message of this follower. */
	STEP(HAS(sentBindings[self], 1)) boundEpoch[self] = 1 END
	STEP(HAS(sentBindings[self], 2)) boundEpoch[self] = 2 END
	STEP(readEpoch[self] != 0 && ((IS_RECENT(1) && HAS_ANSWER(1)) || (IS_RECENT(2) && HAS_ANSWER(2)))) assert(!followsSuccessor) END
	od
}

proctype runLeader() {
end:
	do
	STEP(lastProbe < MAX_PROBE) lastProbe++ END
	STEP(isServing) isServing = false END
	STEP(readProbe == 0 && (isServing || IS_MUTANT(READ_AFTER_RELEASE)))
		readProbe = lastProbe + 1; readEpoch[0] = boundEpoch[0]; readEpoch[1] = boundEpoch[1]; followsSuccessor = hasSuccessor END
	/* A leader that has stopped serving may vote too. */
	STEP((!isBound[0] && !isBound[1]) || (!isServing && !(isBound[0] && isBound[1]))) hasSuccessor = true END
	od
}

init {
	atomic { run runFollower(0); run runFollower(1); run runLeader() }
}
