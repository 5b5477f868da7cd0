package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/archive"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/refusal"
)

// The metrics that the cluster makes up itself. They have no producer, so they hold back no
// watermark, and only a selector with exactly their name sees them.
const (
	Alerts             = "ALERTS"
	ProducerAbsent     = "vouch_producer_absent"
	ProducerIncomplete = "vouch_producer_incomplete"
	ProducerUp         = "vouch_producer_up"
	ServerUp           = "vouch_server_up"
)

var errBuiltin = errors.New("it reads the cluster's own state, which no producer has")

// Derived is the series that nobody sends: those of recording rules, and the cluster's own.
type Derived interface {
	// Expand replaces the recorded names in a query.
	Expand(ctx context.Context, expr string) (string, error)
	// Merge follows Expand, if that is not all: its selectors see what was sent under recorded names too, and those names by patterns.
	Merge(expr string, sent Sent) (string, error)
	// Archived follows Expand too, and replaces just the recorded names that have no archive. archives is nil if the query then
	// mentions none that has. sent may be nil, here and in Salvage.
	Archived(expr string, sent Sent) (expanded string, archives archive.Set, err error)
	// ArchiveFile is an archive.Loader.
	ArchiveFile(ctx context.Context, name string) ([]byte, error)
	// Salvage expands a query that has failed with coverage.Unknown for the recording rules that fail, where others record
	// the same name, and has a warning for each. try evaluates a query at the same times.
	Salvage(expr string, sent Sent, try func(expr string) error) (expanded string, warnings []string, err error)
	// Builtin has the samples of the cluster's own metrics.
	Builtin() storage.Queryable
	// AlertNames returns those that the cluster's own ALERTS can have.
	AlertNames() map[string]bool
	// Undecided looks at the alerting rules whose ALERTS the selectors may see. It returns the first step that one has yet
	// to decide, among those that have decided all up to a time, and among the others. Either may be batch.Forever.
	Undecided(selectors [][]*labels.Matcher, since int64) (timely, behind int64)
	// Shadows returns the selectors that Expand replaces in a query, and the recorded names that it leaves though they match.
	Shadows(expr string) (replaced, unseen []string)
	// Labelling returns the first few recorded names whose rules set a label themselves, or any label if that is empty.
	Labelling(label string) []string
	// List returns the series of both kinds that the selectors match from start to end, and all their names.
	List(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error)
}

// Failed reports whether an error of Query is the expression's own, so that asking again cannot help.
func Failed(err error) bool {
	_, refused := errors.AsType[*refusal.Error](err)
	return err != nil && !refused && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)
}

// salvage answers a request that has failed, if a recording rule is to blame whose namesakes are sound.
func (e *Engine) salvage(ctx context.Context, req Request, failed *Answer, failure error) (*Answer, error) {
	a := e.newAttempt(req)
	if _, err := a.expandAll(ctx); err != nil {
		return failed, failure
	}
	var warnings []string
	expanded, err := a.sent.expandWith(func(sent Sent) (expanded string, err error) {
		expanded, warnings, err = e.derived.Salvage(req.Expr, sent, func(expr string) error {
			probe := Request{Expr: expr, Grid: req.Grid, Options: req.Options, Quiet: true}
			probe.MinCoverage = 0
			_, err := e.answer(ctx, probe)
			return err
		})
		return expanded, err
	})
	if refused, ok := errors.AsType[*refusal.Error](err); ok {
		failed.Certificate.Refused = refused.Reason
		return failed, err
	} else if err != nil || len(warnings) == 0 {
		return failed, failure
	}
	req.Expr, req.salvaged = expanded, true
	answer, err := e.answer(ctx, req)
	if a.sent != nil {
		answer.doubted, warnings = a.sent.doubted, append(warnings, a.sent.warnings()...)
	}
	first := 0
	if answer.Certificate.Certified != nil { // The word that it is not certified stays ahead.
		first = 1
	}
	answer.Warnings = slices.Insert(answer.Warnings, first, warnings...)
	return answer, err
}

// Derive lets queries see derived series. It must come before any other call.
func (e *Engine) Derive(d Derived) { e.derived = d }

// IsBuiltin reports whether a name is of one of the cluster's own metrics.
func IsBuiltin(name string) bool {
	return name == Alerts || name == ProducerAbsent || name == ProducerIncomplete || name == ProducerUp || name == ServerUp
}

func (e *Engine) expand(ctx context.Context, expr string) (string, error) {
	if e.derived == nil {
		return expr, nil
	}
	return e.derived.Expand(ctx, expr)
}

// expandAll replaces the recorded names in the request, and sets a.sent if that takes more than the rules.
func (a *attempt) expandAll(ctx context.Context) (string, error) {
	text, err := a.expand(ctx, a.req.Expr)
	if err != nil || a.derived == nil {
		return text, err
	}
	if a.sent, err = a.findSent(ctx, text); err != nil || a.sent == nil {
		return text, err
	}
	if a.sent.merged, err = a.sent.merge(); err == nil && a.alerting != nil && engine.CallsInfo(a.query.expr) {
		if unseen := a.unseenByInfo(); len(unseen) > 0 { // A client is warned, but a rule would pass over that.
			err = Invalid{fmt.Errorf("info cannot look up the series of recording rules; leave %s out of its pattern", strings.Join(unseen, ", "))}
		}
	}
	return a.sent.merged, err
}

