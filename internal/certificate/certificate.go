package certificate

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/refusal"
)

// Source says where an answer came from, or may come from.
type Source string

// The sources. Auto is only ever asked for.
const (
	Auto    Source = "auto"
	Summary Source = "summary"
	Exact   Source = "exact"
)

// ErrorKind says what an error bound is a bound on.
type ErrorKind string

// The kinds of error.
const (
	None     ErrorKind = "none"
	Relative ErrorKind = "relative"
	Rank     ErrorKind = "rank"
)

// A Certificate accompanies every reply to a query. Its times are Unix seconds.
type Certificate struct {
	Source        Source         `json:"source,omitempty"`
	Refused       refusal.Reason `json:"refused,omitempty"`
	Certified     *bool          `json:"certified,omitempty"`  // false on an unconfirmed answer, and else left out
	Verifiable    *bool          `json:"verifiable,omitempty"` // false on an answer that reads a rule's archive, and else left out
	Plan          uint64         `json:"plan"`
	Cut           string         `json:"cut,omitempty"`
	Watermark     float64        `json:"watermark"`
	MaxStaleness  float64        `json:"max_staleness"`
	Error         Bound          `json:"error"`
	Evidence      string         `json:"evidence,omitempty"` // "attested", "scraped" or "inferred": the weakest grounds on which a producer counts as complete
	Producers     Producers      `json:"producers"`
	WithheldCount int            `json:"withheld_count"`
	Withheld      []Withheld     `json:"withheld"`
	Checks        []Check        `json:"checks"`
}

// A Bound holds for every value in an answer.
type Bound struct {
	Kind       ErrorKind `json:"kind"`
	Bound      float64   `json:"bound"`
	Confidence float64   `json:"confidence"`
}

// NoError is the bound of an answer that no sketch went into.
var NoError = Bound{Kind: None, Confidence: 1}

// Producers accounts for everyone who could match a query.
type Producers struct {
	Required    int      `json:"required"`
	Repaired    int      `json:"repaired"`
	Evidence    Grades   `json:"evidence"`
	AbsentCount int      `json:"absent_count"`
	Absent      []Absent `json:"absent"`
}

// Grades divides the required producers by the grounds on which they count as complete.
type Grades struct {
	Attested int `json:"attested"`
	Scraped  int `json:"scraped"`
	Inferred int `json:"inferred"`
}

// Absent names a producer whose samples are in the answer only up to Through.
type Absent struct {
	ID      string  `json:"id"`
	Through float64 `json:"through"`
	// State is "absent" or "down" while its samples are not waited for. It is "failing", "limited" or "gap"
	// if the query reads a time at which its scrapes failed, a limit refused its samples, or some never came.
	// It is "conflict" if two sources wrote its series by turns then, and "catching_up" if it is back, and summaries have yet to take its backlog.
	State string `json:"state"`
	// Labels, unless empty, say that only its series with these labels are meant.
	Labels labels.Labels `json:"labels,omitzero"`
	// Advice says how to end a conflict.
	Advice string `json:"advice,omitempty"`
	// Member has those of the labels that name one of the producer's members, if it has several.
	Member labels.Labels `json:"-"`
}

// Name is what a sentence calls it.
func (a Absent) Name() string {
	if a.Member.IsEmpty() {
		return a.ID
	}
	return a.ID + a.Member.String()
}

// Withheld says that results with these labels are left out from From to To, both included.
type Withheld struct {
	Labels   map[string]string `json:"labels"`
	From     float64           `json:"from"`
	To       float64           `json:"to"`
	Coverage float64           `json:"coverage"`
}

// A Check is the outcome of one of the eight checks. On an exact answer, a failed one says why
// summaries were not used.
type Check struct {
	Name   string `json:"name"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail,omitempty"`
}
