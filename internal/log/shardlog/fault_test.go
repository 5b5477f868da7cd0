package shardlog

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// TestFaults runs each scenario on three processes under load. Afterwards all
// three must take appends again, and hold every acknowledged entry themselves.
func TestFaults(t *testing.T) {
	// Scenarios mostly wait for timers, so more of them run at once than -parallel allows.
	slots := make(chan struct{}, 8)
	var wg sync.WaitGroup
	for name, scenario := range scenarios {
		wg.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			t.Run(name, func(t *testing.T) {
				cl := loadedCluster(t)
				scenario(cl, cl.members[0], cl.members[1], cl.members[2])
				cl.progress(5, cl.members...)
				cl.check("Read", cl.members...)
				cl.check("ReadOwn", cl.members...)
			})
		})
	}
	wg.Wait()
}

func loadedCluster(t *testing.T) *cluster {
	cl := newCluster(t, 3, faultStreams...)
	start(cl.members...)
	cl.startLoad()
	cl.progress(5, cl.members...)
	return cl
}

// TestAnOldDiskForksTheLogWithoutTheGuard is the control of the scenarios below.
func TestAnOldDiskForksTheLogWithoutTheGuard(t *testing.T) {
	t.Parallel()
	cl := loadedCluster(t)
	a, b, c := cl.members[0], cl.members[1], cl.members[2]
	b.cfg.ForceJoin, c.cfg.ForceJoin = true, true
	loseTheOnlyWitness(cl, a, b, c, func() func() { return b.backUp(false) })
	cl.progress(10, b, c)
	if len(cl.forked()) == 0 {
		t.Fatal("no position was acknowledged twice, so the scenario proves nothing about the guard")
	}
	t.Logf("%d positions were acknowledged twice", len(cl.forked()))
}

// loseTheOnlyWitness leaves some acknowledged entries on a and b alone, pauses a,
// and restarts c and b, whose disk has been spoiled. prepare runs before the
// entries are written, and returns what spoils the disk.
func loseTheOnlyWitness(cl *cluster, a, b, c *process, prepare func() (spoil func())) {
	kill(c)
	spoil := prepare()
	cl.progress(10, a, b)
	a.pause()
	kill(b)
	spoil()
	start(b, c)
}

// holdsBack checks that b stays out for longer than every wait of the guard and an election.
func holdsBack(cl *cluster, b *process) {
	cl.t.Helper()
	await(cl.t, "the guard objects", func() bool {
		return b.isOpen() || strings.Contains(cl.output.String(), `msg="held back from the log" member=`+b.cfg.Name)
	})
	time.Sleep(4 * time.Second)
	if b.isOpen() {
		cl.t.Fatal("a member with a bad disk joined, with nobody to vouch for it")
	}
}

func secondFailure(prepare func(b *process) (spoil func())) func(cl *cluster, a, b, c *process) {
	return func(cl *cluster, a, b, c *process) {
		loseTheOnlyWitness(cl, a, b, c, func() func() { return prepare(b) })
		holdsBack(cl, b)
		a.resume()
	}
}

func damageTwoAheadOfTheThird(cl *cluster, a, b, c *process) {
	a.snapshot()
	b.snapshot()
	cl.progress(2, c)
	kill(c)
	cl.progress(2, a, b)
	kill(a, b)
	for _, p := range []*process{a, b} {
		p.damage(streamBlock, func(f *os.File, _ int64) error { return flipBit(f, 6000) })
	}
	start(a, b, c)
}

func losePowerAfterATrim(cl *cluster, a, b, c *process) {
	for _, p := range cl.members {
		p.snapshot()
	}
	cl.progress(10, a, b, c)
	cl.mu.Lock()
	cl.trimmed["x"] = uint64(len(cl.acks["x"]))
	cl.mu.Unlock()
	must(cl.t, a.call("Trim", Request{Stream: "x", From: cl.trimmed["x"]}, new(bool)))
	cl.progress(3, a, b, c)
	kill(a, b, c)
	for _, p := range cl.members { // What was synced has been trimmed, and the rest is only in the Raft log.
		must(cl.t, os.RemoveAll(filepath.Join(p.cfg.Dir, filepath.Dir(streamBlock))))
	}
}

const (
	streamBlock    = "data/jetstream/$G/streams/x/msgs/1.blk"
	streamSettings = "data/jetstream/$G/streams/x/meta.inf"
	raftBlocks     = "data/jetstream/$SYS/_js_/S-*/msgs/*.blk"
	snapshots      = "data/jetstream/$SYS/_js_/S-*/snapshots/snap.*"
	guardsLedger   = "guard.json"
)

