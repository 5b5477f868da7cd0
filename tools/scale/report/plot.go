package report

import (
	"fmt"
	"html"
	"io"
	"math"
	"strings"
	"time"

	"vouch/tools/scale/record"
)

// The picture's measures, in pixels.
const (
	width, left, right    = 900, 60, 20
	top, chartHeight, gap = 60, 110, 40
)

var colours = []string{"#1f5fa8", "#d1620f"}

type chart struct {
	title       string
	logarithmic bool
	lines       []line
}

type line struct {
	name  string
	value func(record.Span) float64
}

func (r *Report) charts() []chart {
	quantile := func(name string, q, unit float64) line {
		return line{fmt.Sprintf("p%v", 100*q), func(s record.Span) float64 { return unit * r.Histogram(name, s).Quantile(q) }}
	}
	share := func(part, of string) func(record.Span) float64 {
		return func(s record.Span) float64 { return 100 * r.Sum(part, s) / r.Sum(of, s) }
	}
	during := func(figure func(from, to time.Time) float64) func(record.Span) float64 {
		return func(s record.Span) float64 {
			return figure(r.Start.Add(time.Duration(s.From)*record.Tick), r.Start.Add(time.Duration(s.To)*record.Tick))
		}
	}
	peak := func(g gauge) func(record.Span) float64 {
		return during(func(from, to time.Time) float64 {
			sum, _ := r.servers.peak(g, from, to)
			return sum / gib
		})
	}
	return []chart{
		{"Whole dashboard, ms (a cross is infinitely slow)", true, []line{quantile(record.Dashboard, 0.99, 1000), quantile(record.Dashboard, 0.5, 1000)}},
		{"Panels, %", false, []line{
			{"not answered", func(s record.Span) float64 { return 100 * (1 - r.answered(s)) }},
			{"not from summaries", func(s record.Span) float64 { return 100 - share(record.Summarized, record.Answered)(s) }},
		}},
		{"Producers that the servers summarized, %", false, []line{{"", share(record.Repaired, record.Required)}}},
		{"Watermark age, s", false, []line{quantile(record.WatermarkAge, 0.99, 1), quantile(record.WatermarkAge, 0.5, 1)}},
		{"Ack, ms", true, []line{quantile(record.Ack, 0.99, 1000), quantile(record.Ack, 0.5, 1000)}},
		{"Servers' cores", false, []line{{"", during(func(from, to time.Time) float64 { return r.servers.rate(cpu, from, to) })}}},
		{"Servers' memory and disk, GiB", false, []line{{"resident", peak(resident)}, {"disk", peak(disk)}}},
	}
}

// SVG draws the run over time, with its faults marked. Each point is over one round of refreshes.
func (r *Report) SVG(w io.Writer) {
	charts := r.charts()
	bottom := top + len(charts)*(chartHeight+gap) - gap
	fmt.Fprintf(w, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", width, bottom+gap)
	fmt.Fprintln(w, `<rect width="100%" height="100%" fill="white"/>`)
	for i, m := range r.Marks {
		x, y := r.x(m.From.Sub(r.Start)), 14*(1+i%3)
		fmt.Fprintf(w, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#c33" opacity="0.12"/>`+"\n", x, y-11, max(2, r.x(m.To.Sub(r.Start))-x), bottom-y+11)
		text(w, x+3, float64(y), "start", "#a22", m.Name)
	}
	for at, every := time.Duration(0), time.Minute*(1+r.Duration/(20*time.Minute)); at <= r.Duration; at += every {
		text(w, r.x(at), float64(bottom+18), "middle", "#555", fmt.Sprintf("%.0fm", at.Minutes()))
	}
	for i, c := range charts {
		r.draw(w, c, float64(top+i*(chartHeight+gap)))
	}
	fmt.Fprintln(w, "</svg>")
}

func (r *Report) x(since time.Duration) float64 {
	return left + (width-left-right)*min(1, float64(since)/float64(r.Duration))
}

func (r *Report) draw(w io.Writer, c chart, y0 float64) {
	values, highest := make([][]float64, len(c.lines)), 1.0
	for i, l := range c.lines {
		for tick := range r.whole.To {
			v := l.value(r.roundAt(tick))
			values[i] = append(values[i], v)
			if v > highest && !math.IsInf(v, 1) {
				highest = v
			}
		}
	}
	levels, height := axis(highest, c.logarithmic)
	y := func(v float64) float64 { return y0 + chartHeight*(1-min(1, max(0, height(v)))) }
	text(w, left, y0-6, "start", "#000", c.title)
	for _, level := range levels {
		fmt.Fprintf(w, `<path d="M%d %.1fH%d" stroke="#ddd"/>`+"\n", left, y(level), width-right)
		text(w, left-6, y(level)+4, "end", "#555", fmt.Sprintf("%.6g", level))
	}
	for i, l := range c.lines {
		var points []string
		for tick, v := range values[i] {
			x := r.x(time.Duration(tick)*record.Tick + record.Tick/2)
			if math.IsInf(v, 1) {
				text(w, x, y0+4, "middle", colours[i], "×")
			}
			if !math.IsNaN(v) {
				points = append(points, fmt.Sprintf("%.1f,%.1f", x, y(v)))
			}
		}
		fmt.Fprintf(w, `<polyline points="%s" fill="none" stroke="%s" stroke-width="1.3"/>`+"\n", strings.Join(points, " "), colours[i])
		text(w, float64(width-right-130*(len(c.lines)-1-i)), y0-6, "end", colours[i], l.name)
	}
}

// axis returns round levels that reach highest, and how far up the chart a value is, from 0 to 1.
func axis(highest float64, logarithmic bool) (levels []float64, height func(float64) float64) {
	decades := max(1, math.Ceil(math.Log10(highest)))
	if logarithmic {
		for d := range int(decades) + 1 {
			levels = append(levels, math.Pow10(d))
		}
		return levels, func(v float64) float64 { return math.Log10(v) / decades }
	}
	ceiling := math.Pow(10, decades)
	for _, share := range []float64{0.1, 0.2, 0.3, 0.5} {
		if share*ceiling >= highest {
			ceiling *= share
			break
		}
	}
	return []float64{0, ceiling / 2, ceiling}, func(v float64) float64 { return v / ceiling }
}

func text(w io.Writer, x, y float64, anchor, colour, words string) {
	fmt.Fprintf(w, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(words))
}
