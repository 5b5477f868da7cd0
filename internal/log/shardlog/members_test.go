package shardlog

import (
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/internal/log/shardlog/layout"
	"vouch/tools/testkit"
)

// TestMembership runs each scenario on processes under load. Afterwards each stream
// must be on its three holders alone, and each must have every acknowledged entry.
func TestMembership(t *testing.T) {
	slots := make(chan struct{}, 5) // As in TestFaults.
	var wg sync.WaitGroup
	for name, scenario := range changes {
		wg.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			t.Run(name, func(t *testing.T) {
				cl := newCluster(t, scenario.founders, "w", "x", "y", "z")
				start(cl.members...)
				cl.startLoad()
				cl.progress(3, cl.members...)
				left := scenario.run(cl, cl.members)
				settled := cl.awaitSettled(left...)
				cl.progress(3, left...)
				cl.stopLoad()
				cl.check("Read", left...)
				for stream := range cl.acks {
					cl.checkStream("ReadOwn", stream, cl.named(settled.Stream(stream).Holders...)...)
				}
			})
		})
	}
	wg.Wait()
}

// Each scenario returns the members that should be left. Of six founders, the
// first three hold w, y and the layout, and the others x and z.
var changes = map[string]struct {
	founders int
	run      func(cl *cluster, m []*process) []*process
}{
	"two join and two founders leave": {3, func(cl *cluster, m []*process) []*process {
		cl.trimmed["x"] = 5
		must(cl.t, m[0].call("Trim", Request{Stream: "x", From: 5}, new(bool)))
		d, e := cl.join(m[0], "d"), cl.join(m[1], "e")
		cl.leave(d, m[0])
		cl.leave(d, m[1])
		cl.awaitSettled(m[2], d, e)
		kill(m[0])
		m[0].wipe() // With no memory, and a list of members of which one is left.
		m[0].start()
		await(cl.t, "a is turned away", func() bool { return strings.Contains(cl.output.String(), "a cannot open: "+ErrRemoved.Error()) })
		return []*process{m[2], d, e}
	}},
	"one of three is replaced": {3, func(cl *cluster, m []*process) []*process {
		kill(m[1])
		if err := m[0].call("Leave", Request{Member: Member{Name: "b"}}, new(bool)); err == nil {
			cl.t.Error("the cluster agreed to shrink to two")
		}
		d := cl.join(m[0], "d")
		cl.leave(m[0], m[1])
		cl.awaitSettled(m[0], m[2], d)
		expectNoCalls(cl.t, m[1].cfg.self().Addr)
		return []*process{m[0], m[2], d}
	}},
	"one of three is replaced after another was killed as it saved a stream's settings": {3, func(cl *cluster, m []*process) []*process {
		m[2].snapshot()
		kill(m[1], m[2])
		m[2].tearSettings()
		left := cl.replace(m[1], m[0], m[2])
		cl.expectNoDamage()
		return left
	}},
	"one of three is replaced while another has a damaged entry": {3, func(cl *cluster, m []*process) []*process {
		m[2].snapshot()
		kill(m[1], m[2])
		m[2].damage(streamBlock, flipBit)
		return cl.replace(m[1], m[0], m[2])
	}},
	"the destination of a move is lost for good": {3, func(cl *cluster, m []*process) []*process {
		d := cl.enrol(m[0], "d")
		d.start()
		cl.awaitMove(m[0])
		kill(d)
		cl.leave(m[0], d)
		return m
	}},
	"the source of a move is lost for good": {4, func(cl *cluster, m []*process) []*process {
		cl.leave(m[0], m[3])
		cl.awaitMove(m[0])
		kill(m[3])
		return m[:3]
	}},
	"the leader is lost for good once the destination votes, but has nothing": {4, func(cl *cluster, m []*process) []*process {
		cl.awaitSettled(m...) // d now leads x, which will go to c.
		m[2].pause()
		cl.leave(m[0], m[3])
		time.Sleep(1500 * time.Millisecond)
		kill(m[3])
		m[2].resume()
		return m[:3]
	}},
	"a holder that was to stay is lost for good as a move begins": {3, func(cl *cluster, m []*process) []*process {
		d := cl.enrol(m[0], "d")
		d.start()
		var s Survey
		await(cl.t, "a move is decided", func() bool {
			s = Survey{}
			return m[0].call("Survey", Request{}, &s) == nil && s.Layout.Uses("d")
		})
		kill(cl.members...) // NATS places nothing on a member that it has not heard from since it started.
		moving := s.Layout.Streams[slices.IndexFunc(s.Layout.Streams, layout.Stream.Moving)]
		lost := cl.named(moving.Holders...)[0]
		left := slices.DeleteFunc(slices.Clone(cl.members), func(p *process) bool { return p == lost })
		start(left...)
		d.awaitOpen()
		cl.leave(d, lost)
		return left
	}},
	"a removed member gets back into the metadata's group": {4, func(cl *cluster, m []*process) []*process {
		cl.leave(m[0], m[3])
		cl.awaitSettled(m[:3]...)
		kill(m...) // NATS forgets whom it removed.
		start(m[:3]...)
		cl.awaitSettled(m[:3]...)
		m[3].wipe()
		m[3].cfg.ForceJoin = true // As if the guard had let it in a moment before its removal.
		m[3].start()
		time.Sleep(3 * tickInterval)
		return m[:3]
	}},
	"the destination of a move is wiped": {3, func(cl *cluster, m []*process) []*process {
		d := cl.enrol(m[0], "d")
		d.start()
		cl.awaitMove(m[0])
		kill(d)
		d.wipe()
		d.start()
		return append(m, d)
	}},
	"all are killed in mid-move": {4, func(cl *cluster, m []*process) []*process {
		cl.leave(m[0], m[3])
		cl.awaitMove(m[0])
		kill(m...)
		start(m...)
		return m[:3]
	}},
	"one returns with a disk from before a change": {4, func(cl *cluster, m []*process) []*process {
		restore := m[0].backUp(false)
		e := cl.join(m[0], "e")
		cl.leave(e, m[1])
		cl.awaitSettled(m[0], m[2], m[3], e)
		kill(m[0], m[1])
		restore()
		m[0].start()
		return []*process{m[0], m[2], m[3], e}
	}},
	"of six, all are killed and one of each three stays dead": {6, func(cl *cluster, m []*process) []*process {
		kill(m...)
		start(m[1], m[2], m[4], m[5])
		cl.progress(3, m[1], m[2], m[4], m[5])
		start(m[0], m[3])
		return m
	}},
	"of six, an old disk waits for its own two and not for a majority": {6, func(cl *cluster, m []*process) []*process {
		kill(m[5])
		restore := m[4].backUp(false)
		cl.progress(10, m[3], m[4])
		m[3].pause()
		kill(m[4])
		restore()
		start(m[4], m[5])
		holdsBack(cl, m[4])
		m[3].resume()
		return m
	}},
	"two that took over the copies are wiped and joined by force": {3, func(cl *cluster, m []*process) []*process {
		d, e := cl.join(m[0], "d"), cl.join(m[0], "e")
		cl.leave(d, m[1])
		cl.leave(d, m[2])
		cl.awaitSettled(m[0], d, e)
		cl.stopLoad()
		cl.check("ReadOwn", m[0])
		time.Sleep(2 * tickInterval) // The survivor must have compacted the moves out of its metadata log.
		kill(d, e)
		for _, p := range []*process{d, e} {
			p.wipe()
			p.cfg.ForceJoin = true
		}
		start(d, e)
		cl.startLoad()
		return []*process{m[0], d, e}
	}},
	"of six, two of one three are wiped and joined by force": {6, func(cl *cluster, m []*process) []*process {
		cl.stopLoad()
		cl.checkStream("ReadOwn", "x", m[5])
		cl.checkStream("ReadOwn", "z", m[5])
		kill(m[3], m[4])
		for _, p := range m[3:5] {
			p.wipe()
			p.cfg.ForceJoin = true
		}
		start(m[3], m[4])
		cl.startLoad()
		return m
	}},
	"of six, two of one three are moved to new disks": {6, func(cl *cluster, m []*process) []*process {
		kill(m[3], m[4])
		m[3].backUp(false)()
		m[4].backUp(false)()
		start(m[3], m[4])
		return m
	}},
}

