package query

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/spread"
	"vouch/internal/sched/exact"
	"vouch/internal/team"
)

// A Request is an instant or a range query.
type Request struct {
	Expr string
	Grid engine.Grid
	Options

	// Encode, if not nil, asks for Answer.Data instead of Answer.Value, appended to this buffer.
	Encode []byte
	// Lender, if not nil, has the memory for that, to which Encode is copied.
	Lender Lender
	// Quiet marks a request that is no client's, so that nothing is learned from it.
	Quiet bool
	// Own marks a text that the server wrote for itself, which no user could declare.
	Own bool
	// Watch, if not nil, is that of Expr. The answer is then a rule's: it has no closing sentences, and never stops short of an instant.
	Watch *Watch
	// Assumption, if not nil, supplies the missing samples. Nothing is then left out of the value.
	Assumption Assumption
	// Rule, if not nil, is the recording rule whose steps are asked for, in place of Expr. Pins has even its pinned steps evaluated.
	Rule *rulebook.Rule
	Pins bool
	// Take, if not nil, is called in place of evaluating the query, once the recording rules that it reads have been evaluated.
	Take func(context.Context, Snapshot) error
	// OnWithheld, if not nil, sees an answer that lacks some results. It must not keep the snapshot.
	OnWithheld func(Snapshot)

	prefetch bool            // only the results cache is wanted
	isLoad   bool            // likewise
	loaded   *load           // that it is, or has waited for; or nil
	late     bool            // its client has been told to retry
	ofRule   bool            // it repeats one in a reading, and so selects what that did
	lens     *recording.Lens // through which rules are read, if not that of the options
	team     *team.Team      // that asks, if any
}

// Options are what a client may demand of an answer.
type Options struct {
	MaxStaleness  time.Duration
	MaxError      float64
	ErrorKind     certificate.ErrorKind
	MinConfidence float64
	MinCoverage   float64
	Source        certificate.Source
	Full          bool   // list every absent producer and withheld group
	Cut           string // from an earlier certificate

	Lookback    time.Duration // 0 for the cluster's; any other value means exact
	EverySample bool          // an exact answer reads the samples themselves, and none of their stored aggregates
	Limit       int           // the most series to return; 0 for all
	Class       exact.Class
}

// Defaults are the options of a client that knows nothing of Vouch.
func Defaults() Options {
	return Options{
		MaxStaleness: time.Minute, MaxError: 0.01, ErrorKind: certificate.Relative,
		MinConfidence: 1, MinCoverage: 0.9, Source: certificate.Auto,
	}
}

// An Answer is a query's result. Its certificate is filled in even beside an error.
type Answer struct {
	Value           parser.Value
	Data            []byte // Request.Encode, followed by the API's `data` object
	Warnings, Infos []string
	Certificate     certificate.Certificate
	BeyondRetention bool                // summaries may then have what the raw samples have lost
	Withheld        []coverage.Withheld // all of it, however brief the certificate
	// Doubted has the marks of the sent series that are left out, since they may be copies of a recording rule's results.
	Doubted []labels.Labels
}

// Invalid is the error for a request that is wrong in itself, such as bad PromQL.
type Invalid struct{ error }

func (e Invalid) Unwrap() error { return e.error }

// A Bug is a panic, which has failed one query.
type Bug = spread.Bug

func (o Options) accepted() certificate.Bound {
	return certificate.Bound{Kind: o.ErrorKind, Bound: o.MaxError, Confidence: o.MinConfidence}
}
