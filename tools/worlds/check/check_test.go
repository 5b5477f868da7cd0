package check

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"vouch/tools/worlds/world"
)

func TestTheOracleImportsNothingOfVouchs(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(string(output)) {
		if strings.HasPrefix(path, "vouch/internal/") {
			t.Error(path)
		}
	}
}

// rightRecord is that of a system which shows the first of two healthy replicas.
func rightRecord(w world.World) *world.Record {
	r := &world.Record{Lanes: map[string][]world.Sample{}}
	for sender := range w.Senders {
		for _, m := range w.Messages(sender) {
			r.Deliveries = append(r.Deliveries, world.Delivery{Now: m.Due, Sender: sender, Samples: []world.Sample{m.Sample}})
			if m.T <= w.Horizon() {
				r.Lanes[world.Name(sender)] = append(r.Lanes[world.Name(sender)], m.Sample)
			}
		}
	}
	r.Published = slices.Clone(r.Lanes["a"])
	shown := withTime(sampleAt(r, "a", 70), 72)
	r.History = []world.Answer{{Now: w.End(), Metric: w.Metric(), At: 72, Samples: []world.Sample{shown}}}
	r.Windows = []world.Window{{From: 40, To: 80, Clean: true}}
	return r
}

// faultless is the record of a sender that, when it is alone, excuses nothing.
func faultless(int) *world.Record { return &world.Record{Reads: []world.Read{{Watermark: 1000}}} }

func withTime(s world.Sample, t int) world.Sample {
	s.T = t
	return s
}

func sampleAt(r *world.Record, sender string, t int) world.Sample {
	lane := r.Lanes[sender]
	return lane[slices.IndexFunc(lane, func(s world.Sample) bool { return s.T == t && s.Series.Exposed() })]
}

func TestEachKindOfFailureIsCaught(t *testing.T) {
	w, err := world.Parse("replica:o replica:o,phase=3 counter=1")
	if err != nil {
		t.Fatal(err)
	}
	if failures := Judge(w, rightRecord(w), faultless); failures != nil {
		t.Fatal(failures)
	}
	for kind, spoil := range map[Kind]func(*world.Record){
		Refused:      func(r *world.Record) { r.Deliveries[0].Refusal = "400" },
		NotKept:      func(r *world.Record) { r.Lanes["b"] = r.Lanes["b"][1:] },
		Absent:       func(r *world.Record) { r.History[0].Samples = nil },
		Surplus:      func(r *world.Record) { r.History[0].Samples = slices.Repeat(r.History[0].Samples, 2) },
		Outdated:     func(r *world.Record) { r.History[0].Samples[0].V = sampleAt(r, "a", 50).V },
		Invented:     func(r *world.Record) { r.History[0].Samples[0].V = 7 },
		Twice:        func(r *world.Record) { r.Published = slices.Insert(r.Published, 1, sampleAt(r, "b", 13)) },
		Miscounted:   func(r *world.Record) { r.Published = r.Published[:10] },
		FalseReset:   func(r *world.Record) { r.Published[4].V = 7 },
		CutChanged:   func(r *world.Record) { r.Reads = []world.Read{{AtCut: []world.Read{{Watermark: 1}}}} },
		Unsummarized: func(r *world.Record) { r.Summaries = []world.Summary{{Summarized: "1", Exact: "2"}} },
		NamedWhole:   func(r *world.Record) { r.History[0].Caveat = "t gap" },
		Changed: func(r *world.Record) {
			r.Live = slices.Clone(r.History)
			r.Live[0].Finally = []world.Sample{sampleAt(r, "b", 63)}
		},
		Mixed: func(r *world.Record) { r.Published = slices.Insert(r.Published, 3, withTime(sampleAt(r, "b", 23), 20)) },
		Unfilled: func(r *world.Record) {
			r.Published = slices.DeleteFunc(r.Published, func(s world.Sample) bool { return s.T == 70 })
			r.History[0].At, r.History[0].Caveat = 75, "t gap"
		},
		SlowTakeover: func(r *world.Record) { r.Reads = []world.Read{{Now: 93, Watermark: 79, Samples: r.Published[:14]}} },
		Revised:      func(r *world.Record) { r.Reads = []world.Read{{Now: 12, Watermark: 12}} },
	} {
		r := rightRecord(w)
		spoil(r)
		if failures := Judge(w, r, faultless); !slices.ContainsFunc(failures, func(f Failure) bool { return f.Kind == kind }) {
			t.Errorf("%s is not among %v", kind, failures)
		}
	}
}

func TestOnlyATenureThatHasLeftNoTraceIsExcused(t *testing.T) {
	w, err := world.Parse("pusher:rro,lag=25") // It has the target again from 90, and says so at 115.
	if err != nil {
		t.Fatal(err)
	}
	for now, excused := range map[int]bool{114: true, 115: false} {
		r := &world.Record{Live: []world.Answer{{Now: now, Metric: "x", At: 95}}}
		for _, m := range w.Messages(0) {
			r.Deliveries = append(r.Deliveries, world.Delivery{Now: m.Due, Samples: []world.Sample{m.Sample}})
		}
		if caught := slices.ContainsFunc(Judge(w, r, faultless), func(f Failure) bool { return f.Kind == Absent }); caught == excused {
			t.Errorf("at %d, caught is %t", now, caught)
		}
	}
}

// The first replica's scrapes lack the series from 70 on. The second's have it at 73, 83 and so on.
func TestASeriesThatOnlyTheStandbyHasMayBeMissingUntilItsSecondScrape(t *testing.T) {
	w, err := world.Parse("replica:e replica:o,phase=3")
	if err != nil {
		t.Fatal(err)
	}
	for at, excused := range map[int]bool{69: false, 70: true, 83: true, 84: false} {
		r := rightRecord(w)
		r.History = []world.Answer{{Now: w.End(), Metric: "x", At: at}}
		if caught := slices.ContainsFunc(Judge(w, r, faultless), func(f Failure) bool { return f.Kind == Absent }); caught == excused {
			t.Errorf("at %d, caught is %t", at, caught)
		}
	}
}

// The first replica's scrape of 80 has x again, and its piece comes after the rest. The second replica is down.
func TestASeriesThatIsBackInALatePieceMayBeMissingOnlyAsItIsAlone(t *testing.T) {
	w, err := world.Parse("replica:eo,lag=25 replica:d,phase=3 wide=3 spread=5")
	if err != nil {
		t.Fatal(err)
	}
	r := rightRecord(w)
	isPiece := func(d world.Delivery) bool { return d.Samples[0] == sampleAt(r, "a", 80) }
	arrives := r.Deliveries[slices.IndexFunc(r.Deliveries, isPiece)].Now
	isCaught := func(now int, caveatAlone string) bool {
		answer := world.Answer{Now: now, Metric: "x", At: 85, Samples: w.Page(0, world.Turn{T: 80, Act: world.Ends})}
		r.History, r.Live = nil, []world.Answer{answer}
		answer.Caveat = caveatAlone
		alone := func(int) *world.Record { return &world.Record{Live: []world.Answer{answer}} }
		return slices.ContainsFunc(Judge(w, r, alone), func(f Failure) bool { return f.Kind == Absent })
	}
	if isCaught(arrives-1, "") || !isCaught(arrives, "") || !isCaught(arrives-1, "t gap") {
		t.Error(isCaught(arrives-1, ""), isCaught(arrives, ""), isCaught(arrives-1, "t gap"))
	}
}
