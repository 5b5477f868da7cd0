package consensus_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"vouch/internal/log/consensus"
	"vouch/internal/log/consensus/consensustest"
	"vouch/internal/log/placement"
)

const second = 1000

var streams = []string{"x", "y"}

type member = consensustest.Member

// A world is a cluster under load, and the record of all that its members have acknowledged or given a reader.
type world struct {
	*consensustest.Cluster
	t      *testing.T
	now    int64
	events map[int64][]func()
	log    bytes.Buffer

	entries  int
	known    map[consensus.History]*record
	readers  map[*member]*reader
	trimming bool
	forks    []string // What would be failures, in a control.
	control  bool
}

// A record is one history, by stream.
type record struct {
	data      [2]map[uint64]string
	positions [2]map[string]uint64
	acked     [2]uint64 // The last position.
}

type reader struct {
	node    *consensus.Node
	history consensus.History
	next    [2]uint64
	acks    [2]int
}

func newWorld(t *testing.T, seed uint64, founders int) *world {
	w := &world{t: t, events: map[int64][]func(){}, known: map[consensus.History]*record{}, readers: map[*member]*reader{}, trimming: true}
	timed := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Int64("ms", w.now)
		}
		return a
	}
	w.Cluster = consensustest.New(consensustest.World{
		Now: func() int64 { return w.now }, After: func(ms int64, f func()) { w.events[w.now+ms] = append(w.events[w.now+ms], f) },
		Rand: rand.New(rand.NewPCG(seed, 0)), Fail: w.fail, Logger: slog.New(slog.NewTextHandler(&w.log, &slog.HandlerOptions{ReplaceAttr: timed})),
	}, strings.Split("abcdefg"[:founders], ""), streams)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("seed %d:\n%s%s", seed, &w.log, w.describe())
		}
	})
	return w
}

// started returns a world in which every member has had entries acknowledged.
func started(t *testing.T, seed uint64, founders int) *world {
	w := newWorld(t, seed, founders)
	w.start(w.Members...)
	w.settle()
	return w
}

func (w *world) fail(format string, args ...any) {
	if w.control {
		w.forks = append(w.forks, fmt.Sprintf(format, args...))
		return
	}
	w.t.Fatalf("at %d ms: %s", w.now, fmt.Sprintf(format, args...))
}

func (w *world) note(what string, who ...*member) { w.Logger.Info("=== "+what, "who", who) }

func (w *world) describe() (text string) {
	for _, m := range w.Members {
		for stream := 0; m.Node != nil && stream <= len(streams); stream++ {
			text += fmt.Sprintf("%s %s owners %v: %+v\n", m, m.Node.History(), m.Node.Placement().Streams[stream].Group(), m.Node.Status(stream).Replicas[m.Config.Name])
		}
	}
	return text
}

func (w *world) start(members ...*member) {
	w.note("start", members...)
	for _, m := range members {
		m.Start()
	}
}

func (w *world) stop(members ...*member) {
	w.note("stop", members...)
	for _, m := range members {
		m.Stop()
	}
}

func (w *world) wipe(members ...*member) {
	w.stop(members...)
	w.note("wipe", members...)
	for _, m := range members {
		m.Disk = consensustest.Disk{}
	}
}

func (w *world) run(ms int64) {
	for end := w.now + ms; w.now < end; w.now++ {
		for i := 0; i < len(w.events[w.now]); i++ {
			w.events[w.now][i]()
		}
		delete(w.events, w.now)
		if w.now%25 == 0 {
			w.use(w.Members[w.Rand.IntN(len(w.Members))])
		}
	}
}

// await returns how long it took.
func (w *world) await(what string, so func() bool) int64 {
	w.t.Helper()
	began := w.now
	for ; !so(); w.run(10) {
		if w.now > began+60*second {
			w.t.Fatalf("at %d ms: gave up waiting until %s", w.now, what)
		}
	}
	return w.now - began
}

