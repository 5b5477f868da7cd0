package shard_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sys/unix"

	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

var fleetHosts = flag.Int("fleet-hosts", 1000, "the hosts of BenchmarkFleet; a shard of the whole fleet has 5,000")

var fleetPods = flag.Bool("fleet-pods", false, "give a quarter of BenchmarkFleet's series labels that no other host has, as on the platform")

const (
	fleetSeries, fleetQueues = 225, 16
	fleetInterval            = 6000
	recordEvery              = 40
	// Each queue of a sender sends a request so often.
	requestEvery, fleetSenders = 940, 44
)

// A fleet sends one shard what Prometheus servers do: encoded pieces of scrapes, each queue at its own times.
type fleet struct {
	*shard.Shard
	b        *testing.B
	dir      string
	db       *rawstore.DB
	rng      *rand.Rand
	pieces   []fleetPiece
	due      []sentPiece // in order
	now      int64
	turn     int64
	unevenly int64 // by up to how much more than the delay a queue is behind

	samples int
	spent   time.Duration
	garbage uint64
}

type fleetPiece struct {
	batch.Batch
	phase, queuePhase, behind int64
}

type sentPiece struct {
	at      int64
	encoded []byte
	samples int
}

func fleetLabels(host, i int) labels.Labels {
	own := []string{"__name__", fmt.Sprint("node_metric_", i/9, "_total"), "device", fmt.Sprint("dev", i%9)}
	if i == fleetSeries/2 {
		own = []string{"__name__", "up"}
	} else if i == fleetSeries-1 {
		own = []string{"__name__", "scrape_samples_post_metric_relabeling"}
	}
	if *fleetPods && i%4 == 1 {
		own = append(own, "namespace", "default", "pod", fmt.Sprint("workload-7d9c6b5f4-", host))
	}
	return labels.FromStrings(append(own, label, fmt.Sprint("host-", host), "job", "node", "depot", fmt.Sprint("depot-", host%400))...)
}

func newFleet(b *testing.B, queues, replicas int) *fleet {
	f := &fleet{b: b, dir: b.TempDir(), rng: rand.New(rand.NewPCG(1, 2)), now: start}
	f.open()
	b.Cleanup(func() { f.db.Close() })
	f.Shard = shard.New(label, f.db)
	for host := range *fleetHosts {
		for replica := range replicas {
			own, phase := make([]fleetPiece, queues), f.rng.Int64N(fleetInterval)
			for i := range fleetSeries {
				l := fleetLabels(host, i)
				own[labels.StableHash(l)%uint64(queues)].Samples.Add(l, []promql.FPoint{{F: float64(1 + i%4)}}, nil)
			}
			for queue, piece := range own {
				piece.Producer = fmt.Sprint("host-", host)
				piece.HAReplica = batch.HAReplica((replicas - 1) * (replica + 1))
				piece.Origin = uint32(1 + replica)
				piece.Samples.Digest = piece.Samples.SeriesList.Digest()
				piece.phase = phase
				piece.queuePhase = int64((host%fleetSenders*queues+queue)*389+replica*97) % requestEvery
				f.pieces = append(f.pieces, piece)
			}
		}
	}
	return f
}

// open returns the roster's checkpoint, if there is one.
func (f *fleet) open() []byte {
	db, saved, err := rawstore.Open(rawstore.Config{Dir: f.dir, ProducerLabel: label})
	must(0, err)
	f.db = db
	return saved.Data
}

// restart reports what it costs for each series to open the shard from a checkpoint.
func (f *fleet) restart() {
	must(0, must(f.db.Mark()).Save(rawstore.State{Position: f.Position(), Data: f.Checkpoint()}))
	must(0, f.db.Close())
	f.report("")
	f.measure(func() {
		saved := f.open()
		f.Shard = must(shard.Restore(label, f.db, saved))
	})
	f.samples = *fleetHosts * fleetSeries
	f.report("open")
}

