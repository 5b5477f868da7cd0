package memory

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// highMark returns the lowest memory.high of the process's control group and those above it, as systemd's MemoryHigh sets.
// Beyond it the kernel does not kill a process, but slows it to a crawl.
func highMark(root fs.FS) uint64 {
	const top = "sys/fs/cgroup"
	lowest := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // Other systems have none.
	_, own, _ := strings.Cut(string(groups), "0::")
	for dir := path.Join(top, strings.TrimSpace(own)); strings.HasPrefix(dir, top); dir = path.Dir(dir) {
		text, _ := fs.ReadFile(root, dir+"/memory.high")
		if high, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil { // It is mostly "max".
			lowest = min(lowest, high)
		}
	}
	return lowest
}
