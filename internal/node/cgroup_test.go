package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitsComeFromTheCgroupAndItsAncestors(t *testing.T) {
	const unifiedMount = "30 25 0:26 / /cgroup rw - cgroup2 cgroup2 rw\n"
	const legacyMounts = "31 25 0:27 /docker/a /memory ro - cgroup cgroup rw,memory\n32 25 0:28 /docker/a /cpu ro - cgroup cgroup rw,cpu,cpuacct\n"
	const legacyGroups = "4:memory:/docker/a\n3:cpu,cpuacct:/docker/a\n0::/docker/a\n"
	unlimited := math.Inf(1)
	for name, test := range map[string]struct {
		mounts, groups string
		files          map[string]string
		memory         ByteSize
		coreCount      float64
	}{
		"container": {unifiedMount, "0::/\n", map[string]string{"cgroup/memory.max": "8589934592", "cgroup/cpu.max": "50000 100000"}, 4 * gibibyte, 0.5},
		"no limit":  {unifiedMount, "0::/\n", map[string]string{"cgroup/memory.max": "max", "cgroup/cpu.max": "max 100000"}, DefaultMemory, unlimited},
		"tiny":      {unifiedMount, "0::/\n", map[string]string{"cgroup/memory.max": "100000000"}, minMemory, unlimited},
		"lower limit of the slice": {unifiedMount, "0::/slice/unit\n", map[string]string{
			"cgroup/slice/unit/memory.max": "8589934592", "cgroup/slice/memory.high": "1073741824", "cgroup/slice/cpu.max": "150000 100000", "cgroup/other/cpu.max": "1 100",
		}, 512 * mebibyte, 1.5},
		"outside the namespace": {"30 25 0:26 /a /cgroup rw - cgroup2 cgroup2 rw\n", "0::/b\n", map[string]string{"cgroup/cpu.max": "1 1"}, DefaultMemory, unlimited},
		"version 1": {legacyMounts, legacyGroups, map[string]string{
			"memory/memory.limit_in_bytes": "536870912", "cpu/cpu.cfs_quota_us": "100000", "cpu/cpu.cfs_period_us": "100000",
		}, 256 * mebibyte, 1},
		"version 1 without limits": {legacyMounts, legacyGroups, map[string]string{
			"memory/memory.limit_in_bytes": "9223372036854771712", "cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000",
		}, DefaultMemory, unlimited},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			writeFile := func(path, content string) {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
				require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(content), 0o600))
			}
			writeFile("proc/7/mountinfo", test.mounts)
			writeFile("proc/7/cgroup", test.groups)
			writeFile("proc/meminfo", "MemTotal: 67108864 kB\n")
			require.NoError(t, os.Symlink("7", filepath.Join(root, "proc/self")))
			for path, content := range test.files {
				writeFile(path, content+"\n")
			}
			limits := readCgroupLimits(root)
			require.Equal(t, test.memory, limits.getDefaultMemory())
			require.Equal(t, test.coreCount, limits.coreCount)
		})
	}
	require.Equal(t, cgroupLimits{unlimited, unlimited}, readCgroupLimits(t.TempDir()), "without /proc")
}
