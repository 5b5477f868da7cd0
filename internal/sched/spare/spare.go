// Package spare gives work that can wait, such as warming a cache, the cores that a process is not using.
//
// Go has no priorities, and looks at the network mostly when a core is idle. Once all are busy, a
// query waits in line at each of its hops, on each server that it asks. So such work is done in
// short turns, at a rate that keeps the whole process under a share of its cores.
package spare

import (
	"context"
	"runtime"
	"sync"
	"syscall"
	"time"

	"vouch/internal/sched/pause"
)

const (
	// The process is kept under most of its cores, but turns always get least of them.
	most, least = 0.65, 0.1

	measureEvery = 50 * time.Millisecond
	saveFor      = 20 * time.Millisecond // rest earns no more than this much of a run
	shortestRest = 2 * time.Millisecond
)

// Cores hands out turns. It is safe for concurrent use.
type Cores struct {
	cores float64
	clock func() time.Duration
	used  func() time.Duration // by the whole process, so far

	mu      sync.Mutex // guards the rest
	rate    float64    // in cores
	credit  time.Duration
	paid    time.Duration // when credit was last settled
	running int
	busy    bool
	idle    float64 // cores that nothing has lately used

	measured, usedThen time.Duration
	spent              time.Duration // on turns, since then
}

// New returns the spare cores of this process.
func New() *Cores {
	began := time.Now()
	return newCores(runtime.GOMAXPROCS(0), func() time.Duration { return time.Since(began) }, processTime)
}

func newCores(cores int, clock, used func() time.Duration) *Cores {
	return &Cores{cores: float64(cores), clock: clock, used: used, rate: least * float64(cores), usedThen: used()}
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Try does a few milliseconds of work if it has a turn, and otherwise says when to try again.
func (c *Cores) Try(work func()) (rest time.Duration) {
	if rest = c.begin(); rest == 0 {
		defer c.end()
		work()
	}
	return rest
}

// Do waits for a turn, unless ctx ends first.
func (c *Cores) Do(ctx context.Context, work func()) {
	for rest := c.Try(work); rest > 0 && pause.For(ctx, rest); {
		rest = c.Try(work)
	}
}

func (c *Cores) begin() (rest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.settle()
	c.measure(now)
	if c.credit < 0 || float64(c.running) >= c.rate {
		return max(shortestRest, scale(-c.credit, 1/c.rate))
	}
	c.running++
	return 0
}

func (c *Cores) measure(now time.Duration) {
	elapsed := now - c.measured
	if elapsed < measureEvery {
		return
	}
	used := c.used()
	others := float64(used-c.usedThen-c.spent) / float64(elapsed)
	c.rate, c.busy = max(least*c.cores, most*c.cores-max(0, others)), others > most*c.cores
	c.idle = c.cores - float64(used-c.usedThen)/float64(elapsed)
	c.measured, c.usedThen, c.spent = now, used, 0
}

// Busy reports whether the process has lately had no core to spare, even without the turns.
func (c *Cores) Busy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.measure(c.settle())
	return c.busy
}

// Idle counts the whole cores that the process has lately left unused.
func (c *Cores) Idle() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.measure(c.settle())
	return int(c.idle)
}

func (c *Cores) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.settle()
	c.running--
}

// settle charges turns as they run. Charged at its end, a long one would first lose what it had earned to the cap.
func (c *Cores) settle() (now time.Duration) {
	now = c.clock()
	ran := (now - c.paid) * time.Duration(c.running)
	c.credit = min(c.credit+scale(now-c.paid, c.rate)-ran, scale(saveFor, c.rate))
	c.paid, c.spent = now, c.spent+ran
	return now
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
