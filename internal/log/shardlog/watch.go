package shardlog

import (
	"errors"
	"slices"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"vouch/internal/log/shardlog/natsdisk"
)

const (
	tickInterval = time.Second
	// holeTicks is how long a hole must last. A trim during catch-up leaves one for a moment.
	holeTicks = 3
	// haltTicks is how long a Raft group may be missing or leaderless before we step in.
	haltTicks = 5
	// calmTicks is how long all must have been well before leaders change for the sake of balance.
	calmTicks = 3
	// rebuildInterval keeps a failing disk from taking its member out again and again.
	rebuildInterval = 10 * time.Minute
	// firstRebuildRetry follows an attempt whose barrier did not pass. It doubles up to rebuildInterval.
	firstRebuildRetry = 2 * time.Second
)

// watch keeps the guard informed, and restarts the server when it needs it.
func (l *Log) watch() {
	var holedFor, haltedFor, leaderlessFor, calmFor int
	var rebuildDue time.Time
	rebuildRetry := firstRebuildRetry
	var snapshotDue uint64 // The version of the layout from which the metadata needs a new snapshot.
	for l.pause(l.life, tickInterval) == nil {
		running := l.broker.running.Load()
		if running == nil { // It was removed while it restarted.
			return
		}
		if version := l.Layout().Version; version >= snapshotDue && snapshotMetadata(running, len(l.streams)) {
			snapshotDue = version + 1
			l.compacted.Store(true)
		}
		l.broker.dialOnly(l.Members())
		groups := raftGroups(running)
		holedFor = streak(holedFor, l.hasHole(running))
		haltedFor = streak(haltedFor, l.isHalted(running, len(groups)))
		leaderlessFor = streak(leaderlessFor, anyLeaderless(groups))
		if leaderlessFor > 0 && leaderlessFor%haltTicks == 0 {
			l.countEmptyVotes(running)
		}
		if holedFor == holeTicks {
			l.cfg.Logger.Error("a replica of the log has a hole; reading those entries from peers")
		}
		advice, err := l.guard.Tick(l.life, l.marks(groups), holedFor >= holeTicks)
		l.census.holed.Store(holedFor >= holeTicks || advice.StepDown)
		if calmFor = streak(calmFor, advice.Calm); calmFor >= calmTicks {
			l.handOver(running)
		}
		if advice.StepDown {
			for name := range l.streams {
				_ = running.JetStreamStepdownStream(server.DEFAULT_GLOBAL_ACCOUNT, name) // Tried again next tick.
			}
		}
		switch {
		case err != nil:
			l.cfg.Logger.Error("the log's disk takes no writes", "err", err)
		case l.Layout().HasRemoved(l.cfg.Name):
			l.broker.stop() // Or NATS would take it back in after a while.
			return
		case haltedFor >= haltTicks:
			l.cfg.Logger.Error("the log's server has halted; restarting it")
			l.restart()
			haltedFor = 0
		case leaderlessFor >= haltTicks && l.unstick(running, advice.StepDown):
			l.restart()
			leaderlessFor = 0
		case advice.Rebuild && leaderlessFor == 0 && time.Now().After(rebuildDue):
			l.cfg.Logger.Warn("leaving the log to rebuild a replica that has a hole")
			l.restart()
			holedFor = 0
			if l.guard.Holed() {
				rebuildDue, rebuildRetry = time.Now().Add(rebuildRetry), min(2*rebuildRetry, rebuildInterval)
			} else {
				rebuildDue, rebuildRetry = time.Now().Add(rebuildInterval), firstRebuildRetry
			}
		}
	}
}

func anyLeaderless(groups map[string]server.RaftzGroup) bool {
	for _, group := range groups {
		if group.Leader == "" {
			return true
		}
	}
	return false
}

func streak(n int, goesOn bool) int {
	if goesOn {
		return n + 1
	}
	return 0
}

// isHalted says whether the server has given up a Raft group, or all of
// JetStream. It does so for good after a failed write, as on a full disk.
func (l *Log) isHalted(running *server.Server, groups int) bool {
	if !running.JetStreamEnabled() {
		return true
	}
	if l.cfg.alone() {
		return running.Healthz(nil).Error != ""
	}
	want := 1 // The metadata's.
	for name := range l.streams {
		if running.JetStreamIsStreamAssigned(server.DEFAULT_GLOBAL_ACCOUNT, name) {
			want++
		}
	}
	return groups < want
}

// restart takes the server through the guard again. Appends and reads wait meanwhile.
func (l *Log) restart() {
	l.broker.stop()
	for _, s := range l.streams {
		s.unreadable.Store(0)
	}
	for {
		err := l.guard.Admit(l.life)
		if err == nil {
			err = l.broker.start(l.Members())
		}
		if err == nil {
			l.guard.Started()
			return
		}
		if errors.Is(err, ErrRemoved) || l.pause(l.life, tickInterval) != nil {
			return
		}
		l.cfg.Logger.Error("cannot restart the log's server", "err", err)
	}
}

// hasHole says whether a local replica lacks an entry between its first and last.
func (l *Log) hasHole(running *server.Server) bool {
	for _, s := range l.streams {
		store := replica(running, s.name)
		if store == nil || !running.JetStreamIsStreamCurrent(server.DEFAULT_GLOBAL_ACCOUNT, s.name) {
			continue
		}
		var state server.StreamState
		store.FastState(&state)
		if state.NumDeleted > 0 {
			return true
		}
		if at := s.unreadable.Load(); at > 0 && state.FirstSeq <= at && at <= state.LastSeq {
			if _, err := loadEntry(store, at); err != nil {
				return true
			}
		}
	}
	return false
}

// raftGroups returns the Raft groups that are at work on a server, by name.
func raftGroups(running *server.Server) map[string]server.RaftzGroup {
	groups := map[string]server.RaftzGroup{}
	if running == nil {
		return groups
	}
	for _, account := range []string{server.DEFAULT_SYSTEM_ACCOUNT, server.DEFAULT_GLOBAL_ACCOUNT} {
		for name, group := range (*running.Raftz(&server.RaftzOptions{AccountFilter: account}))[account] {
			if group.WALError == nil && group.State != server.Closed.String() {
				groups[name] = group
			}
		}
	}
	return groups
}

// marks returns what each Raft log holds for good: synced, and committed.
func (l *Log) marks(groups map[string]server.RaftzGroup) natsdisk.Marks {
	marks := natsdisk.Marks{}
	if l.cfg.UnsafeNoSync {
		return marks
	}
	for name, group := range groups {
		marks[name] = min(group.Committed, group.PIndex)
	}
	for _, s := range l.Layout().Streams {
		// NATS is about to delete the log of a copy that moves away, and that is no damage.
		if node := raftNode(l.broker.running.Load(), s.Name); node != nil && !slices.Contains(s.Holders, l.cfg.Name) {
			delete(marks, node.Group())
		}
	}
	return marks
}