// use does what a server does with its log.
func (w *world) use(m *member) {
	if m.Running() && m.Node.Err() != nil {
		w.stop(m)
	}
	if !m.Running() || !m.Node.Joined() {
		return
	}
	r, stream := w.readerOf(m), w.Rand.IntN(len(streams))
	w.entries++
	data := fmt.Sprint(w.entries, strings.Repeat(".", w.Rand.IntN(300)))
	m.Propose(stream, consensus.Proposal{Kind: consensus.Append, Data: []byte(data)}, 5*second, func(result consensus.Result) {
		if result.Outcome == consensus.Committed {
			w.saw(r.history, stream, result.Position, data)
			w.known[r.history].acked[stream] = max(w.known[r.history].acked[stream], result.Position)
			r.acks[stream]++
		}
	})
	w.read(m, stream)
	if w.trimming && w.Rand.IntN(50) == 0 && r.next[stream] > 40 {
		m.Propose(stream, consensus.Proposal{Kind: consensus.Trim, Position: r.next[stream] - w.Rand.Uint64N(40)}, second, func(consensus.Result) {})
	}
	if m.Node.Status(len(streams)).Leader == m.Config.Name {
		w.change(m, func(next *placement.Map) {
			next.Advance(m.Node.Health(), func(name string) bool { return !m.Node.Counts(name) })
		})
	}
}

func (w *world) readerOf(m *member) *reader {
	if r := w.readers[m]; r == nil || r.node != m.Node || r.history != m.Node.History() {
		w.readers[m] = &reader{node: m.Node, history: m.Node.History(), next: [2]uint64{1, 1}}
	}
	return w.readers[m]
}

func (w *world) read(m *member, stream int) {
	r := w.readerOf(m)
	entries, trimmed := m.Read(stream, r.next[stream])
	for _, data := range entries {
		if len(data) > 0 { // A recovery may blank what was damaged.
			w.saw(r.history, stream, r.next[stream], string(data))
		}
		r.next[stream]++
	}
	if trimmed {
		r.next[stream] = max(r.next[stream], m.Node.First(stream))
	}
}

// saw holds a history to one entry at each position, and to one position for each entry.
func (w *world) saw(h consensus.History, stream int, position uint64, data string) {
	if w.known[h] == nil {
		w.known[h] = &record{data: [2]map[uint64]string{{}, {}}, positions: [2]map[string]uint64{{}, {}}}
	}
	r := w.known[h]
	if was, ok := r.data[stream][position]; ok && was != data {
		w.fail("%s@%d is both %.8s and %.8s", streams[stream], position, was, data)
	}
	if was, ok := r.positions[stream][data]; ok && was != position {
		w.fail("%.8s is in %s at both %d and %d", data, streams[stream], was, position)
	}
	r.data[stream][position], r.positions[stream][data] = data, position
}

func (w *world) change(m *member, edit func(*placement.Map)) {
	next := m.Node.Placement().Clone()
	edit(&next)
	if !reflect.DeepEqual(next, m.Node.Placement()) {
		next.Version++
		data, _ := json.Marshal(next)
		m.Propose(len(streams), consensus.Proposal{Kind: consensus.AppendAt, Position: next.Version, Data: data}, second, func(consensus.Result) {})
	}
}

// insist makes a change through a member until that sees it made.
func (w *world) insist(through *member, what string, edit func(*placement.Map) error, made func(placement.Map) bool) {
	w.note(what)
	w.await(what, func() bool {
		w.change(through, func(next *placement.Map) { _ = edit(next) })
		return made(through.Node.Placement())
	})
}

func (w *world) join(through *member) *member {
	name := fmt.Sprint("new", len(w.Members))
	w.insist(through, name+" joins", func(p *placement.Map) error { return p.Join(name, name, "") }, func(p placement.Map) bool { return p.Knows(name) })
	m := w.Add(name, through.Node.Placement())
	w.start(m)
	return m
}

