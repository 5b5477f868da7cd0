package query

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/spread"
	"vouch/internal/sched/exact"
	"vouch/internal/team"
	"vouch/internal/wire/batch"
)

// A Request is an instant or a range query.
type Request struct {
	Expr string
	Grid engine.Grid
	Options

	// Encode, if not nil, asks for Answer.Data instead of Answer.Value, appended to this buffer.
	Encode []byte
	// Quiet marks a request that is no client's, so that nothing is learned from it.
	Quiet bool
	// Own marks a text that the server wrote for itself, which no user could declare.
	Own bool
	// Reading, unless it is zero, says what to assume of the missing samples. Nothing is then left out of the value.
	Reading reading.Reading
	// AwaitsSince, unless it is 0, has a reading hold the producers that have fallen silent since then against their groups, even if they are presumed down.
	AwaitsSince int64
	// Watch, if not nil, is that of Expr. The answer is then a rule's: it has no closing sentences, and never stops short of an instant.
	Watch *Watch

	complete      *sync.Map // what the complete producers gave to earlier readings at its cut; see evaluateApart
	isShifted     bool      // by its watch already, as when Config.Answered has heard it
	prefetch      bool      // only the results cache is wanted
	countsDoubted bool      // the sent series that may be copies are taken not to be

	rule *rulebook.Rule  // whose steps are asked for, in place of Expr
	pins bool            // and are to be evaluated even if they are pinned
	lens *recording.Lens // through which rules are read, if not that of the options
	late bool            // its client has been told to retry
	// takeView, if not nil, is called in place of evaluating the query, once its rules have been.
	takeView func(context.Context, *attempt) error

	team *team.Team // that asks, if any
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
	// Undecided has, in a reading, the results that may or may not be there, each with all its labels and at one step.
	Undecided []coverage.Withheld
	// Unknown has, in a reading, the groups that are computed from what no reading can supply, such as time that was lost.
	Unknown []coverage.Withheld
	// OneWindow says that what Unknown lacks is the same share of all the query's windows.
	OneWindow bool
	// OneScrape says that a result needs nothing of what Unknown lacks, if its own producer is complete at that step.
	OneScrape bool
	// Unscathed, if not nil, reports whether a result is computed from one producer alone, which has all its samples of that time.
	Unscathed func(result labels.Labels, step int64) bool
	// Away has the selected series that are missing at the At of the reading.
	Away []reading.Lack
	// Unheard says that some of the missing senders could not have been heard.
	Unheard bool
	// Down says that some are presumed down, and so are in no group.
	Down bool
	// Reach goes with Down. It is how long before a step the samples may be that it reads.
	Reach int64
	// Immovable goes with Down. It says that the reading Resumed cannot be made for the query.
	Immovable bool
	// Late has the times that those which are merely late have reached, if there are any.
	Late *batch.Span
	// Settled says that no reading from Gone on can have another value.
	Settled bool
	// Missed has, in a reading, the absent producers that have no successor and are not yet presumed down.
	Missed Few
	// LostUntil is, in a reading, the end of the last time that it reads and that a restore or a recovery has lost.
	LostUntil int64

	asked   *Request        // if it was for a reading
	doubted []labels.Labels // the marks of the sent series that may be copies
}

// Invalid is the error for a request that is wrong in itself, such as bad PromQL.
type Invalid struct{ error }

func (e Invalid) Unwrap() error { return e.error }

// A Bug is a panic, which has failed one query.
type Bug = spread.Bug

func (o Options) accepted() certificate.Bound {
	return certificate.Bound{Kind: o.ErrorKind, Bound: o.MaxError, Confidence: o.MinConfidence}
}
