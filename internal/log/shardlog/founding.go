package shardlog

import (
	"net"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/log/consensus"
	"vouch/internal/log/mesh"
)

// A Founding is the way to a log that is waiting in Open for a history. Its zero value is ready, and it is safe for concurrent use.
type Founding struct {
	orders   atomic.Int32
	waitsFor atomic.Value // A string.
}

// Order has the founders found a cluster if they all have empty folders, and hear of none. It holds only until it is withdrawn.
func (f *Founding) Order() (withdraw func()) {
	f.orders.Add(1)
	return func() { f.orders.Add(-1) }
}

// WaitsFor says why the member has no history, or is empty.
func (f *Founding) WaitsFor() string {
	why, _ := f.waitsFor.Load().(string)
	return why
}

// LacksHistory is [consensus.Node.LacksHistory].
func (l *Log) LacksHistory() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node.LacksHistory()
}

// tendFounding comes before each tick.
func (l *Log) tendFounding() {
	f := l.cfg.Founding
	if l.history.Load() == nil && l.mesh != nil {
		told := consensus.Founding{Ordered: f.orders.Load() > 0}
		if strangers := slices.DeleteFunc(l.mesh.Listeners(), l.Placement().Knows); len(strangers) > 0 {
			told.Caller = slices.Min(strangers)
		}
		l.node.SetFounding(told)
	}
	f.waitsFor.Store(l.node.WaitsFor())
}

// redialTime is zero on loopback, where a call to a port that is closed fails at once.
func (c Config) redialTime() time.Duration {
	host, _, _ := net.SplitHostPort(c.self().Addr)
	if net.ParseIP(host).IsLoopback() {
		return 0
	}
	return mesh.LongestRedial
}
