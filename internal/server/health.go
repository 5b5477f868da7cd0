package server

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"vouch/internal/log/placement"
	"vouch/internal/log/shardlog"
	"vouch/internal/sched/pause"
	"vouch/internal/server/vitals"
)

const (
	checkEvery = time.Second
	// timeEvery is a mean. Timings come at random moments, or they could keep step with a throttle.
	timeEvery       = 100 * time.Millisecond
	checksPerRoom   = 5
	handOverTimeout = 5 * time.Second
)

// A checkup is what a server has last found of itself and its peers.
type checkup struct {
	signs   vitals.Signs
	room    int      // for how many more shards
	stored  int64    // bytes of those that it has, on disk
	overdue []string // the peers that should be replaced
}

// A physician examines its own server once a second, and counts for how long its peers have been away.
type physician struct {
	*server
	logs            *shardlog.Log
	processor, disk vitals.Window
	judge           vitals.Judge
	vigil           placement.Vigil
}

func (s *server) watchHealth(ctx context.Context, logs *shardlog.Log) {
	p := physician{server: s, logs: logs, vigil: placement.Vigil{}}
	var found checkup
	for check := 0; p.takeTimings(ctx); check++ {
		peers, away := s.members.signs()
		found.signs = vitals.Signs{vitals.Processor: p.processor.Close(), vitals.Disk: p.disk.Close(), vitals.Link: p.link()}
		found.overdue = p.vigil.Pass(checkEvery, s.cfg.ReplaceAfter, logs.Placement(), away) // Time in which it was frozen does not count.
		if check%checksPerRoom == 0 {
			found.stored = sizeOf(filepath.Join(p.cfg.Dir, "store"))
			found.room = p.room(found.stored)
		}
		s.checkup.Store(new(found))
		p.handOver(ctx, found.signs, peers, away)
	}
}

// takeTimings reports false if ctx has ended.
func (p *physician) takeTimings(ctx context.Context) bool {
	began := time.Now()
	used := processorTime()
	var late time.Duration
	timings := 0
	for ; timings == 0 || time.Since(began) < checkEvery-timeEvery/2; timings++ {
		due := time.Now().Add(timeEvery/2 + rand.N(timeEvery))
		if !pause.For(ctx, time.Until(due)) {
			return false
		}
		late += time.Since(due)
		p.disk.Add(p.logs.WriteTime())
	}
	// A server that gets its cores and uses them is only busy, and its work would make the others busier still.
	if processorTime()-used > time.Since(began)*time.Duration(min(p.cfg.cores, runtime.GOMAXPROCS(0)))/2 {
		late = 0
	}
	p.processor.Add(late / time.Duration(timings))
	return true
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// link is the round trip to the quicker half of the peers, which a few slow or dead ones do not change.
func (p *physician) link() time.Duration {
	trips := []time.Duration{0} // to itself
	for _, peer := range p.members.others() {
		trips = append(trips, peer.pulse.roundTrip())
	}
	slices.Sort(trips)
	return trips[len(trips)/2]
}

// room estimates how many more shards fit in memory and on the disk, by those that the server has.
func (p *physician) room(stored int64) int {
	var held int64
	for _, s := range p.logs.Placement().Streams {
		if !s.Light && s.To != p.cfg.Name && slices.Contains(s.Owners, p.cfg.Name) {
			held++
		}
	}
	return usage{
		shards: held, kept: p.memory.Pressing(), mayKeep: p.cfg.Memory.SoftLimit(),
		stored: stored, free: p.cfg.reserve().free(),
	}.room()
}

// A usage is what a server's shards take, in bytes of memory and of disk.
type usage struct{ shards, kept, mayKeep, stored, free int64 }

func (u usage) room() int {
	if u.shards == 0 { // The first shows how large they are.
		return 1
	}
	inMemory := u.shards * (u.mayKeep - u.kept) / max(1, u.kept)
	forMerges := u.stored / 4
	onDisk := u.shards * (u.free - forMerges) / max(1, u.stored)
	return int(max(0, min(inMemory, onDisk, maxShards)))
}

// handOver tells the cluster when this server has become slow, or well again.
func (p *physician) handOver(ctx context.Context, own vitals.Signs, peers []vitals.Signs, away []string) {
	self := p.logs.Placement().Member(p.cfg.Name)
	if self == nil {
		return
	}
	verdict := p.judge.Verdict(self.Slow, own, peers)
	if verdict == "" && self.Slow == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	switch slow, err := p.logs.SetSlow(ctx, verdict, away); {
	case err != nil || slow == (self.Slow != ""): // The next check tries again.
	case slow:
		p.log.Warn("this server is much slower than the others, and hands over what it leads until that ends; check its machine",
			"in", verdict, "timers_late", own[vitals.Processor], "sync", own[vitals.Disk], "round_trip", own[vitals.Link])
	default:
		p.log.Info("this server takes its share of the work again")
	}
}
