package shard

import "time"

// attemptTable has the attempts that a leadership may still commit (X5). The zero value is empty.
type attemptTable struct {
	byID          map[string]runningAttempt
	requestCounts map[attemptRequest]int
}

type runningAttempt struct {
	request  attemptRequest
	deadline time.Duration
}

// attemptRequest is the same for all attempts that share a retry record.
type attemptRequest struct {
	primaryKey heldKey
	id         string
}

func makeAttemptRequest(call *Call) attemptRequest {
	return attemptRequest{makeHeldKey(call, call.Request.Key), string(call.Request.RequestId)}
}

func (t *attemptTable) add(call *Call) {
	if t.byID == nil {
		t.byID, t.requestCounts = map[string]runningAttempt{}, map[attemptRequest]int{}
	}
	id, request := string(call.Request.Attempt.Id), makeAttemptRequest(call)
	t.remove(id)
	t.byID[id] = runningAttempt{request, call.Deadline}
	t.requestCounts[request]++
}

// remove reports whether the attempt was running.
func (t *attemptTable) remove(id string) bool {
	attempt, isRunning := t.byID[id]
	if isRunning {
		delete(t.byID, id)
		if t.requestCounts[attempt.request]--; t.requestCounts[attempt.request] == 0 {
			delete(t.requestCounts, attempt.request)
		}
	}
	return isRunning
}

func (t *attemptTable) removeExpired(now time.Duration) {
	for id, attempt := range t.byID {
		if attempt.deadline <= now {
			t.remove(id)
		}
	}
}

func (t *attemptTable) isRunning(id []byte) bool {
	_, isRunning := t.byID[string(id)]
	return isRunning
}

// hasRequest reports whether any attempt of call's request is running.
func (t *attemptTable) hasRequest(call *Call) bool {
	return t.requestCounts[makeAttemptRequest(call)] > 0
}
