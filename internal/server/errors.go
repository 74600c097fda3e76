package server

import (
	"errors"
	"net/http"
	"strconv"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

// errorDomain is the domain of every google.rpc.ErrorInfo.
const errorDomain = "driftproof"

// protocolStatus is how the two protocols report one wire.Code.
type protocolStatus struct {
	http int
	grpc codes.Code
}

var protocolStatuses = map[wire.Code]protocolStatus{
	wire.Code_CODE_INVALID_ARGUMENT:   {http.StatusBadRequest, codes.InvalidArgument},
	wire.Code_CODE_FUTURE_TIMESTAMP:   {http.StatusBadRequest, codes.OutOfRange},
	wire.Code_CODE_TOO_LARGE:          {http.StatusRequestEntityTooLarge, codes.InvalidArgument},
	wire.Code_CODE_UNAUTHENTICATED:    {http.StatusUnauthorized, codes.Unauthenticated},
	wire.Code_CODE_PERMISSION_DENIED:  {http.StatusForbidden, codes.PermissionDenied},
	wire.Code_CODE_KEY_NOT_FOUND:      {http.StatusNotFound, codes.NotFound},
	wire.Code_CODE_TENANT_NOT_FOUND:   {http.StatusNotFound, codes.NotFound},
	wire.Code_CODE_SNAPSHOT_NOT_FOUND: {http.StatusNotFound, codes.NotFound},
	wire.Code_CODE_TENANT_EXISTS:      {http.StatusConflict, codes.AlreadyExists},
	wire.Code_CODE_CONFLICT:           {http.StatusConflict, codes.Aborted},
	wire.Code_CODE_CONDITION_FAILED:   {http.StatusPreconditionFailed, codes.FailedPrecondition},
	wire.Code_CODE_STALE_ATTEMPT:      {http.StatusPreconditionFailed, codes.FailedPrecondition},
	wire.Code_CODE_BELOW_WATERMARK:    {http.StatusGone, codes.OutOfRange},
	wire.Code_CODE_HISTORY_CHANGED:    {http.StatusGone, codes.OutOfRange},
	wire.Code_CODE_OVERLOADED:         {http.StatusTooManyRequests, codes.ResourceExhausted},
	wire.Code_CODE_DISK_FULL:          {http.StatusInsufficientStorage, codes.ResourceExhausted},
	wire.Code_CODE_UNAVAILABLE:        {http.StatusServiceUnavailable, codes.Unavailable},
	wire.Code_CODE_CEILING_EXHAUSTED:  {http.StatusServiceUnavailable, codes.Unavailable},
	wire.Code_CODE_CLOCK_SKEW:         {http.StatusServiceUnavailable, codes.Unavailable},
	// Not 429 and codes.ResourceExhausted, which clients retry after a backoff.
	wire.Code_CODE_LIMIT_EXCEEDED: {http.StatusConflict, codes.FailedPrecondition},
	// Not codes.Unavailable, which retry policies and proxies take as safe to repeat.
	wire.Code_CODE_OUTCOME_UNKNOWN: {http.StatusGatewayTimeout, codes.DeadlineExceeded},
}

// describeError returns the documented code and the message of a non-nil error.
func describeError(err error) (wire.Code, string) {
	response := wire.ErrorResponse(err)
	if _, documented := protocolStatuses[response.Code]; !documented {
		// A node of a later version may send a code that this one lacks. Only outcome_unknown is never wrong.
		return wire.Code_CODE_OUTCOME_UNKNOWN, clientauth.RedactSecrets(err.Error())
	}
	return response.Code, clientauth.RedactSecrets(response.Message)
}

// timestampedError is an error with the timestamp that it reveals, which the client's session must observe.
type timestampedError struct {
	error
	timestamp hlc.Timestamp
}

func (e timestampedError) Unwrap() error { return e.error }

// attachTimestamp returns err, which may be nil, with timestamp unless that is 0 or err has one.
func attachTimestamp(err error, timestamp hlc.Timestamp) error {
	if err == nil || timestamp == 0 || getErrorTimestamp(err) != 0 {
		return err
	}
	return timestampedError{error: err, timestamp: timestamp}
}

// getErrorTimestamp returns 0 if err reveals no timestamp.
func getErrorTimestamp(err error) hlc.Timestamp {
	timestamped, _ := errors.AsType[timestampedError](err)
	return timestamped.timestamp
}

// findFailedVersion returns nil for the failure of a transaction, which names no version.
func findFailedVersion(failure *kvclient.ConditionError) *hlc.Timestamp {
	if failure.Timestamp == 0 {
		return nil
	}
	return &failure.Version
}

// convertToGRPCError converts a non-nil error. One that a stream's interceptor has already converted keeps its code.
func convertToGRPCError(err error) error {
	if _, isConverted := err.(interface{ GRPCStatus() *status.Status }); isConverted { // A wrapped status is that of another call.
		return err
	}
	code, message := describeError(err)
	info := &errdetails.ErrorInfo{Reason: code.Name(), Domain: errorDomain, Metadata: map[string]string{}}
	if timestamp := getErrorTimestamp(err); timestamp != 0 {
		info.Metadata["timestamp"] = timestamp.String()
	}
	if failure, ok := errors.AsType[*kvclient.ConditionError](err); ok {
		info.Metadata["failed_index"] = strconv.Itoa(failure.Index)
		if version := findFailedVersion(failure); version != nil {
			info.Metadata["current_version"] = version.String()
		}
	}
	detailed, err := status.New(protocolStatuses[code].grpc, code.Name()+": "+message).WithDetails(info)
	if err != nil {
		return err
	}
	return detailed.Err()
}
