package engine

import (
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// The stock engine takes some 150 ns for each member of a topk or a quantile at each step. So it is given only the few
// members that can be among the top k, and a quantile of floats is computed here.

// fewMembers are not worth that.
const fewMembers = 16

// narrowOperand returns members from which an aggregation gives what it would from all.
// The result may share the operand's points.
func narrowOperand(agg *parser.AggregateExpr, operand promql.Matrix, g Grid) promql.Matrix {
	k, constant := Unwrap(agg.Param).(*parser.NumberLiteral)
	chooses := agg.Op == parser.TOPK || agg.Op == parser.BOTTOMK
	const mostChosen = 256
	if !constant || !chooses || agg.Without || len(agg.Grouping) > 0 || !(1 <= k.Val && k.Val <= mostChosen) {
		return operand
	} else if len(operand) < fewMembers+int(k.Val) || g.Len() > maxScanSteps || hasHistograms(operand) {
		return operand
	}
	sign := 1.0
	if agg.Op == parser.BOTTOMK {
		sign = -1
	}
	losing := runnersUp(operand, g, int(k.Val), sign)
	var contenders promql.Matrix
	for _, s := range operand {
		if slices.ContainsFunc(s.Floats, func(p promql.FPoint) bool { return !(sign*p.F <= losing[g.index(p.T)]) }) {
			contenders = append(contenders, s)
		}
	}
	return contenders
}

// runnersUp returns for each step the best score that is sure to be left out of the best k, or NaN.
func runnersUp(operand promql.Matrix, g Grid, k int, sign float64) []float64 {
	best := make([][]float64, g.Len()) // ascending, from the runner-up
	for _, s := range operand {
		for _, p := range s.Floats {
			scores := &best[g.index(p.T)]
			score := sign * p.F
			if math.IsNaN(score) || len(*scores) > k && score <= (*scores)[0] {
				continue
			} else if len(*scores) > k {
				*scores = slices.Delete(*scores, 0, 1)
			}
			place, _ := slices.BinarySearch(*scores, score)
			*scores = slices.Insert(*scores, place, score)
		}
	}
	losing := make([]float64, g.Len())
	for step, scores := range best {
		losing[step] = math.NaN()
		if len(slices.Compact(scores)) > k { // How a tie comes out depends on all that the engine has met, losers included.
			losing[step] = scores[0]
		}
	}
	return losing
}

// quantiles returns the result of a quantile over floats, or nil if that is for the stock engine.
func quantiles(agg *parser.AggregateExpr, operand promql.Matrix, g Grid) (results promql.Matrix) {
	rank, constant := Unwrap(agg.Param).(*parser.NumberLiteral)
	if agg.Op != parser.QUANTILE || !constant || !(0 <= rank.Val && rank.Val <= 1) || hasHistograms(operand) {
		return nil
	} else if len(operand) < fewMembers || len(operand)*g.Len() > mostSorted {
		return nil
	}
	var values []float64
	for _, group := range groupsOf(agg, operand) {
		result := promql.Series{Metric: group.labels}
		for step := range g.Len() {
			values = values[:0]
			for m, points := range group.members {
				if len(points) > 0 && points[0].T == g.At(step) {
					values = append(values, points[0].F)
					group.members[m] = points[1:]
				}
			}
			if slices.ContainsFunc(values, isSpecial) {
				return nil
			} else if len(values) > 0 {
				result.Floats = append(result.Floats, promql.FPoint{T: g.At(step), F: quantileOf(values, rank.Val)})
			}
		}
		results = append(results, result)
	}
	return results
}

// mostSorted values take a fraction of a second. More are left to the stock engine, which is charged for them and can be stopped.
const mostSorted = 2_000_000

// isSpecial is true of what cannot be interpolated, and of the zero whose place among the others depends on the way of sorting.
func isSpecial(f float64) bool { return math.IsInf(f, 0) || f == 0 && math.Signbit(f) }

// quantileOf interpolates between the two values nearest to a rank, where NaN is the least. It changes their order.
func quantileOf(values []float64, rank float64) float64 {
	place, share := math.Modf(rank * float64(len(values)-1))
	numbers := slices.DeleteFunc(values, math.IsNaN)
	below := int(place) - (len(values) - len(numbers))
	if below < 0 {
		return math.NaN()
	}
	putInPlace(numbers, below)
	above := numbers[below]
	if below+1 < len(numbers) {
		above = slices.Min(numbers[below+1:])
	}
	return numbers[below]*(1-share) + above*share
}

// putInPlace is Quickselect: it gives one place the number that sorting would, with none greater before it and none less after.
func putInPlace(numbers []float64, place int) {
	for tries := 2 * bits.Len(uint(len(numbers))); len(numbers) > 12 && tries > 0; tries-- {
		a, b, c := numbers[0], numbers[len(numbers)/2], numbers[len(numbers)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		less := moveToFront(numbers, pivot)
		if place < less {
			numbers = numbers[:less]
			continue
		}
		upTo := less
		if less < len(numbers)/8 { // Many may be equal to the pivot.
			upTo += moveToFront(numbers[less:], math.Nextafter(pivot, math.Inf(1)))
		}
		if place < upTo {
			return
		}
		numbers, place = numbers[upTo:], place-upTo
	}
	slices.Sort(numbers)
}

// moveToFront does that with the numbers below a limit, and counts them. It has no branch to mispredict.
func moveToFront(numbers []float64, limit float64) (below int) {
	for i, f := range numbers {
		numbers[i], numbers[below] = numbers[below], f
		step := 0
		if f < limit {
			step = 1
		}
		below += step
	}
	return below
}
