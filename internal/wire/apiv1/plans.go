package apiv1

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// A Set is the queries declared under one name.
type Set struct {
	Queries []Declared `json:"queries"`
}

// A Declared query is one that will keep coming.
type Declared struct {
	Expr  string   `json:"expr"`
	Step  Duration `json:"step,omitzero"`
	Range Duration `json:"range,omitzero"` // none for an instant query

	// What its clients will ask for. Only the sketch that these call for is kept, so a set may read
	// back with other figures that call for the same.
	ErrorKind     string   `json:"error_kind,omitempty"`
	MaxError      *float64 `json:"max_error,omitempty"`
	MinConfidence *float64 `json:"min_confidence,omitempty"`
}

// A Duration is written as Prometheus does, and read as that or as seconds.
type Duration time.Duration

// MarshalJSON implements json.Marshaler.
func (d Duration) MarshalJSON() ([]byte, error) { return json.Marshal(model.Duration(d)) }

// UnmarshalJSON implements json.Unmarshaler.
func (d *Duration) UnmarshalJSON(text []byte) error {
	s := strings.Trim(string(text), `"`)
	if s == "" || s == "null" {
		return nil
	}
	parsed, err := ParseDuration(s)
	*d = Duration(parsed)
	return err
}

// A Version is the plan that a change resulted in.
type Version struct {
	Version uint64 `json:"version"`
}

// SetList names the declared sets, in order.
type SetList struct {
	Sets []SetSize `json:"sets"`
}

// SetSize says how many queries a set has.
type SetSize struct {
	Name    string `json:"name"`
	Queries int    `json:"queries"`
}

// LearnedList is a page of the queries that were planned because they recurred.
type LearnedList struct {
	Count   int       `json:"count"` // on all pages
	Queries []Learned `json:"queries"`
}

// Learned is one of them.
type Learned struct {
	ID string `json:"id"`
	Declared
	State  string    `json:"state"`            // planned, idle or dropped
	Reason string    `json:"reason,omitempty"` // why it was dropped
	Used   time.Time `json:"used"`             // to within three minutes; or when it was dropped
	Until  time.Time `json:"until"`            // when that state ends, unless it is used
}

// Explanations has one entry for each query asked about.
type Explanations struct {
	Queries []Explanation `json:"queries"`
}

// An Explanation says where a query's answers will come from once it is planned.
type Explanation struct {
	Expr   string `json:"expr"`
	Source string `json:"source"` // summary, exact or invalid
	Reason string `json:"reason"`

	Definitions []string `json:"definitions,omitempty"`
	Producers   int      `json:"producers"`
	Series      int      `json:"series"`
	RowsPerStep int      `json:"rows_per_step"`
	Bytes       int64    `json:"bytes"` // of one copy of the summaries, over all shards
}

// Rollout is how far the newest plan has come on this server. A version is active once the shards
// keep it. Collectors follow in their own time, and are repaired until they do.
type Rollout struct {
	Active           uint64  `json:"active"`
	RollingOut       *uint64 `json:"rolling_out"`
	Backfilling      bool    `json:"backfilling"`
	Definitions      int     `json:"definitions"`
	Views            int     `json:"views"`
	CollectorsBehind int     `json:"collectors_behind"`
	Shed             int     `json:"shed"` // views that there is no time to keep up to date, in the shard with the most
	Bytes            int64   `json:"bytes"`
}