// unseenByInfo returns the recorded names that the second arguments of info match.
func (a *attempt) unseenByInfo() (all []string) {
	expr, err := engine.Parse(a.sent.merged)
	if err != nil {
		return nil // The query fails by itself.
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if c, ok := node.(*parser.Call); ok && c.Func.Name == "info" && len(c.Args) > 1 {
			_, unseen := a.derived.Shadows(fmt.Sprintf("info(vector(1), %s)", c.Args[1]))
			all = append(all, unseen...)
		}
		return nil
	})
	return all
}

// prepare sets a.query, with its recorded names replaced. The text is screened as it was written, before the rules are
// confirmed, so that what is refused in a flood has waited for no peer.
func (a *attempt) prepare(ctx context.Context) error {
	written, err := a.cache.get(ctx, a.req.Expr, a.cfg.ProducerLabel, a.now, a.screen())
	if err != nil {
		return err
	}
	text, err := a.expandOrAlias(ctx)
	refused, _ := errors.AsType[*refusal.Error](err)
	needsNoRules := refused != nil && refused.Reason == refusal.Unavailable && len(written.selectors) == 0
	switch {
	case needsNoRules, err == nil && text == a.req.Expr:
		a.query = written
		return a.checkPinned()
	case err != nil:
		return err
	}
	a.req.Expr = text
	if a.query, err = a.cache.get(ctx, text, a.cfg.ProducerLabel, a.now, nil); err != nil {
		return err
	}
	return a.checkPinned()
}

// checkPinned fails if a rule that is marked with engine.OnlyAtEnd would be evaluated at another time. Its expansion cannot
// fail instead, since that would hold up every edit of the rules.
func (a *attempt) checkPinned() (err error) {
	if !strings.Contains(a.req.Expr, engine.OnlyAtEnd) {
		return nil
	}
	parser.Inspect(a.query.expr, func(node parser.Node, path []parser.Node) error {
		c, ok := node.(*parser.Call)
		if !ok || c.Func.Name != "label_replace" || c.Args[1].String() != strconv.Quote(engine.OnlyAtEnd) {
			return nil
		}
		if a.req.Grid.Start != a.req.Grid.End || slices.ContainsFunc(path, func(n parser.Node) bool { _, ok := n.(*parser.SubqueryExpr); return ok }) {
			err = Invalid{fmt.Errorf("the recording rule %s has start() or end() inside a subquery, so it has no range and no offset; move that out of the subquery", c.Args[3])}
		}
		return nil
	})
	return err
}

// builtins counts the selectors on the cluster's own metrics, and on archives.
func builtins(expr parser.Expr) (n int) {
	for _, matchers := range parser.ExtractSelectors(expr) {
		if selectsOwn(matchers) {
			n++
		}
	}
	return n
}

// producersOf returns what finds a selector's producers in a roster.
func producersOf(matchers []*labels.Matcher) roster.Selector {
	if saved := savedPart(matchers); saved != nil {
		return roster.NewSelector(saved)
	}
	// No series has two names.
	return roster.NewSelector(append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, engine.MetricName(matchers))))
}

// holdForRules keeps a client's watermark short of the first step that a rule has yet to decide, from which on ALERTS may change. A
// rule that is further behind than the request allows would make ALERTS useless just when it is wanted, so that is a warning.
func (a *attempt) holdForRules(asked int64) {
	if a.query.builtins == 0 || a.derived == nil || a.alerting != nil {
		return
	}
	var hold int64
	hold, a.carriedFrom = a.derived.Undecided(parser.ExtractSelectors(a.query.expr), asked-a.req.MaxStaleness.Milliseconds()+1)
	a.completeness.Watermark = min(a.completeness.Watermark, hold-1)
}

// warnOfDerived says what the answer lacks because of rules.
func (a *attempt) warnOfDerived() {
	if a.derived == nil || a.alerting != nil {
		return
	}
	warn := func(format string, args ...any) {
		a.answer.Warnings = append(a.answer.Warnings, "Vouch: "+fmt.Sprintf(format, args...))
	}
	if a.carriedFrom != 0 && a.carriedFrom <= a.reads(a.grid).To {
		warn("a rule has yet to decide its steps from %s on. ALERTS carries its last state over those, and may change.", timeText(a.carriedFrom))
	}
	if a.query.lacksAlerts && len(a.derived.AlertNames()) > 0 {
		warn("the cluster's own ALERTS are left out, since a pattern for names does not see them. Select them by their exact name.")
	}
	if a.sent == nil {
		return
	}
	if _, unseen := a.derived.Shadows(a.req.Expr); len(unseen) > 0 {
		a.answer.Warnings = append(a.answer.Warnings, unseenWarning(unseen))
	}
	a.answer.Warnings = append(a.answer.Warnings, a.sent.warnings()...)
}

func unseenWarning(names []string) string {
	return fmt.Sprintf("Vouch: the series of recording rules are left out, since this selector would see them only by their exact name: %s.", strings.Join(names, ", "))
}

func (q *prepared) onlyBuiltin() bool {
	return q.builtins > 0 && q.builtins == len(q.selectors) && !q.readsSaved
}
