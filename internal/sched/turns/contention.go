package turns

import (
	"os"

	"github.com/prometheus/procfs"
)

// threadTimes are how long the process's threads have run, and how long they have waited for a core, in nanoseconds.
// A process's own use of the processor cannot show that cores are short, since its neighbours may have the rest.
type threadTimes struct{ ran, waited int64 }

// contention is as New wants it. It is 0 where the kernel does not tell.
func (last *threadTimes) contention() float64 {
	now := readThreadTimes()
	ran, waited := now.ran-last.ran, now.waited-last.waited
	*last = now
	if ran <= 0 {
		return 0
	}
	return float64(waited) / float64(ran)
}

func readThreadTimes() (sum threadTimes) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			sum.ran += int64(times.RunningNanoseconds)
			sum.waited += int64(times.WaitingNanoseconds)
		}
	}
	return sum
}
