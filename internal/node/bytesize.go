package node

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// ByteSize is a number of bytes. It is a flag value such as 512MiB or 1.5GB.
type ByteSize int64

const (
	mebibyte ByteSize = 1 << 20
	gibibyte ByteSize = 1 << 30
)

// byteUnits has the binary units first, and the unit that is a suffix of all others last.
var byteUnits = []struct {
	suffix string
	size   ByteSize
}{
	{"TiB", 1 << 40}, {"GiB", gibibyte}, {"MiB", mebibyte}, {"KiB", 1 << 10},
	{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3}, {"B", 1},
}

func (s ByteSize) String() string {
	for _, unit := range byteUnits {
		if s != 0 && s%unit.size == 0 {
			return fmt.Sprintf("%d%s", s/unit.size, unit.suffix)
		}
	}
	return "0B"
}

// Type names the value in a command's help.
func (*ByteSize) Type() string { return "size" }

// Set parses a number followed by a unit.
func (s *ByteSize) Set(text string) error {
	for _, unit := range byteUnits {
		if number, hasUnit := strings.CutSuffix(strings.ToUpper(text), strings.ToUpper(unit.suffix)); hasUnit {
			count, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
			if size := count * float64(unit.size); err == nil && size >= 0 && size < math.MaxInt64 {
				*s = ByteSize(size)
				return nil
			}
		}
	}
	return errors.New("expected a size with a unit, such as 512MiB or 2GiB")
}
