package query_test

import (
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestEveryOutageOfASenderThatFlapsIsAGap(t *testing.T) {
	s := newScene(t)
	s.senders["clock"] = &sender{series: `y{instance="b"} 1`, every: 5}
	by := &sender{series: `x{instance="a"} 1`}
	for _, at := range []int{15, 30, 45, 232, 247, 369, 384, 399} { // It comes back at another phase each time.
		s.until(at)
		s.send(by, at, by.series)
	}
	s.want(`sum(x)`, 150, "incomplete; a gap")
	s.want(`sum(x)`, 300, "incomplete; a gap")
	s.want(`sum(x)`, 390, "1")
}

func TestTheThirdSampleOfASeriesIsMissed(t *testing.T) {
	s := newScene(t)
	by := &sender{series: `x{instance="a"} 1`}
	for _, at := range []int{10, 20, 40, 50} {
		s.until(at)
		s.send(by, at, by.series)
	}
	s.want(`count_over_time(x[1m])`, 50, "4; a gap")
}

func TestSigningOffAfterAnOutageLeavesItNamed(t *testing.T) {
	s := newScene(t)
	s.senders["own"] = &sender{series: `x{instance="a"} 1`, every: 5, scrapes: true, stream: 1}
	s.until(60)
	delete(s.senders, "own")
	s.until(200)
	again := &sender{scrapes: true, stream: 1}
	s.send(again, 200, "")
	s.Send(&batch.Batch{Producer: "a", Kind: batch.Retire, Stream: 1, Epoch: again.epoch})
	s.until(210)
	s.want(`sum(x)`, 120, "incomplete; a gap")
	s.want(`sum(count_over_time(x[1h]))`, 210, "12")
}

func TestAProducerThatHasLeftStillCoversTheStepsThatItFed(t *testing.T) {
	s := newScene(t)
	s.senders["a"], s.senders["b"] = &sender{series: `x{instance="a"} 1`, every: 5}, &sender{series: `x{instance="b"} 2`, every: 5}
	s.until(60)
	delete(s.senders, "a")
	s.until(120)
	delete(s.senders, "b")
	s.Send(&batch.Batch{Producer: "b", Kind: batch.Retire})
	s.until(150)
	for at, shown := range map[int]bool{100: true, 140: false} {
		if _, err := s.Ask(`sum(x)`, querytest.At(fromStart(at))); shown != (err == nil) {
			t.Errorf("at %d, shown should be %t: %v", at, shown, err)
		}
	}
}
