// Package corpus turns queries from real dashboards and rule files into shapes for a fleet. A query keeps its
// functions, operators, aggregations and windows. Its metrics and labels become the fleet's.
package corpus

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/oracle"
	"vouch/tools/scale/check"
	"vouch/tools/scale/world"
)

const (
	// Every query is tried on the same hosts at the same time, so that all machines choose the same.
	triedHosts, triedAt = 400, 1_800_000_000_000
	// mostLines is the most that a panel about many hosts may show, and mostFiring the most alerts that a rule may have.
	mostLines, mostFiring = 50, 1
	// scope matches every host while a query is tried, and then becomes $.
	scope = `depot!="none"`
)

// unchecked is in the queries whose answers the checker cannot judge: they are about presence, make up
// labels, choose among ties anywhere but last, or depend on the request.
var unchecked = regexp.MustCompile(`absent|present_over_time|label_replace|label_join|count_values|bottomk|.topk|@|offset -`)

type query struct {
	Expr, Kind string
	Instant    bool
}

// Read draws shapes from a file of queries at random, but always the same. No two are alike.
func Read(path string) (s world.Shapes, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return s, err
	}
	lines := slices.Collect(strings.Lines(string(text)))
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	fleet, seen := check.Faultless(world.NewFleet(1, 1).Hosts(world.Share{Count: 40_000 / triedHosts})), map[string]bool{}
	for _, line := range lines {
		var q query
		if err := json.Unmarshal([]byte(line), &q); err != nil {
			return s, err
		}
		expr, err := parser.NewParser(parser.Options{}).ParseExpr(q.Expr)
		if err != nil || expr.Type() != parser.ValueTypeVector || len(parser.ExtractSelectors(expr)) == 0 || unchecked.MatchString(q.Expr) ||
			q.Kind != "panel" && (q.Kind != "alert" || len(s.Alerts) == world.AlertShapes) {
			continue
		}
		translate(expr)
		if q.Kind == "alert" {
			calibrate(expr, fleet)
		}
		shape := strings.ReplaceAll(expr.String(), scope, "$")
		if seen[shape] {
			continue
		}
		seen[shape] = true
		if q.Instant && q.Kind == "panel" {
			shape = "now: " + shape
		}
		switch result, err := fleet.Eval(expr, triedAt, triedAt, 1); {
		case err != nil:
		case q.Kind == "alert" && len(result) <= mostFiring:
			s.Alerts = append(s.Alerts, shape)
		case q.Kind == "alert" || len(result) == 0:
		case len(result) <= mostLines && len(s.Aggregates) < world.AggregateShapes:
			s.Aggregates = append(s.Aggregates, shape)
		case len(result) >= triedHosts && len(s.OfAHost) < world.HostShapes:
			s.OfAHost = append(s.OfAHost, shape)
		}
		if len(s.Aggregates)+len(s.OfAHost)+len(s.Alerts) == world.AggregateShapes+world.HostShapes+world.AlertShapes {
			return s, nil
		}
	}
	return s, fmt.Errorf("it has too few shapes: %d of aggregates, %d of one host and %d of alerts", len(s.Aggregates), len(s.OfAHost), len(s.Alerts))
}

var (
	histogramName = regexp.MustCompile(`_(bucket|sum|count)$`)
	hostLabel     = regexp.MustCompile(`^(instance|pod|node|host|machine)$`)
	placeLabel    = regexp.MustCompile(`^(job|cluster|namespace|site)$`)
)

// translate gives a query the fleet's metrics and labels, and windows of at most the range of a graph.
func translate(expr parser.Expr) {
	own := "kind" // the label that tells apart a host's series of one metric
	for _, matchers := range parser.ExtractSelectors(expr) {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == "__name__" && histogramName.MatchString(m.Value) }) {
			own = "method"
		}
	}
	rename := func(names []string) (renamed []string) {
		for _, name := range names {
			switch {
			case hostLabel.MatchString(name):
				name = "instance"
			case placeLabel.MatchString(name):
				name = "region"
			case name != "le":
				name = own
			}
			if !slices.Contains(renamed, name) {
				renamed = append(renamed, name)
			}
		}
		return renamed
	}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			translateSelector(n, path)
		case *parser.MatrixSelector:
			n.Range = min(n.Range, world.Range)
		case *parser.SubqueryExpr:
			n.Range, n.OriginalOffset = min(n.Range, world.Range), min(n.OriginalOffset, world.Range/2)
		case *parser.AggregateExpr:
			n.Grouping = rename(n.Grouping)
		case *parser.BinaryExpr:
			if m := n.VectorMatching; m != nil {
				m.MatchingLabels, m.Include = rename(m.MatchingLabels), nil
			}
		}
		return nil
	})
}

// translateSelector chooses a metric of the same type by the name's hash. Matchers that choose hosts give
// way to the scope, and one that chooses among a host's series becomes one of the same type.
func translateSelector(s *parser.VectorSelector, path []parser.Node) {
	hash := func(text string, n uint32) uint32 { return crc32.ChecksumIEEE([]byte(text)) % n }
	isCounter := strings.HasSuffix(s.Name, "_total") || slices.ContainsFunc(path, func(n parser.Node) bool {
		call, ok := n.(*parser.Call)
		return ok && slices.Contains([]string{"rate", "irate", "increase", "resets"}, call.Func.Name)
	})
	label, values := "kind", []string{"k0", "k1", "k2", "k3"}
	switch suffix := histogramName.FindString(s.Name); {
	case suffix != "":
		s.Name, label, values = "http_request_seconds"+suffix, "method", []string{"GET", "POST", "DELETE"}
	case isCounter:
		s.Name = fmt.Sprintf("app_%d_total", hash(s.Name, world.Spare))
	default:
		s.Name = fmt.Sprintf("app_%d", hash(s.Name, world.Spare))
	}
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "depot", "none")}
	for _, m := range s.LabelMatchers {
		if m.Name != "__name__" && !hostLabel.MatchString(m.Name) && !placeLabel.MatchString(m.Name) && m.Value != "" && m.Value != ".+" && m.Value != ".*" {
			matchers = append(matchers, labels.MustNewMatcher(m.Type, label, values[hash(m.Value, uint32(len(values)))]))
			break
		}
	}
	s.LabelMatchers, s.OriginalOffset = matchers, min(s.OriginalOffset, world.Range/2)
}

// calibrate moves each threshold to the most extreme value of the hosts that are tried, since a real rule seldom fires.
func calibrate(expr parser.Expr, fleet oracle.Samples) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		b, _ := node.(*parser.BinaryExpr)
		if b == nil || !slices.Contains([]parser.ItemType{parser.GTR, parser.GTE, parser.LSS, parser.LTE}, b.Op) || b.RHS.Type() != parser.ValueTypeScalar {
			return nil
		}
		sign, extreme := 1.0, math.Inf(-1)
		if b.Op == parser.LSS || b.Op == parser.LTE {
			sign = -1
		}
		result, _ := fleet.Eval(b.LHS, triedAt, triedAt, 1) // An error comes again when the whole query is tried.
		for _, s := range result {
			extreme = max(extreme, sign*s.Points[triedAt])
		}
		// It lies a little beyond, lest a value that never moves be compared with itself.
		if threshold, _ := strconv.ParseFloat(fmt.Sprintf("%.4g", sign*(extreme+0.01*math.Abs(extreme))), 64); !math.IsNaN(threshold) && !math.IsInf(threshold, 0) {
			b.RHS = &parser.NumberLiteral{Val: threshold}
		}
		return nil
	})
}