// scrape has each host make so many scrapes, which are sent together after a delay.
func (f *fleet) scrape(scrapes int, delay int64) {
	var b batch.Batch
	for i := range f.pieces {
		piece := &f.pieces[i]
		samples := b.Samples
		samples.Reset()
		samples.Digest = piece.Samples.Digest
		samples.SeriesList = piece.Samples.SeriesList
		piece.Samples.SeriesList = nil
		var t int64
		for _, kind := range piece.Samples.Floats {
			for turn := f.turn; turn < f.turn+int64(scrapes); turn++ {
				t = start + piece.phase + turn*fleetInterval
				samples.Append(t, f.valueOf(kind, turn), nil)
			}
			samples.Ends = append(samples.Ends, uint32(len(samples.Times)))
		}
		b = piece.Batch
		b.Samples = samples
		t += delay + piece.behind + f.unevenly*piece.queuePhase/requestEvery
		f.due = append(f.due, sentPiece{t + requestEvery - (t+piece.queuePhase)%requestEvery, b.AppendTo(nil), len(samples.Times)})
	}
	f.turn += int64(scrapes)
	slices.SortStableFunc(f.due, func(a, b sentPiece) int { return cmp.Compare(a.at, b.at) })
}

// valueOf gives constants, decimals and two kinds of counter.
func (f *fleet) valueOf(kind float64, turn int64) float64 {
	switch kind {
	case 1:
		return 1
	case 2:
		return math.Round(f.rng.Float64()*1e4) / 100
	}
	return math.Floor(math.Pow(30, kind) * (float64(1000+turn) + f.rng.Float64()))
}

// play applies the records up to a time.
func (f *fleet) play(until int64) {
	var records [][][]byte
	for now := f.now + recordEvery; now <= until; now += recordEvery {
		var entry []byte
		var record [][]byte
		for ; len(f.due) > 0 && f.due[0].at <= now; f.due = f.due[1:] {
			entry = append(entry, f.due[0].encoded...)
			record = append(record, entry[len(entry)-len(f.due[0].encoded):])
			f.samples += f.due[0].samples
		}
		records = append(records, record)
	}
	f.due = slices.Clone(f.due)
	f.measure(func() {
		for _, record := range records {
			f.now += recordEvery
			if len(record) > 0 {
				f.spent -= evictCaches()
			}
			f.apply(record)
		}
	})
}

var otherWork = make([]byte, 8<<20)

// evictCaches stands for all that a core does between two records of one shard. It returns the time that it took.
func evictCaches() time.Duration {
	const cacheLine = 64
	began := threadTime()
	for i := 0; i < len(otherWork); i += cacheLine {
		otherWork[i]++
	}
	return threadTime() - began
}

