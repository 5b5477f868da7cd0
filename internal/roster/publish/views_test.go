package publish_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/roster/publish"
)

// A scriptedPair scrapes a metric that may have the series x, y and z. A script says what a replica finds at three turns from
// the eighth on, and the last of them holds from then on. Before, it finds x. Each value tells its scrape from all others.
type scriptedPair struct {
	scripts [2][3]string
	phase   int64
	late    [2][3]int64 // by replica and series, from the eighth turn on. The up and the count of samples come with x
}

// What a replica may find: nothing, as it is down or its scrape fails, or some series.
var findings = []string{"down", "fails", "", "x", "y", "xy", "xz"}

const scriptedSeries, scriptedTurns = "xyz", 17

var queueOf = []int{0, 1, 2, 0, 0}

func (w scriptedPair) finding(lane int, turn int64) string {
	if turn < 7 {
		return "x"
	}
	return w.scripts[lane][min(turn-7, 2)]
}

func (w scriptedPair) messages() (all []message) {
	for lane := range w.scripts {
		had := ""
		for turn := range int64(scriptedTurns) {
			finds, t := w.finding(lane, turn), turn*10+int64(lane)*w.phase
			send := func(column int, v float64) {
				m := punctual(publish.Lane(lane), int32(column), t, v)
				if turn >= 7 {
					m.arrives += w.late[lane][queueOf[column]] * second
				}
				all = append(all, m)
			}
			switch finds {
			case "down":
				had = ""
				continue
			case "fails":
				send(3, 0)
				send(4, 0)
			default:
				send(3, 1)
				send(4, float64(len(finds)))
			}
			for column, series := range scriptedSeries {
				if strings.ContainsRune(finds, series) {
					send(column, float64(t*2+int64(lane)))
				} else if strings.ContainsRune(had, series) {
					send(column, stale)
				}
			}
			had = finds
		}
	}
	return all
}

func (w scriptedPair) play(restart bool) *producer {
	p := newProducer(named("m", "s", "x"), named("m", "s", "y"), named("m", "s", "z"), named("up"), named("scrape_samples_post_metric_relabeling"))
	p.restart = restart
	p.play(w.messages())
	return p
}

// shownAt returns the series that an instant query finds, with their values, and whether its answer is clean.
func (p *producer) shownAt(t int64) (series string, values []float64, clean bool) {
	clean = true
	for i, name := range scriptedSeries {
		published := p.published(int32(i))
		if n := place(published, t+1); n > 0 && !published[n-1].IsMarker() {
			series, values = series+string(name), append(values, published[n-1].F)
		}
		clean = clean && p.isClean(int32(i), t)
	}
	return series, values, clean
}

// isOneScrape reports whether an answer is all that a replica has found at one turn, no longer before than a seam may be wide.
// After a scrape that found nothing, no series is awaited, so an empty answer outlasts failures.
func (w scriptedPair) isOneScrape(t int64, series string, values []float64) bool {
	for lane := range w.scripts {
		for turn := range int64(scriptedTurns) {
			at := turn*10 + int64(lane)*w.phase
			isOthers := func(v float64) bool { return v != float64(at*2+int64(lane)) }
			isRecent := at*second <= t && (t <= at*second+interval*3/2 || series == "")
			if isRecent && w.finding(lane, turn) == series && !slices.ContainsFunc(values, isOthers) {
				return true
			}
		}
	}
	return false
}

// keepsFinding reports whether a replica has found a series at its last two turns before t, both after since, and does at its next.
func (w scriptedPair) keepsFinding(name rune, since, t int64) bool {
	for lane := range w.scripts {
		phase := int64(lane) * w.phase * second
		last := (t - phase - interval/10 - 1) / interval
		lacks := func(turn int64) bool { return !strings.ContainsRune(w.finding(lane, last+turn), name) }
		if (last-1)*interval+phase > since && !slices.ContainsFunc([]int64{-1, 0, 1}, lacks) {
			return true
		}
	}
	return false
}

// wrongAnswer returns the first clean answer that is no one scrape, or lacks a series past another replica's second scrape of it.
func (w scriptedPair) wrongAnswer(p *producer) error {
	missingSince := map[rune]int64{}
	for t := int64(60 * second); t < 150*second; t += second {
		series, values, clean := p.shownAt(t)
		if clean && !w.isOneScrape(t, series, values) {
			return fmt.Errorf("at %d, a clean answer is no replica's scrape: %q %v", t/second, series, values)
		}
		for _, name := range scriptedSeries {
			if strings.ContainsRune(series, name) {
				missingSince[name] = t + second
			} else if clean && w.keepsFinding(name, missingSince[name], t) {
				return fmt.Errorf("at %d, a clean answer lacks %c, which a replica keeps finding", t/second, name)
			}
		}
	}
	return nil
}

func TestAPairThatDisagreesShowsOneView(t *testing.T) {
	t.Parallel()
	delays := [][2][3]int64{{}, {{25, 25, 25}}, {1: {25, 25, 25}}, {{4}, {4}}, {{0, 4, 4}, {0, 4, 4}}, {{11}, {0, 11}}}
	n, worlds := len(findings), 0
	for c := range choicesAmong(19**oneWorldIn, n, n, n, n, n, n, 4, len(delays)) {
		w := scriptedPair{phase: []int64{0, 3, 5, 7}[c[6]], late: delays[c[7]]}
		for i := range 6 {
			w.scripts[i/3][i%3] = findings[c[i]]
		}
		p := w.play(false)
		if err := w.wrongAnswer(p); err != nil {
			t.Errorf("%q, %d s apart, late by %v: %v", w.scripts, w.phase, w.late, err)
		}
		if worlds++; worlds%10 == 0 && !bytes.Equal(p.roster.Checkpoint(), w.play(true).roster.Checkpoint()) {
			t.Errorf("%#v: restarts change the outcome", w)
		}
	}
}

func TestWhatBothOfAPairSeeChangeIsNotNamed(t *testing.T) {
	for _, finds := range findings[2:] {
		for phase := range int64(10) {
			for _, first := range []string{"x", finds} { // Either may be the first to see it.
				for _, late := range [][2][3]int64{{}, {{2}, {0, 2, 2}}, {{0, 2, 2}, {2}}} {
					w := scriptedPair{[2][3]string{{first, finds, finds}, {finds, finds, finds}}, phase, late}
					p := w.play(false)
					if shown, _, _ := p.shownAt(90 * second); p.named() != nil || shown != finds {
						t.Errorf("%#v: named for %v, and %q is shown", w, p.named(), shown)
					}
				}
			}
		}
	}
}
