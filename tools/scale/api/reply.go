package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"strconv"
)

// A Reply is the body of an answer.
type Reply struct {
	Data            struct{ Result []Series }
	Warnings, Infos []string
	Certificate     Certificate
}

// A Series is an element of a vector or a matrix. After Decode, its points are all in Values.
type Series struct {
	Metric map[string]string
	Value  *Point
	Values []Point
}

// A Certificate is what a reply claims about itself.
type Certificate struct {
	Source, Cut, Refused string
	Plan                 uint64
	Watermark            Millis
	Error                struct {
		Kind              string
		Bound, Confidence float64
	}
	Producers struct {
		Required, Repaired int
		AbsentCount        int `json:"absent_count"`
		Absent             []Absent
	}
	WithheldCount int `json:"withheld_count"`
	Withheld      []Withheld
	Checks        []struct {
		Name string
		OK   bool
	}
}

// An Absent is a producer that an answer does not wait for.
type Absent struct {
	ID, State string
	Labels    map[string]string // of the series that are meant, if not all are
	Through   Millis
}

// A Withheld is a group that is left out from From to To.
type Withheld struct {
	Labels   map[string]string
	From, To Millis
}

// Decode reads a whole reply.
func Decode(body []byte) (r Reply, err error) {
	err = json.Unmarshal(body, &r)
	for i, s := range r.Data.Result {
		if s.Value != nil {
			r.Data.Result[i] = Series{Metric: s.Metric, Values: []Point{*s.Value}}
		}
	}
	return r, err
}

// Skim reads a reply's certificate alone, which takes a small part of the time.
func Skim(body []byte) (c Certificate, err error) {
	const key = `"certificate":`
	at := bytes.LastIndex(body, []byte(key))
	if at < 0 {
		return c, errors.New("the reply has no certificate")
	}
	return c, json.NewDecoder(bytes.NewReader(body[at+len(key):])).Decode(&c)
}

// Millis is a Unix time in milliseconds, which the API writes in seconds.
type Millis int64

// UnmarshalJSON reads a number of seconds.
func (m *Millis) UnmarshalJSON(text []byte) error {
	seconds, err := strconv.ParseFloat(string(text), 64)
	*m = Millis(math.Round(seconds * 1000))
	return err
}

// A Point is a value at a time.
type Point struct {
	T Millis
	V float64
}

// UnmarshalJSON reads [seconds, "value"].
func (p *Point) UnmarshalJSON(text []byte) (err error) {
	t, v, _ := bytes.Cut(bytes.Trim(text, "[]"), []byte(","))
	p.V, err = strconv.ParseFloat(string(bytes.Trim(v, `" `)), 64)
	return errors.Join(err, p.T.UnmarshalJSON(bytes.TrimSpace(t)))
}
