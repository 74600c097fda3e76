package node

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// cgroupLimits are the lowest limits of the process's cgroups and their ancestors. Each is +Inf if there is none.
type cgroupLimits struct{ memoryBytes, coreCount float64 }

// readCgroupLimits reads cgroups of versions 1 and 2 under root, which is "/" outside tests. A file that is missing or unreadable sets no limit.
func readCgroupLimits(root string) cgroupLimits {
	limits := cgroupLimits{memoryBytes: math.Inf(1), coreCount: math.Inf(1)}
	proc, err := procfs.NewFS(filepath.Join(root, "proc"))
	if err != nil {
		return limits
	}
	for _, relative := range listCgroupDirectories(proc) {
		directory := filepath.Join(root, relative)
		limits.memoryBytes = min(limits.memoryBytes,
			readQuotient(directory, "memory.max"), readQuotient(directory, "memory.high"), readQuotient(directory, "memory.limit_in_bytes"))
		limits.coreCount = min(limits.coreCount, readQuotient(directory, "cpu.max"), readQuotient(directory, "cpu.cfs_quota_us", "cpu.cfs_period_us"))
	}
	// Version 1 has a huge number for no limit.
	if machine, err := proc.Meminfo(); err == nil && machine.MemTotalBytes != nil && limits.memoryBytes >= float64(*machine.MemTotalBytes) {
		limits.memoryBytes = math.Inf(1)
	}
	return limits
}

// listCgroupDirectories returns the directory of each of the process's cgroups, and those of its visible ancestors.
func listCgroupDirectories(proc procfs.FS) (directories []string) {
	self, err := proc.Self()
	if err != nil {
		return nil
	}
	groups, _ := self.Cgroups() // Both lists are empty after an error.
	mounts, _ := self.MountInfo()
	for _, mount := range mounts {
		hasController := func(name string) bool { _, isMounted := mount.SuperOptions[name]; return isMounted }
		for _, group := range groups {
			isMatch := (mount.FSType == "cgroup2" && group.HierarchyID == 0) || (mount.FSType == "cgroup" && slices.ContainsFunc(group.Controllers, hasController))
			if path, err := filepath.Rel(mount.Root, group.Path); isMatch && err == nil && filepath.IsLocal(path) {
				for ; path != "."; path = filepath.Dir(path) {
					directories = append(directories, filepath.Join(mount.MountPoint, path))
				}
				directories = append(directories, mount.MountPoint)
			}
		}
	}
	return directories
}

// readQuotient returns the first number in the files, divided by any further one. It is +Inf unless all are positive numbers, as for "max" and -1.
func readQuotient(directory string, fileNames ...string) float64 {
	var fields []string
	for _, name := range fileNames {
		content, _ := os.ReadFile(filepath.Join(directory, name))
		fields = append(fields, strings.Split(strings.TrimSpace(string(content)), " ")...)
	}
	var quotient float64
	for index, field := range fields {
		switch number, err := strconv.ParseUint(field, 10, 64); {
		case err != nil || number == 0:
			return math.Inf(1)
		case index == 0:
			quotient = float64(number)
		default:
			quotient /= float64(number)
		}
	}
	return quotient
}

// GetDefaultMemory returns the default of --memory.
func GetDefaultMemory() ByteSize { return readCgroupLimits("/").getDefaultMemory() }

// getDefaultMemory leaves half of the limit to the page cache, which counts toward it.
func (l cgroupLimits) getDefaultMemory() ByteSize {
	if math.IsInf(l.memoryBytes, 1) {
		return DefaultMemory
	}
	return max(ByteSize(l.memoryBytes)/2/mebibyte*mebibyte, minMemory)
}
