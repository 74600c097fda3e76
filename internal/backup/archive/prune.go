package archive

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/driftproof/driftproof/internal/base/task"
)

const (
	pruneListLimit   = 1000
	pruneConcurrency = 16
)

// ownNamePattern matches the names of this format, and the temporary files of an objectstore.Directory. Its groups are their digits.
var ownNamePattern = regexp.MustCompile(`^(?:manifests/(\d{12})|data/(\d{12})-[0-9a-f]{32})(?:\.tmp\d+)?$`)

// isNumberedBelow reports whether name is of this format, and has a number below end.
func isNumberedBelow(name string, end uint64) bool {
	groups := ownNamePattern.FindStringSubmatch(name)
	if groups == nil {
		return false
	}
	number, _ := strconv.ParseUint(groups[1]+groups[2], 10, 64) // One of them has 12 digits.
	if groups[1] != "" {
		number = maxNumber - number
	}
	return number < end
}

// Prune deletes the objects from before the oldest generation of latest, and those that failed uploads left then. It calls onProgress after each batch.
// An object's own name decides, so a wrong listing can only make it miss some.
func (a *Archive) Prune(ctx context.Context, runtime task.Runtime, latest *Manifest, onProgress func()) error {
	// safeguard: P4-oldest-generation
	first := latest.Generations[0].FirstNumber
	var orderErr error
	for _, expired := range []struct{ directory, startAfter, end string }{
		{manifestDirectory, MakeManifestName(first), manifestDirectory + "/:"}, {dataDirectory, "", makeDataPrefix(first)},
	} {
		for startAfter := expired.startAfter; startAfter < expired.end; onProgress() {
			names, err := a.Store.List(ctx, expired.directory, startAfter, pruneListLimit)
			errs := make([]error, len(names))
			task.RunParallel(runtime, len(names), pruneConcurrency, func(index int) {
				if isNumberedBelow(names[index], first) {
					errs[index] = a.Store.Delete(ctx, names[index])
				}
			})
			if err := cmp.Or(err, cmp.Or(errs...)); err != nil {
				return err
			}
			if len(names) < pruneListLimit {
				break
			}
			if !slices.IsSorted(names) {
				orderErr = fmt.Errorf("the store does not list %s in ascending order, so old objects may remain", expired.directory)
				break
			}
			startAfter = names[len(names)-1]
		}
	}
	return orderErr
}
