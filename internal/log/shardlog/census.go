package shardlog

import (
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	censusSubject  = "census"
	censusInterval = 500 * time.Millisecond
	// censusLife is how long a member's word about its replicas is believed.
	censusLife = 4 * censusInterval
)

// Replica is one member's copy of a stream, by its own word.
type Replica struct {
	Member  string `json:"member"`
	Leading bool   `json:"leading,omitempty"`
	Whole   bool   `json:"whole"`           // It follows a leader, and has all that was committed a moment ago.
	Holed   bool   `json:"holed,omitempty"` // It would be whole, but that its member has a hole in some stream.
	Entries uint64 `json:"entries"`
}

// census is what the members have lately said about their replicas.
type census struct {
	holed atomic.Bool // This member has a hole, so none of its replicas counts as whole.

	mu    sync.Mutex
	heard map[string]tally // By member.
}

type tally struct {
	Member   string             `json:"member"`
	Replicas map[string]Replica `json:"replicas"` // By stream.
	at       time.Time
}

// Replicas returns the copies of a stream on the members that are in touch with this one.
func (l *Log) Replicas(stream string) (replicas []Replica) {
	for _, t := range l.tallies() {
		if r, ok := t.Replicas[stream]; ok {
			replicas = append(replicas, r)
		}
	}
	return replicas
}

// Progress is the share of a stream's entries that a member has.
func (l *Log) Progress(stream, member string) float64 {
	var has, most uint64
	for _, r := range l.Replicas(stream) {
		most = max(most, r.Entries)
		if r.Member == member {
			if r.Whole {
				return 1
			}
			has = r.Entries
		}
	}
	return float64(has) / float64(max(1, most))
}

// tallies returns those that are still believed, by member.
func (l *Log) tallies() (fresh []tally) {
	l.census.mu.Lock()
	defer l.census.mu.Unlock()
	for _, m := range l.Members() {
		if t, ok := l.census.heard[m.Name]; ok && time.Since(t.at) < censusLife {
			fresh = append(fresh, t)
		}
	}
	return fresh
}

func (l *Log) followCensus() error {
	l.census.heard = map[string]tally{}
	_, err := l.conn.Subscribe(censusSubject, func(m *nats.Msg) {
		t := tally{at: time.Now()}
		if json.Unmarshal(m.Data, &t) == nil {
			l.census.mu.Lock()
			defer l.census.mu.Unlock()
			l.census.heard[t.Member] = t
		}
	})
	return err
}

// takeCensus tells all members about this one's replicas, until Close.
func (l *Log) takeCensus() {
	due := map[string]uint64{} // What was committed at the last count.
	for {
		t := tally{Member: l.cfg.Name, Replicas: map[string]Replica{}}
		for name, s := range l.streams {
			if state, held := l.replicaState(s); held {
				led, leading := l.standing(name)
				before, counted := due[name]
				current, holed := led && counted && state.LastSeq >= before, l.census.holed.Load()
				t.Replicas[name] = Replica{Member: t.Member, Leading: leading, Whole: current && !holed, Holed: current && holed, Entries: state.Msgs}
			}
			due[name], _ = s.watch()
		}
		data, _ := json.Marshal(t)              // It holds nothing that could fail.
		_ = l.conn.Publish(censusSubject, data) // There is always a next one.
		if l.pause(l.life, censusInterval) != nil {
			return
		}
	}
}

// standing says whether this member votes in a stream's group and knows its leader, and whether it is that.
func (l *Log) standing(stream string) (led, leading bool) {
	if l.cfg.alone() {
		return true, true
	}
	node := raftNode(l.broker.running.Load(), stream)
	if node == nil {
		return false, false
	}
	return !node.Leaderless() && slices.Contains(node.VotingPeerNames(), node.ID()), node.Leader()
}