var scenarios = map[string]func(cl *cluster, a, b, c *process){
	"each is killed in turn": func(cl *cluster, a, b, c *process) {
		for _, p := range [][]*process{{a, b, c}, {b, c, a}, {c, a, b}} {
			kill(p[0])
			cl.progress(3, p[1:]...)
			cl.check("Read", p[1:]...)
			p[0].start()
			p[0].awaitOpen()
		}
	},
	"each is paused in turn": func(cl *cluster, a, b, c *process) {
		for _, p := range [][]*process{{a, b, c}, {b, c, a}, {c, a, b}} {
			p[0].pause()
			time.Sleep(3 * time.Second) // Its routes are dropped by then.
			cl.progress(3, p[1:]...)
			cl.check("Read", p[1:]...)
			p[0].resume()
			cl.progress(3, p[0])
		}
	},
	"all are killed": func(cl *cluster, a, b, c *process) {
		for range 2 {
			kill(a, b, c)
			start(a, b, c)
			cl.progress(30, a, b, c)
		}
		cl.expectNoDamage()
	},
	"all are killed as they save a stream's settings": func(cl *cluster, a, b, c *process) {
		for _, p := range cl.members {
			p.snapshot() // Or the Raft log would make up for a replica that NATS dropped.
		}
		kill(a, b, c)
		for _, p := range cl.members {
			p.tearSettings()
		}
		start(a, b, c)
		cl.progress(1, a, b, c)
		cl.expectNoDamage()
	},
	"all are killed and one stays dead": func(cl *cluster, a, b, c *process) {
		kill(a, b, c)
		start(a, b)
		cl.progress(5, a, b)
		cl.check("Read", a, b)
		c.start()
	},
	"all are killed and one is wiped": func(cl *cluster, a, b, c *process) {
		kill(c)
		cl.progress(10, a, b)
		kill(a, b)
		b.wipe()
		start(b, c, a)
	},
	"all are moved to new disks": func(cl *cluster, a, b, c *process) {
		kill(a, b, c)
		for _, p := range cl.members {
			p.backUp(false)()
		}
		start(a, b, c)
	},
	"one is wiped after a trim": func(cl *cluster, a, b, c *process) {
		cl.progress(10, a, b, c)
		cl.trimmed["x"] = 30
		must(cl.t, a.call("Trim", Request{Stream: "x", From: 30}, new(bool)))
		cl.progress(1, a, b, c)
		a.snapshot()
		c.snapshot()
		kill(b)
		b.wipe()
		b.start()
		b.awaitOpen()
		err := b.call("Read", Request{Stream: "x", From: 29, Through: 29}, new([]Entry))
		if err == nil || !strings.Contains(err.Error(), ErrTrimmed.Error()) {
			cl.t.Errorf("reading a trimmed entry: %v", err)
		}
	},
	"all lose power after a trim past their snapshots": func(cl *cluster, a, b, c *process) {
		losePowerAfterATrim(cl, a, b, c)
		start(a, b, c)
	},
	"all lose power after such a trim, and one stays dead": func(cl *cluster, a, b, c *process) {
		losePowerAfterATrim(cl, a, b, c)
		a.stall = "a power cut emptied"
		start(a, b)
		cl.progress(5, a, b)
		cl.check("ReadOwn", a, b)
		c.start()
	},
	"all lose power with several blocks unsynced": func(cl *cluster, a, b, c *process) {
		for _, p := range cl.members {
			p.snapshot()
		}
		for range 2 { // Into a second block, and short of the next snapshot.
			must(cl.t, cl.append(a, "x", 2<<20+1<<19, patience))
		}
		cl.check("ReadOwn", a, b, c)
		kill(a, b, c)
		for _, p := range cl.members {
			p.damage(streamBlock, func(f *os.File, _ int64) error { return f.Truncate(1 << 20) })
		}
		start(a, b, c)
		cl.progress(1, a, b, c)
		cl.expectNoDamage()
	},
	"one is wiped and another dies as it catches up": func(cl *cluster, a, b, c *process) {
		kill(b)
		b.wipe()
		b.start()
		await(cl.t, "b is let in", func() bool { return strings.Contains(cl.output.String(), "rebuilding the log") })
		kill(a)
		time.Sleep(3 * time.Second)
		a.start()
	},
	"two are wiped and joined by force": func(cl *cluster, a, b, c *process) {
		cl.stopLoad()
		cl.check("ReadOwn", a)
		kill(b, c)
		b.wipe()
		c.wipe()
		start(b, c)
		holdsBack(cl, b)
		kill(b, c)
		b.cfg.ForceJoin, c.cfg.ForceJoin = true, true
		start(b, c)
		cl.startLoad()
	},

	"second failure: an empty disk": secondFailure(func(b *process) func() { return b.wipe }),
	"second failure: an old copy":   secondFailure(func(b *process) func() { return b.backUp(false) }),
	"second failure: a bit flipped in the Raft log": secondFailure(func(b *process) func() {
		return func() { b.damage(raftBlocks, flipBit) }
	}),
	"second failure: the Raft log cut short": secondFailure(func(b *process) func() {
		return func() { b.damage(raftBlocks, cutToATenth) }
	}),
	"second failure: an old snapshot of the volume": func(cl *cluster, a, b, c *process) {
		restore := b.backUp(true)
		time.Sleep(4 * tickInterval) // c must have recorded a later count of b.
		secondFailure(func(*process) func() { return restore })(cl, a, b, c)
	},

	"bits flip in a snapshot, then in the ledger": func(cl *cluster, a, b, c *process) {
		b.snapshot()
		for _, files := range []string{snapshots, guardsLedger} {
			kill(b)
			b.damage(files, flipBit)
			b.start()
			b.awaitOpen()
		}
	},
	"bits flip in the entries of two while all are down": func(cl *cluster, a, b, c *process) {
		for _, p := range cl.members {
			p.snapshot() // Or the Raft log would make up for it.
		}
		kill(a, b, c)
		a.damage(streamBlock, flipBit)
		b.damage(streamBlock, flipBit)
		start(a, b, c)
	},
	"bits flip in the entries of two and the third lags": damageTwoAheadOfTheThird,
	"two stall between mending their entries and restarting": func(cl *cluster, a, b, c *process) {
		a.stall, b.stall = "mended a replica", "mended a replica"
		damageTwoAheadOfTheThird(cl, a, b, c)
	},
	"a bit flips in the entries of one that runs": func(cl *cluster, a, b, c *process) {
		for range 3 { // Fill the first block, and push it out of the cache.
			must(cl.t, cl.append(a, "x", 3<<20, patience))
		}
		cl.check("ReadOwn", b)
		b.damage(streamBlock, flipBit)
		await(cl.t, "b finds the hole", func() bool {
			cl.check("Read", b)
			time.Sleep(time.Second)
			return strings.Contains(cl.output.String(), "rebuilding the log")
		})
	},
	"a peer stalls as one with a hole leaves to rebuild": func(cl *cluster, a, b, c *process) {
		c.snapshot()
		kill(c)
		a.pause() // So that c passes no barrier, and starts with its hole.
		c.damage(streamBlock, flipBit)
		c.start()
		time.Sleep(5 * time.Second)
		a.resume()
		await(cl.t, "c leaves", func() bool { return strings.Contains(cl.output.String(), "rebuild") })
		a.pause()
		time.Sleep(7 * time.Second)
		a.resume()
		await(cl.t, "c is rebuilt after all", func() bool { return strings.Contains(cl.output.String(), "rebuilding the log") })
	},
	"a disk takes no writes for a while": func(cl *cluster, a, b, c *process) {
		must(cl.t, b.call("LimitFiles", Request{Through: 1}, new(bool)))
		await(cl.t, "b notices", func() bool { return strings.Contains(cl.output.String(), "takes no writes") })
		cl.progress(5, a, c)
		must(cl.t, b.call("LimitFiles", Request{Through: math.MaxUint64}, new(bool)))
	},
}

