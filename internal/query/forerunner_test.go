package query_test

import (
	"fmt"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
)

// A relabelling is a pushed target that has each of some labels for a few scrapes. It gets the next in the middle of an interval.
type relabelling struct {
	labels         []string
	every, scrapes int
	series         int
}

func TestNewLabelsThatComeBeforeTheirUpAreNotCountedTwice(t *testing.T) {
	for _, labels := range [][]string{{"", "team='a'"}, {"team='a'", ""}, {"team='a'", "team='b'", "team='a'"}} {
		for _, every := range []int{30, 60} {
			for _, series := range []int{2, 100} {
				r := relabelling{labels, every, 4, series}
				t.Run(fmt.Sprint(r), r.play)
			}
		}
	}
	t.Run("after one scrape", relabelling{[]string{"", "team='a'"}, 60, 1, 2}.play)
}

func (r relabelling) play(t *testing.T) {
	s := newScene(t)
	up := func(labels, value string) string { return fmt.Sprintf("up{instance='a',job='j',%s} %s", labels, value) }
	lines := func(labels, value string, from, to int) string {
		var all []string
		for n := from; n < to; n++ {
			all = append(all, fmt.Sprintf("x{instance='a',job='j',n='%d',%s} %s", n, labels, value))
		}
		return strings.Join(all, "\n")
	}
	began := 10
	for n, labels := range r.labels {
		s.until(began)
		s.pushScraped("a", began, lines(labels, "1", 0, 1))
		for at := began; at < began+8; at++ {
			s.until(at)
			if at == began+4 {
				s.pushScraped("a", began, up(labels, "1")+"\n"+lines(labels, "1", 1, r.series))
			}
			a, err := s.Ask(`count(x)`, querytest.At(s.Now()))
			if n > 0 && err == nil && a.Certificate.Producers.AbsentCount == 0 && int64(a.Certificate.Watermark*1000) >= fromStart(began) {
				t.Fatalf("%d s after the target got {%s}, a count of both is clean", at-began, labels)
			}
		}
		if n > 0 {
			missed := began + r.every*2/3
			s.until(missed)
			s.pushScraped("a", missed, up(r.labels[n-1], "stale")+"\n"+lines(r.labels[n-1], "stale", 0, r.series))
		}
		for range r.scrapes - 1 {
			began += r.every
			s.until(began)
			s.pushScraped("a", began, up(labels, "1")+"\n"+lines(labels, "1", 0, r.series))
		}
		began += r.every / 3
	}
}

func TestANewSeriesOfAHealthyTargetNamesNobodyBeforeItsUp(t *testing.T) {
	s := newScene(t)
	for at := 60; at <= 240; at += 60 {
		s.until(at)
		s.pushScraped("a", at, "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1")
		s.pushScraped("a", at-7, "dated{instance='a',job='j'} 1")
	}
	s.until(300)
	s.pushScraped("a", 288, "dated{instance='a',job='j',n='new'} 1")
	s.pushScraped("a", 300, "x{instance='a',job='j',n='new'} 1")
	s.until(302)
	if a, err := s.Ask(`count(x)`, querytest.At(s.Now())); err != nil || a.Certificate.Producers.AbsentCount > 0 {
		t.Fatal(a, err)
	}
}
