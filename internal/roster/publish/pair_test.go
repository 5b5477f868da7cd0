package publish_test

import (
	"bytes"
	"slices"
	"testing"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// punctual is a sample that arrives at its time, in seconds.
func punctual(lane publish.Lane, column int32, t int64, v float64) message {
	return message{t * second, lane, column, publish.Sample{T: t * second, F: v}}
}

// newTarget has two counters and an up.
func newTarget() *producer { return newProducer(named("x_total"), named("y_total"), named("up")) }

// scrapes returns a lane's whole and good scrapes of such a target.
func scrapes(lane publish.Lane, from, until, every int64) (all []message) {
	for t := from; t < until; t += every {
		all = append(all, punctual(lane, 0, t, float64(t)), punctual(lane, 1, t, float64(t)), punctual(lane, 2, t, 1))
	}
	return all
}

func failure(lane publish.Lane, t int64) []message {
	return []message{punctual(lane, 0, t, stale), punctual(lane, 1, t, stale), punctual(lane, 2, t, 0)}
}

// heldUp lets nothing arrive between two times.
func heldUp(messages []message, from, until int64) []message {
	for i, m := range messages {
		if m.arrives >= from*second {
			messages[i].arrives = max(m.arrives, until*second)
		}
	}
	return messages
}

// checkWhole is for a target of which some replica has had every scrape.
func checkWhole(t *testing.T, p *producer, phase, every int64) {
	t.Helper()
	values := p.values(0)
	for i, s := range values[1:] {
		if s.T-values[i].T > every*second*3/2 {
			t.Errorf("%d s apart: nothing is published between %d and %d", phase, values[i].T, s.T)
		}
	}
	if !slices.EqualFunc(values, p.values(1), func(x, y publish.Sample) bool { return x.T == y.T }) {
		t.Errorf("%d s apart: a scrape is of two senders", phase)
	}
	if p.changes > 0 || p.named() != nil || every*second == interval && p.faults() != nil {
		t.Errorf("%d s apart: %d clean answers change, %v is named, and the faults are %v", phase, p.changes, p.named(), p.faults())
	}
}

func TestAFailoverBetweenPunctualSendersRevisesNothing(t *testing.T) {
	for _, every := range []int64{10, 30} {
		for phase := range every {
			p := newTarget()
			p.play(append(scrapes(0, 0, 300, every), scrapes(1, 2*every+phase, 600, every)...))
			checkWhole(t, p, phase, every)
		}
	}
}

func TestAHealthyPairReadsNothing(t *testing.T) {
	for phase := range int64(10) {
		p := newProducer(named("x"), named("y"), named("up")) // The roster reads a counter now and then, to tell its sources apart.
		p.play(append(scrapes(0, 0, 100, 10), scrapes(1, 20+phase, 100, 10)...))
		p.reads = 0
		p.play(append(scrapes(0, 100, 610, 10), scrapes(1, 100+phase, 600, 10)...))
		if p.reads > 0 || len(p.published(0)) != 61 {
			t.Errorf("%d s apart: %d reads, %d samples", phase, p.reads, len(p.published(0)))
		}
	}
}

func TestTheQuickerSenderEndsUpOwningTheTarget(t *testing.T) {
	p := newTarget()
	p.play(append(scrapes(0, 0, 900, 60), scrapes(1, 203, 900, 10)...))
	published := p.published(0)
	if late := published[place(published, 300*second):]; len(late) != 60 || late[0].T != 303*second {
		t.Errorf("published %v", published)
	}
}

func TestAStandbyTakesATurnThatHasFailedOrIsTorn(t *testing.T) {
	for phase := range int64(10) {
		for _, bad := range [][]message{failure(0, 200), scrapes(0, 200, 201, 10)[1:]} {
			p := newTarget()
			p.play(slices.Concat(scrapes(0, 0, 200, 10), bad, scrapes(0, 210, 400, 10), scrapes(1, 20+phase, 400, 10)))
			checkWhole(t, p, phase, 10)
		}
	}
}

func TestABacklogFillsTheTurnOfItsOwnersFailure(t *testing.T) {
	for phase := int64(1); phase < 10; phase++ {
		p := newTarget()
		p.play(slices.Concat(scrapes(0, 0, 200, 10), failure(0, 200), heldUp(scrapes(1, 20+phase, 400, 10), 100, 300)))
		if published := p.published(0); slices.ContainsFunc(published, publish.Sample.IsMarker) || len(published) < 40 || p.changes > 0 {
			t.Errorf("%d s apart: %d clean answers change, and %v is published", phase, p.changes, published)
		}
	}
}

func TestWhicheverBacklogComesFirstFillsOnlyWhatWasNamed(t *testing.T) {
	for phase := range int64(10) {
		for _, ownerIsBack := range []int64{240, 255, 300} {
			p := newTarget()
			p.play(append(heldUp(scrapes(0, 0, 400, 10), 200, ownerIsBack), heldUp(scrapes(1, 20+phase, 400, 10), 190, 250)...))
			checkWhole(t, p, phase, 10)
		}
	}
}

func TestAHoleInOneBacklogIsFilledByTheOther(t *testing.T) {
	for phase := range int64(10) {
		p := newTarget()
		owner := heldUp(append(scrapes(0, 0, 220, 10), scrapes(0, 240, 400, 10)...), 190, 260)
		p.play(append(owner, heldUp(scrapes(1, 20+phase, 400, 10), 190, 290)...))
		checkWhole(t, p, phase, 10)
	}
}

func TestAFormerOwnersTornScrapeIsWaitedForOrNamed(t *testing.T) {
	for phase := range int64(10) {
		p := newTarget()
		owner := scrapes(0, 0, 210, 10)
		owner[len(owner)-3].arrives = 300 * second
		standby := slices.Concat(scrapes(1, 20+phase, 195, 10), scrapes(1, 210+phase%5, 400, 10))
		p.play(append(owner, standby...))
		if p.changes > 0 {
			t.Errorf("%d s apart: %d clean answers change", phase, p.changes)
		}
	}
}

func TestATargetThatBothReplicasRemoveIsNotNamed(t *testing.T) {
	removal := func(lane publish.Lane, t int64) []message {
		return []message{punctual(lane, 0, t, stale), punctual(lane, 1, t, stale), punctual(lane, 2, t, stale)}
	}
	for phase := range int64(10) {
		p := newTarget()
		p.play(slices.Concat(scrapes(0, 0, 200, 10), removal(0, 200), scrapes(1, 20+phase, 200, 10), removal(1, 200+phase)))
		for p.now < 240*second {
			p.record(p.now+second, nil)
		}
		checkWhole(t, p, phase, 10)
	}
}

func TestASeriesThatOnlyTheStandbyHasIsNamedFromItsSecondScrape(t *testing.T) {
	ends := func(m message) bool { return m.column == 1 && m.T >= 200*second }
	owner := append(slices.DeleteFunc(scrapes(0, 0, 400, 10), ends), punctual(0, 1, 200, stale))
	p := newTarget()
	p.play(append(owner, scrapes(1, 23, 400, 10)...))
	if len(p.values(0)) < 40 || p.named().Within(batch.Span{From: 0, To: 199 * second}) != nil {
		t.Errorf("%d scrapes are published, and %v is named", len(p.values(0)), p.named())
	}
	for at := int64(215 * second); at < 390*second; at += second {
		shown := p.published(1)[place(p.published(1), at+1)-1]
		if shown.IsMarker() && !p.named().Has(at) {
			t.Fatalf("at %d the series is neither shown nor named", at)
		}
	}
}

func TestRestartsChangeNothing(t *testing.T) {
	for phase := range int64(10) {
		var checkpoints [2][]byte
		for n := range checkpoints {
			p := newTarget()
			p.restart = n == 1
			p.play(slices.Concat(scrapes(0, 0, 100, 10), failure(0, 100), scrapes(0, 130, 200, 10), heldUp(scrapes(1, 20+phase, 260, 10), 80, 140)))
			checkpoints[n] = p.roster.Checkpoint()
		}
		if !bytes.Equal(checkpoints[0], checkpoints[1]) {
			t.Errorf("%d s apart, restarts change the outcome", phase)
		}
	}
}