func threadTime() time.Duration {
	var t unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

func (f *fleet) apply(record [][]byte) {
	f.Begin(f.WorkingRoster().Position()+1, f.now)
	for b, err := range f.Decode(record) {
		must(0, err)
		if v, _, err := f.Admit(b); err != nil || v.Outcome != batch.Saved || v.Refused > 0 {
			f.b.Fatal(v, err)
		}
	}
	must(0, f.Publish())
}

// measure goes by the time of its thread, which a busy machine changes less than the clock's.
func (f *fleet) measure(work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	used := func() (time.Duration, uint64) {
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return threadTime(), m.TotalAlloc
	}
	began, had := used()
	work()
	ended, has := used()
	f.spent += ended - began
	f.garbage += has - had
}

func (f *fleet) round(delay int64) {
	f.scrape(1, delay)
	f.play(start + f.turn*fleetInterval + delay)
}

func (f *fleet) rounds(n int) {
	for range n {
		f.round(0)
	}
}

// steadyRounds has a name of its own for profiles.
func (f *fleet) steadyRounds(n int) { f.rounds(n) }

// drainRounds sends so many scrapes of a backlog at nine times their own pace, through queues that drift apart.
func (f *fleet) drainRounds(behind int64, n int) {
	f.unevenly = 1500
	for range n {
		f.round(behind)
		behind -= fleetInterval * 8 / 9
	}
}

// convoyRounds gains a second in two.
func (f *fleet) convoyRounds(behind int64) {
	for ; behind > 0; behind -= fleetInterval / 2 {
		f.round(behind)
	}
}

// report ends a phase.
func (f *fleet) report(phase string) {
	if phase != "" {
		f.b.ReportMetric(float64(f.spent)/float64(f.samples), phase+"-ns/sample")
		f.b.ReportMetric(float64(f.garbage)/float64(f.samples), phase+"-B/sample")
	}
	f.samples = 0
	f.spent = 0
	f.garbage = 0
}

// checkpoint reports its cost for each of the samples of two minutes, and then all that is left in memory.
func (f *fleet) checkpoint() {
	series := *fleetHosts * fleetSeries
	var mark *rawstore.Mark
	var data []byte
	f.measure(func() { mark, data = must(f.db.Mark()), f.Checkpoint() })
	f.samples = 20 * series
	f.report("pause")
	f.measure(func() { must(0, mark.Save(rawstore.State{Data: data})) })
	f.samples = 20 * series
	f.report("save")
	f.pieces = nil
	f.due = nil
	f.b.ReportMetric(liveHeap()/float64(series), "B/series")
}

// mirror measures what it costs another server to follow the shard to its newest position.
func (f *fleet) mirror(m *rosterview.Mirror) {
	deltas, _ := f.Roster().Deltas(nil, m.Position())
	f.measure(func() {
		for _, delta := range deltas {
			f.spent -= evictCaches()
			must(0, m.Apply(delta))
		}
	})
}

// BenchmarkFleet times the way from a record of the log to the raw store, phase by phase.
func BenchmarkFleet(b *testing.B) {
	run := func(name string, queues, replicas int, play func(*fleet)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				play(newFleet(b, queues, replicas))
			}
		})
	}
	calm := func(f *fleet) {
		f.rounds(1)
		f.report("first")
		f.rounds(5)
		f.report("young")
		f.steadyRounds(14)
		f.report("steady")
		f.checkpoint()
	}
	run("pieces", fleetQueues, 1, calm)
	run("whole", 1, 1, calm)
	run("pair", fleetQueues, 2, calm)
	run("restart", fleetQueues, 1, func(f *fleet) {
		f.rounds(8)
		f.restart()
		f.rounds(2)
		f.report("first")
		f.rounds(8)
		f.report("later")
	})
	run("history", 1, 1, func(f *fleet) {
		const behind = 3600_000
		f.now += behind
		for _, phase := range []string{"first", "later", "later"} {
			f.scrape(20, behind)
			f.play(f.due[len(f.due)-1].at + recordEvery)
			f.report(phase)
		}
	})
	run("backlog", fleetQueues, 1, func(f *fleet) {
		f.rounds(6)
		const dark = 90_000
		f.play(f.now + dark)
		f.report("")
		for behind := int64(dark); behind > 0; behind -= fleetInterval * 2 / 3 {
			f.round(behind)
		}
		f.report("late")
	})
	run("convoys", fleetQueues, 1, func(f *fleet) {
		f.rounds(6)
		const dark = 90_000
		f.play(f.now + dark)
		f.report("")
		for i := range f.pieces { // A sender's pushes go together, and one queue in eight is a little behind.
			f.pieces[i].queuePhase = int64(i / fleetQueues % 4 * requestEvery / 4)
			f.pieces[i].behind = int64(i%8/7) * requestEvery / 2
		}
		f.convoyRounds(dark)
		f.report("late")
	})
	run("drain", fleetQueues, 1, func(f *fleet) {
		f.rounds(6)
		const dark = 15 * 60_000
		f.play(f.now + dark)
		f.report("")
		f.drainRounds(dark, 24)
		f.report("late")
	})
	run("mirror", fleetQueues, 1, func(f *fleet) {
		m := rosterview.NewMirror(label)
		follow := func(phase string, delay int64) {
			var spent time.Duration
			var garbage uint64
			for range 6 {
				f.round(delay)
				f.spent, f.garbage = spent, garbage
				f.mirror(m)
				spent, garbage = f.spent, f.garbage
			}
			f.report(phase)
		}
		follow("", 0)
		follow("steady", 0)
		f.unevenly = 20_000
		follow("", 60_000)
		follow("late", 60_000)
	})
	run("uneven", fleetQueues, 1, func(f *fleet) {
		f.rounds(6)
		const dark = 120_000
		f.play(f.now + dark)
		f.report("")
		f.unevenly = 30_000
		for behind := int64(dark); behind > 0; behind -= fleetInterval * 2 / 3 {
			f.round(behind)
		}
		f.report("late")
		f.checkpoint()
	})
}
