package load

import (
	"context"
	"math"
	"net/http"
	"strconv"
	"time"

	"vouch/tools/scale/api"
	"vouch/tools/scale/record"
)

// maxStaleness is the API's default.
const maxStaleness = 60_000

// An outcome is what became of one query.
type outcome struct {
	response
	query       api.Query
	draw        draw
	asked, done time.Time
	excused     bool
}

func (l *load) ask(ctx context.Context, q api.Query, home int, d draw) outcome {
	path := q.Path()
	if d != undrawn {
		path += "&certificate=full"
	}
	o := outcome{query: q, draw: d, asked: time.Now()}
	o.response = l.client.ask(ctx, home, path)
	o.done = time.Now()
	return o
}

// failure says why the panel is of no use to its reader, if it is not.
func (o *outcome) failure() string {
	switch {
	case o.excused:
		return ""
	case o.status == 0:
		return "no reply"
	case o.claims.Refused != "":
		return "refused as " + o.claims.Refused
	case o.status != http.StatusOK:
		return "HTTP " + strconv.Itoa(o.status)
	case o.query.End-int64(o.claims.Watermark) > maxStaleness:
		return "answered, but stale"
	}
	return ""
}

// seconds is how long the panel's reader waited.
func (o *outcome) seconds(due time.Time) float64 {
	if o.failure() != "" {
		return math.Inf(1)
	}
	return o.done.Sub(due).Seconds()
}

func (l *load) count(o *outcome, due time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.record
	r.Add(record.Asked, due, 1)
	r.Add(record.MovedOn, due, float64(o.movedOn))
	r.Add(record.ReplyBytes, due, float64(o.body.Len()))
	switch why := o.failure(); {
	case o.excused:
		r.Add(record.Excused, due, 1)
	case why != "":
		r.Add(record.Failed+why, due, 1)
	default:
		r.Add(record.Answered, due, 1)
		r.Add(record.Required, due, float64(o.claims.Producers.Required))
		r.Add(record.Repaired, due, float64(o.claims.Producers.Repaired))
		r.Observe(record.WatermarkAge, due, o.done.Sub(time.UnixMilli(int64(o.claims.Watermark))).Seconds())
		if o.claims.Source == "summary" {
			r.Add(record.Summarized, due, 1)
		}
	}
}
