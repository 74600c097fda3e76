package wire

import (
	"errors"
	"fmt"
	"strings"
)

// Error is a refusal or an unknown outcome, as every interface reports it.
type Error struct {
	Code    Code
	Message string
}

// Errorf returns an *Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// InvalidArgumentf is Errorf with CODE_INVALID_ARGUMENT.
func InvalidArgumentf(format string, arguments ...any) error {
	return Errorf(Code_CODE_INVALID_ARGUMENT, format, arguments...)
}

func (e *Error) Error() string { return e.Code.Name() + ": " + e.Message }

// Is matches any *Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Name returns the documented form of the code, such as "key_not_found".
func (c Code) Name() string { return strings.ToLower(strings.TrimPrefix(c.String(), "CODE_")) }

// CodeOf returns err's code: CODE_OK for nil, and CODE_UNAVAILABLE if err is not an *Error.
func CodeOf(err error) Code {
	if err == nil {
		return Code_CODE_OK
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Code_CODE_UNAVAILABLE
}

// Refusef returns a response with code and a formatted message.
func Refusef(code Code, format string, arguments ...any) *Response {
	return &Response{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// ErrorResponse converts a non-nil error to a response.
func ErrorResponse(err error) *Response {
	if coded, ok := errors.AsType[*Error](err); ok {
		return &Response{Code: coded.Code, Message: coded.Message}
	}
	return &Response{Code: Code_CODE_UNAVAILABLE, Message: err.Error()}
}

// EncodeResult returns the response for err or, if that is nil, the one whose value is result.
func EncodeResult(result Marshaler, err error) *Response {
	if err != nil {
		return ErrorResponse(err)
	}
	return &Response{Value: Marshal(result)}
}

// DecodeResult is the inverse of EncodeResult. A malformed value is CODE_OUTCOME_UNKNOWN, because the request was executed.
func (r *Response) DecodeResult(result interface{ UnmarshalVT([]byte) error }) error {
	if err := r.Err(); err != nil {
		return err
	}
	if err := result.UnmarshalVT(r.Value); err != nil {
		return Errorf(Code_CODE_OUTCOME_UNKNOWN, "decode the response as %T: %v", result, err)
	}
	return nil
}

// Err returns nil for CODE_OK and an *Error otherwise.
func (r *Response) Err() error {
	if r.Code == Code_CODE_OK {
		return nil
	}
	return &Error{Code: r.Code, Message: r.Message}
}

// WithID makes r the response to the request with id, and returns it.
func (r *Response) WithID(id uint64) *Response {
	r.Id = id
	return r
}

// IsTransient reports whether a repeat of the request may succeed. That includes an error without a code.
func IsTransient(err error) bool { return CodeOf(err).IsTransient() }

// IsTransient is the function IsTransient for an error with code c.
func (c Code) IsTransient() bool {
	switch c {
	case Code_CODE_UNAVAILABLE, Code_CODE_OUTCOME_UNKNOWN, Code_CODE_OVERLOADED, Code_CODE_CLOCK_SKEW, Code_CODE_CEILING_EXHAUSTED:
		return true
	default:
		return false
	}
}