// expectNoCalls fails if the cluster still dials a removed member, whose address another cluster may come to use.
func expectNoCalls(t testing.TB, addr string) {
	time.Sleep(3 * tickInterval)
	ln, err := net.Listen("tcp", addr)
	must(t, err)
	time.AfterFunc(3*time.Second, func() { ln.Close() }) // NATS dials once a second.
	if conn, err := ln.Accept(); err == nil {
		conn.Close()
		t.Error("a removed member's address is still being dialled")
	}
}

// enrol makes a new member known to the cluster. It takes load once it is started.
func (c *cluster) enrol(through *process, name string) *process {
	self, joined := Member{Name: name, Addr: testkit.LogAddress(c.t)}, new(layout.Layout)
	through.awaitOpen()
	must(c.t, through.call("Join", Request{Member: self}, joined))
	cfg := Config{Name: name, Dir: filepath.Join(filepath.Dir(through.cfg.Dir), name), Members: []Member{self}, Joined: joined, Streams: through.cfg.Streams}
	p := &process{t: c.t, cfg: cfg, socket: socketPath(cfg), output: c.output}
	c.stopLoad()
	c.members = append(slices.Clip(c.members), p)
	c.startLoad()
	return p
}

func (c *cluster) join(through *process, name string) *process {
	p := c.enrol(through, name)
	p.start()
	p.awaitOpen()
	return p
}

