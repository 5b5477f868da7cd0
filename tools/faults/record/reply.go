package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"strconv"
)

// A Reply is the body of a query's reply.
type Reply struct {
	Status, ErrorType, Error string
	Data                     *struct{ Result []Series }
	Warnings, Infos          []string
	Certificate              *Certificate
}

// A Series is one element of a vector or a matrix.
type Series struct {
	Metric map[string]string
	Value  *Point
	Values []Point
}

// A Certificate is what a reply claims about itself.
type Certificate struct {
	Source, Cut, Refused string
	Plan                 uint64
	Watermark            float64
	Error                struct {
		Kind              string
		Bound, Confidence float64
	}
	Producers struct {
		Required    int
		AbsentCount int `json:"absent_count"`
		Absent      []Absent
	}
	Withheld []struct {
		Labels   map[string]string
		From, To float64
	}
	Checks []struct {
		Name string
		OK   bool
	}
}

// An Absent is a producer that an answer does not wait for.
type Absent struct {
	ID, State string
	Through   float64
}

// Gap is the state of a producer that is back, but lost samples that the query would have read.
const Gap = "gap"

// CatchingUp is the state of a producer that was absent, and whose backlog summaries have yet to take.
const CatchingUp = "catching_up"

// Failing is the state of one whose scrapes failed at a time that the query reads.
const Failing = "failing"

// Reply decodes the body. One that is not JSON gives an empty reply.
func (e Exchange) Reply() Reply {
	var r Reply
	if json.Unmarshal([]byte(e.Body), &r) != nil {
		return Reply{}
	}
	return r
}

// A Point is a value at a time in milliseconds.
type Point struct {
	T int64
	V float64
}

// UnmarshalJSON reads [seconds, "value"].
func (p *Point) UnmarshalJSON(b []byte) error {
	t, v, _ := bytes.Cut(b, []byte(","))
	seconds, errT := strconv.ParseFloat(string(bytes.Trim(t, "[ ")), 64)
	value, errV := strconv.ParseFloat(string(bytes.Trim(v, `"] `)), 64)
	p.T, p.V = Millis(seconds), value
	return errors.Join(errT, errV)
}

// Points returns the series' one value, or its many.
func (s Series) Points() []Point {
	if s.Value != nil {
		return []Point{*s.Value}
	}
	return s.Values
}

// Millis converts a time from the API.
func Millis(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }
