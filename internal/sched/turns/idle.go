package turns

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// idleTimes are how long the processors that the process may use have been idle, and how long it has run, in seconds.
// Waits alone cannot show that cores are short: a virtual machine takes long to wake a core that is idle.
type idleTimes struct {
	cores      int     // that the process is to use
	enough     float64 // idle ones
	at         time.Time
	idle, used float64
}

// hasIdleCores reports whether enough have been idle since the last call, which the process could have used.
// It is false where the kernel does not tell.
func (last *idleTimes) hasIdleCores() bool {
	now := idleTimes{cores: last.cores, enough: last.enough, at: time.Now(), idle: readIdle(), used: readUsed()}
	elapsed := now.at.Sub(last.at).Seconds()
	idle := min(now.idle-last.idle, float64(now.cores)*elapsed-(now.used-last.used)) / elapsed
	isFirst := last.at.IsZero()
	*last = now
	return !isFirst && idle >= now.enough
}

func readIdle() (seconds float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := fs.Stat()
	for _, cpu := range allowedCPUs(fs) {
		seconds += stat.CPU[int64(cpu)].Idle + stat.CPU[int64(cpu)].Iowait
	}
	return seconds
}

func allowedCPUs(fs procfs.FS) []uint64 {
	self, err := fs.Self()
	if err != nil {
		return nil
	}
	status, _ := self.NewStatus()
	return status.CpusAllowedList
}

func readUsed() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
