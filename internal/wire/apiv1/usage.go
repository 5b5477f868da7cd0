package apiv1

import "time"

// Usage is the data of /api/v1/usage.
type Usage struct {
	Teams       []Use `json:"teams"`   // the largest first. The name "" is for what belongs to none
	Metrics     []Use `json:"metrics"` // likewise, and up to the limit
	MetricCount int   `json:"metric_count"`
	// QueriesSince is the time from which on every server remembers all that it was asked.
	QueriesSince time.Time `json:"queries_since"`
}

// A Use is what a team or a metric takes.
type Use struct {
	Name      string  `json:"name"`
	Series    int     `json:"series"`             // that have not ended
	Samples   float64 `json:"samples_per_second"` // estimated from their producers' intervals
	DiskBytes int64   `json:"disk_bytes"`         // on all servers, estimated from its share of those
	Work
	Readers map[ReaderKind]int `json:"readers,omitempty"` // of a metric
	ReadBy  []Reader           `json:"read_by,omitempty"` // the first of those
}

// Work is what some queries have taken.
type Work struct {
	Queries      int64   `json:"queries"`
	QuerySeconds float64 `json:"query_seconds"`
	ExactSamples int64   `json:"exact_samples"`
}

// Add adds other work.
func (w *Work) Add(other Work) {
	w.Queries += other.Queries
	w.QuerySeconds += other.QuerySeconds
	w.ExactSamples += other.ExactSamples
}

// A ReaderKind says where a query is from.
type ReaderKind string

// The kinds of reader.
const (
	CheckReader     ReaderKind = "check" // one that Vouch makes of every answer
	AlertReader     ReaderKind = "alert"
	RecordingReader ReaderKind = "recording"
	DashboardReader ReaderKind = "dashboard" // a plan set, or one that Grafana has named in a request
	QueryReader     ReaderKind = "query"     // any other that was learned, or lately asked
)

// ReaderKinds has them all, the weightiest first.
var ReaderKinds = []ReaderKind{CheckReader, AlertReader, RecordingReader, DashboardReader, QueryReader}

// A Reader is something that reads series.
type Reader struct {
	Kind ReaderKind `json:"kind"`
	Name string     `json:"name,omitempty"`
	File string     `json:"file,omitempty"` // of a rule
	Expr string     `json:"expr"`
}

// DropEffect is the data of /api/v1/drops/effect.
type DropEffect struct {
	Selector     string    `json:"selector"`
	Series       int       `json:"series"` // that have not ended
	Metrics      int       `json:"metrics"`
	Changed      []Changed `json:"changed"` // up to the limit, the weightiest first
	ChangedCount int       `json:"changed_count"`
	QueriesSince time.Time `json:"queries_since"`
}

// Changed is a reader whose results a drop may change.
type Changed struct {
	Reader
	Via   string `json:"via,omitempty"`   // the recorded name through which it reads the series
	Later bool   `json:"later,omitempty"` // it reads none of the series now, but would read some that may yet come
}
