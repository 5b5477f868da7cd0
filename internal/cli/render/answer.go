// Package render writes answers, certificates and the state of a cluster for a person to read.
package render

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/certificate"
	"vouch/internal/cli/client"
	"vouch/internal/query/verify"
	"vouch/internal/wire/promjson"
)

// A table aligns the cells of its rows, which tabs separate.
type table struct{ *tabwriter.Writer }

func newTable(w io.Writer) table { return table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

func (t table) row(format string, args ...any) { fmt.Fprintf(t, format+"\n", args...) }

// Count is "1 host" or "3 hosts".
func Count(n int, noun string) string {
	switch stem, y := strings.CutSuffix(noun, "y"); {
	case n == 1:
		return "1 " + noun
	case y && !strings.HasSuffix(stem, "a"):
		return fmt.Sprintf("%d %sies", n, stem)
	default:
		return fmt.Sprintf("%d %ss", n, noun)
	}
}

// local writes every time in one way: on the reader's clock, and with its zone.
func local(t time.Time) string { return t.Local().Format("2006-01-02 15:04:05.999 MST") }

// moment is local for a certificate's time.
func moment(seconds float64) string {
	if seconds <= 0 {
		return "never"
	}
	return local(time.UnixMilli(int64(math.Round(seconds * 1000))))
}

// Reply writes an answer and its certificate, or the certificate of a refusal.
func Reply(w io.Writer, r *client.Reply) {
	if r.Err() == nil {
		result(w, r.Data)
		fmt.Fprintln(w)
	}
	if r.Err() == nil || r.Certificate.Refused != "" {
		certify(w, r.Certificate)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(w, "Warning:", warning)
	}
	// The last one only repeats the certificate.
	for _, info := range r.Infos[:max(len(r.Infos)-1, 0)] {
		fmt.Fprintln(w, "Note:", info)
	}
}

func result(w io.Writer, r promjson.Result) {
	t := newTable(w)
	defer t.Flush()
	switch {
	case r.Type == model.ValString:
		t.row("%q", r.Text)
	case len(r.Series) == 0:
		t.row("No series match.")
	case r.Type == model.ValScalar:
		t.row("%s", r.Series[0].Values[0].Value)
	case r.Type == model.ValVector:
		for _, s := range r.Series {
			t.row("%s\t%s", s.Metric, last(s))
		}
	default:
		t.row("SERIES\tPOINTS\tSHAPE\tLAST")
		for _, s := range r.Series {
			t.row("%s\t%d\t%s\t%s", s.Metric, len(s.Values)+len(s.Histograms), sparkline(s.Values), last(s))
		}
	}
}

func last(s *model.SampleStream) string {
	f := len(s.Values) - 1
	h := len(s.Histograms) - 1
	if h >= 0 && (f < 0 || s.Histograms[h].Timestamp > s.Values[f].Timestamp) {
		return fmt.Sprintf("histogram of %s, with sum %s", s.Histograms[h].Histogram.Count, s.Histograms[h].Histogram.Sum)
	}
	return s.Values[f].Value.String()
}

// sparkline draws up to 40 evenly chosen points between their own least and greatest.
func sparkline(points []model.SamplePair) string {
	var values []float64
	for i, n := 0, min(len(points), 40); i < n; i++ {
		if v := float64(points[(i+1)*len(points)/n-1].Value); !math.IsNaN(v) && !math.IsInf(v, 0) {
			values = append(values, v/2) // halved, so that differences cannot overflow
		}
	}
	if len(values) == 0 {
		return ""
	}
	bars, low := []rune("▁▂▃▄▅▆▇█"), slices.Min(values)
	span := cmp.Or(slices.Max(values)-low, 1)
	var line []rune
	for _, v := range values {
		line = append(line, bars[int(math.Round((v-low)/span*7))])
	}
	return string(line)
}

func certify(w io.Writer, c certificate.Certificate) {
	t := newTable(w)
	defer t.Flush()
	t.row("Certificate")
	if c.Certified != nil && !*c.Certified {
		t.row("  certified\tno: it may lack samples that were saved")
	}
	if c.Refused != "" {
		t.row("  refused\t%s", c.Refused)
	} else {
		t.row("  source\t%s, under plan %d", c.Source, c.Plan)
		t.row("  error\t%s", bound(c.Error))
	}
	if c.Watermark > 0 {
		age := time.Since(time.UnixMilli(int64(c.Watermark * 1000))).Round(time.Second)
		t.row("  watermark\t%s, %s ago (the limit on staleness is %gs)", moment(c.Watermark), max(age, 0), c.MaxStaleness)
	}
	p := c.Producers
	t.row("  producers\t%d complete (%d summarized by the cluster), %d absent", p.Required, p.Repaired, p.AbsentCount)
	for _, a := range p.Absent {
		only := ""
		if !a.Labels.IsEmpty() {
			only = ", in its series with " + a.Labels.String()
		}
		t.row("  %s\t%q, whose samples count up to %s%s", a.State, a.ID, moment(a.Through), only)
	}
	for _, g := range c.Withheld {
		set := model.LabelSet{}
		for name, value := range g.Labels {
			set[model.LabelName(name)] = model.LabelValue(value)
		}
		t.row("  withheld\t%s, from %s to %s, with %.0f%% of its producers", set, moment(g.From), moment(g.To), 100*g.Coverage)
	}
	if unlisted := p.AbsentCount - len(p.Absent) + c.WithheldCount - len(c.Withheld); unlisted > 0 {
		t.row("  \tand %d more, which --full lists", unlisted)
	}
	var passed []string
	for _, check := range c.Checks {
		switch {
		case check.OK:
			passed = append(passed, check.Name)
		case c.Source == certificate.Exact:
			t.row("  why exact\t%s", check.Detail)
		default:
			t.row("  failed\t%s: %s", check.Name, check.Detail)
		}
	}
	if len(passed) > 0 {
		t.row("  passed\t%s", strings.Join(passed, ", "))
	}
	if c.Cut != "" {
		t.row("  cut\t%s", c.Cut)
	}
}

func bound(b certificate.Bound) string {
	if b.Kind == certificate.None {
		return "none"
	}
	text := fmt.Sprintf("at most %.3g%% (%s)", 100*b.Bound, b.Kind)
	if b.Confidence < 1 {
		text += fmt.Sprintf(", with probability %g", b.Confidence)
	}
	return text
}

// Verification writes whether two answers agree, and the first of the points where they do not.
func Verification(w io.Writer, v *verify.Verification) {
	const most = 20
	t := newTable(w)
	t.row("Compared %s with the exact answer at the same cut: %d identical, %d beyond the bound.", Count(v.Points, "point"), v.Identical, len(v.Differences))
	if v.WorstError > 0 {
		t.row("The largest relative error within the bound is %.3g.", v.WorstError)
	}
	if len(v.Differences) > 0 {
		t.row("\nSERIES\tTIME\tSUMMARY\tEXACT")
	}
	for _, d := range v.Differences[:min(len(v.Differences), most)] {
		t.row("%s\t%s\t%s\t%s", d.Series, local(d.Time.Time()), d.Summary, d.Exact)
	}
	if len(v.Differences) > most {
		t.row("and %d more, which --json lists", len(v.Differences)-most)
	}
	t.row("")
	t.Flush()
	certify(w, v.Certificate)
}
