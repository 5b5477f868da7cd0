package produced

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// An Answer is a query with its reply, which may be a refusal. The query's results must keep only labels of the
// series that feed them, and it must not be shifted in time.
type Answer struct {
	Expr             string
	Start, End, Step int64 // an instant query has no step
	MinCoverage      float64
	MaxStaleness     int64
	Asked, Returned  int64
	Body             []byte
}

type reply struct {
	Error string
	Data  struct {
		Result []struct {
			Metric map[string]string
			Value  *model.SamplePair
			Values []model.SamplePair
		}
	}
	Certificate struct {
		Refused   string
		Watermark float64
		Producers struct{ Absent []absent }
		Withheld  []withheld
	}
}

type absent struct {
	ID, State string
	Labels    map[string]string
}

type withheld struct {
	Labels   map[string]string
	From, To float64
}

func (a absent) names(s *Series) bool {
	return a.ID == s.Labels.Get("instance") && has(s.Labels, a.Labels)
}

func has(set labels.Labels, some map[string]string) bool {
	for name, value := range some {
		if set.Get(name) != value {
			return false
		}
	}
	return true
}

func millis(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }

// A point is one series of a result, as text, at one step.
type point struct {
	series string
	t      int64
}

// A result is the values of a query, and the labels of its series.
type result struct {
	values map[point]float64
	labels map[string]map[string]string
}

func newResult() result { return result{map[point]float64{}, map[string]map[string]string{}} }

func (r result) series(metric map[string]string) string {
	key := labels.FromMap(metric).String()
	r.labels[key] = metric
	return key
}

// agrees allows for Prometheus's sums not being correctly rounded.
func (r result) agrees(other result, p point) bool {
	a, hasA := r.values[p]
	b, hasB := other.values[p]
	return hasA == hasB && math.Abs(a-b) <= 1e-9*(1+math.Abs(b))
}

func (r result) text(p point) string {
	if v, ok := r.values[p]; ok {
		return fmt.Sprint(v)
	}
	return "nothing"
}

func decode(body []byte) (r reply, got result, err error) {
	got, err = newResult(), json.Unmarshal(body, &r)
	for _, s := range r.Data.Result {
		if s.Value != nil {
			s.Values = append(s.Values, *s.Value)
		}
		key := got.series(s.Metric)
		for _, p := range s.Values {
			got.values[point{key, int64(p.Timestamp)}] = float64(p.Value)
		}
	}
	return r, got, err
}

// A Tally counts what a ledger has checked, so that a test can tell that it checked something.
type Tally map[string]int

// What a Tally counts, besides the answers that name each state.
const (
	Asked    = "asked"
	Answered = "answered"
	Clean    = "clean"
	Withheld = "with groups withheld"
	Points   = "points right"
	Short    = "points short and named"
	Excused  = "points excused"
)

// Tally returns the counts so far. No more answers may be checked while it is in use.
func (l *Ledger) Tally() Tally { return l.tally }

func (t Tally) String() string {
	return strings.TrimSuffix(strings.TrimPrefix(fmt.Sprint(map[string]int(t)), "map["), "]")
}
