package wire

import "bytes"

const (
	// MaxBulkWriteLength is the most steps in a bulk write. Its bytes have the limit of an atomic batch.
	MaxBulkWriteLength = 256
	// BulkWriteTargetBytes of keys and values keep a request below the size from which it needs a reservation of memory.
	BulkWriteTargetBytes = 96 << 10
)

// ValidateBulkWrite checks the key and the steps of an OPERATION_BULK_WRITE.
func ValidateBulkWrite(request *Request) error {
	steps := request.Steps
	if byteCount := measureSteps(steps); byteCount > MaxAtomicBatchBytes || len(steps) > MaxBulkWriteLength {
		return Errorf(Code_CODE_TOO_LARGE, "the bulk write has %d steps with %d bytes of keys and values; the limits are %d and %d",
			len(steps), byteCount, MaxBulkWriteLength, MaxAtomicBatchBytes)
	}
	if len(steps) == 0 || !bytes.Equal(request.Key, steps[0].Key) {
		return InvalidArgumentf("the bulk write has %d steps and key %.128q, expected the key of a first step", len(steps), request.Key)
	}
	for index, step := range steps {
		err := ValidateKeyValue(step.Key, step.Value)
		switch {
		case step.Operation != Operation_OPERATION_PUT && step.Operation != Operation_OPERATION_DELETE:
			err = InvalidArgumentf("operation is %s, expected a put or a delete", step.Operation)
		case step.Condition != Condition_CONDITION_NONE && step.Condition != Condition_CONDITION_MATCH:
			err = InvalidArgumentf("condition is %s, expected none or a version", step.Condition)
		case index > 0 && bytes.Compare(steps[index-1].Key, step.Key) >= 0:
			err = InvalidArgumentf("key %.128q is not above the previous one", step.Key)
		}
		if err != nil {
			return DescribeItemError(index, err)
		}
	}
	return nil
}
