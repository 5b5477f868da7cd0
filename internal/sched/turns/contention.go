package turns

import (
	"os"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
)

// threadTimes are how long the process's threads have run, and how long they have waited for a core, in nanoseconds.
// A process's own use of the processor cannot show that cores are short, since its neighbours may have the rest.
type threadTimes struct {
	ran, waited int64
	read        time.Time
}

// contention is as New wants it. It is 0 where the kernel does not tell.
func (last *threadTimes) contention() float64 {
	now := readThreadTimes()
	ran, waited := now.ran-last.ran, now.waited-last.waited
	elapsed := now.read.Sub(last.read)
	*last = now
	// A thread waits a little each time that it wakes. In a process that mostly sleeps, that is long beside its running, and no shortage.
	if ran <= 0 || waited < int64(elapsed/4) {
		return 0
	}
	return float64(waited) / float64(ran)
}

func readThreadTimes() (sum threadTimes) {
	sum.read = time.Now()
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			sum.ran += int64(times.RunningNanoseconds)
			sum.waited += int64(times.WaitingNanoseconds)
		}
	}
	return sum
}

// hasIdleCore reports whether a goroutine could begin to run at once. To offer it a busy core would then only wake the idle one for nothing.
func hasIdleCore() bool {
	counts := [...]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(counts[:])
	return counts[0].Value.Uint64()+counts[1].Value.Uint64() < counts[2].Value.Uint64()
}