func (w *world) leave(through, leaver *member) {
	name := leaver.Config.Name
	w.insist(through, name+" leaves", func(p *placement.Map) error { return p.Leave(name) }, func(p placement.Map) bool { return p.HasRemoved(name) || p.Member(name).Leaving })
}

func (w *world) running() []*member {
	return slices.DeleteFunc(slices.Clone(w.Members), func(m *member) bool { return !m.Running() })
}

// progress returns how long it takes until each of the members has had another entry acknowledged in every stream.
func (w *world) progress(members ...*member) int64 {
	w.t.Helper()
	before := map[*reader][2]int{}
	for _, m := range members {
		before[w.readerOf(m)] = w.readerOf(m).acks
	}
	return w.await(fmt.Sprint(members, " make progress"), func() bool {
		return !slices.ContainsFunc(members, func(m *member) bool {
			r := w.readerOf(m)
			return r.acks[0] == before[r][0] || r.acks[1] == before[r][1]
		})
	})
}

// timeAcks returns how long the slowest of the members takes to append to every stream.
func (w *world) timeAcks(members ...*member) int64 {
	left := len(members) * len(streams)
	for _, m := range members {
		for stream := range streams {
			m.Propose(stream, consensus.Proposal{Kind: consensus.Append}, 60*second, func(consensus.Result) { left-- })
		}
	}
	return w.await("they have their acks", func() bool { return left == 0 })
}

// settle waits until all members are running in one history, and each stream is whole on its owners and nowhere
// else. Each owner must then read for itself all that the history has acknowledged, but for what is trimmed.
func (w *world) settle() {
	w.t.Helper()
	w.await("the cluster has settled", func() bool {
		running := w.running()
		return !slices.ContainsFunc(running, func(m *member) bool {
			n := m.Node
			return !n.Joined() || n.History() != running[0].Node.History() || n.Placement().Unsettled(n.Health()) != "" ||
				len(n.Placement().Members) != len(running) || len(n.Status(0).Replicas) != len(n.Placement().Streams[0].Owners)
		})
	})
	w.progress(w.running()...)
	for _, m := range w.running() {
		w.readers[m] = nil
		for stream, acked := range w.known[m.Node.History()].acked {
			if slices.Contains(m.Node.Placement().Streams[stream].Owners, m.Config.Name) {
				w.await(m.String()+" has read everything", func() bool {
					w.read(m, stream)
					return w.readers[m].next[stream] > acked
				})
			}
		}
	}
}

// recover is what an operator does. The new history must keep what the plan says that it keeps.
func (w *world) recover(through *member, without ...string) []consensus.Loss {
	var losses []consensus.Loss
	w.await("a recovery can be planned", func() bool {
		var err error
		losses, err = through.Node.PlanRecovery(without)
		return through.Node.Joined() && err == nil
	})
	for _, l := range losses { // The plan may not excuse itself from what the survivor has applied.
		if l.Stream == consensus.PlacementStream {
			continue
		}
		applied := through.Node.Status(slices.Index(streams, l.Stream)).Replicas[l.Survivor].Sure
		if l.Unsure > l.Kept-min(applied, l.Kept) {
			w.t.Fatalf("the survivor has applied %d entries, and the plan is %+v", applied, l)
		}
	}
	was := through.Node.History()
	through.Do(func(n *consensus.Node) { n.Recover(losses) })
	if w.known[was] == nil { // No entry had been committed.
		return losses
	}
	for stream, name := range streams {
		for position, data := range w.known[was].data[stream] {
			isUnsure := func(l consensus.Loss) bool {
				return l.Stream == name && l.Kept-l.Unsure < position && position <= l.Kept
			}
			if through.Node.Inherits(was, name, position) && !slices.ContainsFunc(losses, isUnsure) {
				w.saw(through.Node.History(), stream, position, data)
			}
		}
	}
	return losses
}