func (c *cluster) leave(through, leaver *process) {
	must(c.t, through.call("Leave", Request{Member: Member{Name: leaver.cfg.Name}}, new(bool)))
}

// replace starts the killed member again, and has a new one take over from the lost one. It returns those that are left.
func (c *cluster) replace(lost, running, killed *process) []*process {
	killed.start()
	killed.awaitOpen()
	time.Sleep(2 * tickInterval) // It must have told the others what it makes of its disk.
	d := c.join(running, "d")
	c.leave(running, lost)
	return []*process{running, killed, d}
}

func (c *cluster) named(names ...string) []*process {
	return slices.DeleteFunc(slices.Clone(c.members), func(p *process) bool { return !slices.Contains(names, p.cfg.Name) })
}

// awaitMove returns once some stream has a replica at the destination of its move, and still one at the source.
func (c *cluster) awaitMove(observer *process) {
	c.t.Helper()
	await(c.t, "a copy is on its way", func() bool {
		var s Survey
		return observer.call("Survey", Request{}, &s) == nil && slices.ContainsFunc(s.Layout.Streams, func(stream layout.Stream) bool {
			return stream.Moving() && slices.ContainsFunc(s.Replicas[stream.Name], func(r Replica) bool { return r.Member == stream.To })
		})
	})
}

// awaitSettled returns once these are all the members, by each one's own word, and
// each stream has whole replicas on its holders alone, of which the first leads.
func (c *cluster) awaitSettled(members ...*process) layout.Layout {
	c.t.Helper()
	var s Survey
	defer func() {
		if c.t.Failed() {
			c.t.Logf("the last survey: %+v", s)
		}
	}()
	for _, p := range members {
		await(c.t, p.cfg.Name+" sees the cluster settled", func() bool {
			s = Survey{}
			if p.call("Survey", Request{}, &s) != nil || s.Layout.Due() > 0 || s.Voters != len(members) || !slices.Equal(c.named(s.Layout.Voters()...), members) {
				return false
			}
			return !slices.ContainsFunc(s.Layout.Streams, func(stream layout.Stream) bool {
				replicas := s.Replicas[stream.Name]
				return len(replicas) != layout.Copies || slices.ContainsFunc(replicas, func(r Replica) bool {
					return !r.Whole || !slices.Contains(stream.Holders, r.Member) || r.Leading != (r.Member == stream.Holders[0])
				})
			})
		})
	}
	return s.Layout
}
