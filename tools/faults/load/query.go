package load

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// question asks q about the time at. params are names and values in turn.
func (l *Load) question(class string, q workload.Query, at time.Time, params ...string) record.Query {
	seconds := func(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', -1, 64) }
	values := url.Values{"query": {q.Expr}, "certificate": {"full"}}
	if step := q.Step.Milliseconds(); step > 0 {
		end := at.UnixMilli() / step * step
		values.Set("start", seconds(end-q.Range.Milliseconds()/step*step))
		values.Set("end", seconds(end))
		values.Set("step", seconds(step))
	} else {
		values.Set("time", seconds(at.UnixMilli()))
	}
	for i := 0; i < len(params); i += 2 {
		values.Set(params[i], params[i+1])
	}
	return record.Query{Question: l.questions.Add(1), Class: class, Params: values}
}

// send puts a question to one server without recording it.
func (l *Load) send(ctx context.Context, q record.Query, server int, timeout time.Duration) record.Exchange {
	path := "/api/v1/query"
	if q.Params.Has("step") {
		path += "_range"
	}
	client := l.client
	if q.Class == record.Recurring {
		client = l.dashboards
	}
	return exchange(ctx, client, timeout, http.MethodPost, l.server(server)+path, []byte(q.Params.Encode()),
		"Content-Type", "application/x-www-form-urlencoded")
}

func (l *Load) askOne(ctx context.Context, q record.Query, server int, timeout time.Duration) record.Query {
	q.Exchange = l.send(ctx, q, server, timeout)
	l.record.Add(q)
	return q
}

// ask tries each server once, as a load balancer does, until one replies with something other than a 5xx.
func (l *Load) ask(ctx context.Context, q record.Query, first int) record.Query {
	for i := range l.Servers() {
		if q = l.askOne(ctx, q, first+i, queryTimeout); q.Status != 0 && q.Status < 500 {
			break
		}
	}
	return q
}

var refreshEvery = time.Second / time.Duration(2*len(workload.Declared))

// refresh asks each declared query twice a second, of the servers in turn.
func (l *Load) refresh(ctx context.Context) {
	count := len(workload.Declared)
	every(ctx, refreshEvery, func(ctx context.Context, n int) {
		l.ask(ctx, l.question(record.Recurring, workload.Declared[n%count], time.Now()), n/count+n%count)
	})
}

// demands are the parameters that explore varies.
var demands = [][]string{
	{"source", "exact"},
	{"source", "summary"},
	{"min_coverage", "0"},
	{"min_coverage", "1"},
	{"max_staleness", "8"},
	{"max_error", "0"},
	{"source", "exact", "min_coverage", "0"},
}

// explore asks the declared and the changing queries with other demands. It repeats every other answer
// at its cut, three seconds later and of another server.
func (l *Load) explore(ctx context.Context) {
	every(ctx, 100*time.Millisecond, func(ctx context.Context, n int) {
		queries := workload.Declared
		if n%3 == 0 { // The set that is being put, or the one that is being dropped.
			queries = workload.Changing(max(0, int(l.planChanges.Load())-n/6%2))
		}
		query := queries[n/3%len(queries)]
		first := l.ask(ctx, l.question(record.Other, query, time.Now(), demands[n/5%len(demands)]...), n/2)
		c := first.Reply().Certificate
		if n%2 == 1 || !first.OK() || c == nil {
			return
		}
		sleep(ctx, 3*time.Second)
		again := record.Query{Question: l.questions.Add(1), Class: record.Other, Params: maps.Clone(first.Params), Repeats: first.Question}
		again.Params.Set("cut", c.Cut)
		again.Params.Set("source", []string{"auto", "exact"}[n/2%2])
		l.ask(ctx, again, n/2+1)
	})
}

// changePlans replaces a set of queries every five seconds, and now and then deletes it.
func (l *Load) changePlans(ctx context.Context) {
	for sleep(ctx, 5*time.Second) {
		n := int(l.planChanges.Add(1))
		if n%5 == 0 {
			l.record.Add(record.Plan{Exchange: exchange(ctx, l.client, queryTimeout, http.MethodDelete, l.set(n, "changing"), nil)})
		} else {
			l.declare(ctx, n, "changing", workload.Changing(n))
		}
	}
}

func (l *Load) set(server int, name string) string {
	return l.server(server) + "/api/v1/plan/sets/" + name
}

func (l *Load) declare(ctx context.Context, server int, name string, queries []workload.Query) record.Exchange {
	e := l.declareQuietly(ctx, server, name, queries)
	l.record.Add(record.Plan{Exchange: e})
	return e
}

// declareQuietly is for a set that changes beside the recorded ones, whose versions are checked in order.
func (l *Load) declareQuietly(ctx context.Context, server int, name string, queries []workload.Query) record.Exchange {
	var list []map[string]string
	for _, q := range queries {
		entry := map[string]string{"expr": q.Expr}
		if q.Step > 0 {
			entry["step"], entry["range"] = fmt.Sprint(q.Step.Seconds(), "s"), fmt.Sprint(q.Range.Seconds(), "s")
		}
		list = append(list, entry)
	}
	body, _ := json.Marshal(map[string]any{"queries": list}) // Strings always encode.
	return exchange(ctx, l.client, queryTimeout, http.MethodPut, l.set(server, name), body, "Content-Type", "application/json")
}
