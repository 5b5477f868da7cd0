package turns

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// idleTimes are how long the processors that the process may use have been idle, and how long it has run, in seconds.
// Waits alone cannot show that cores are short: a virtual machine takes long to wake a core that is idle.
type idleTimes struct {
	cores      int // that the process is to use
	at         time.Time
	idle, used float64
}

// idleCores says how many have been idle since the last call, which the process could have used. It is 0 where the kernel does not tell.
func (last *idleTimes) idleCores() float64 {
	now := idleTimes{cores: last.cores, at: time.Now(), idle: readIdle(), used: readUsed()}
	elapsed := now.at.Sub(last.at).Seconds()
	idle := min(now.idle-last.idle, float64(now.cores)*elapsed-(now.used-last.used)) / elapsed
	if isFirst := last.at.IsZero(); isFirst {
		idle = 0
	}
	*last = now
	return idle
}

// hasIdleCores reports whether that is more than a core.
func (last *idleTimes) hasIdleCores() bool {
	return last.idleCores() >= 1+float64(min(last.cores, runtime.NumCPU()))/32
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