func (c *cluster) expectNoDamage() {
	c.t.Helper()
	if strings.Contains(c.output.String(), "damaged") {
		c.t.Error("a crash was taken for damage")
	}
}

// tearSettings leaves what a kill does between the two writes of an update: new settings, and the checksum of the old.
func (p *process) tearSettings() {
	path := filepath.Join(p.cfg.Dir, streamSettings)
	settings, err := os.ReadFile(path)
	must(p.t, err)
	must(p.t, os.WriteFile(path, bytes.Replace(settings, []byte("{"), []byte(`{"description":"new",`), 1), 0o600))
}

func (p *process) wipe() { must(p.t, os.RemoveAll(p.cfg.Dir)) }

// snapshot asks until one is taken: NATS refuses while it takes its own, or sends one.
func (p *process) snapshot() {
	await(p.t, p.cfg.Name+" takes a snapshot", func() bool { return p.call("Snapshot", Request{Stream: "x"}, new(bool)) == nil })
}

// backUp copies the member's directory, and returns what puts the copy in its
// place. A copy asVolume keeps the ledger's inode, like a snapshot of a device.
func (p *process) backUp(asVolume bool) (restore func()) {
	if p.cmd != nil {
		p.pause()
		defer p.resume()
		time.Sleep(100 * time.Millisecond) // Let its last system calls end.
	}
	backup := p.cfg.Dir + ".backup"
	must(p.t, os.CopyFS(backup, os.DirFS(p.cfg.Dir)))
	if asVolume {
		must(p.t, os.Remove(filepath.Join(backup, guardsLedger)))
		must(p.t, os.Link(filepath.Join(p.cfg.Dir, guardsLedger), filepath.Join(backup, guardsLedger)))
	}
	return func() {
		p.wipe()
		must(p.t, os.Rename(backup, p.cfg.Dir))
	}
}

func (p *process) damage(pattern string, harm func(f *os.File, size int64) error) {
	paths, err := filepath.Glob(filepath.Join(p.cfg.Dir, pattern))
	if len(paths) == 0 {
		p.t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		must(p.t, err)
		info, err := f.Stat()
		must(p.t, err)
		if info.Size() > 0 {
			must(p.t, harm(f, info.Size()))
		}
		must(p.t, f.Close())
	}
}

func flipBit(f *os.File, size int64) error {
	var b [1]byte
	if _, err := f.ReadAt(b[:], size/2); err != nil {
		return err
	}
	b[0] ^= 4
	_, err := f.WriteAt(b[:], size/2)
	return err
}

func cutToATenth(f *os.File, size int64) error { return f.Truncate(size / 10) }
