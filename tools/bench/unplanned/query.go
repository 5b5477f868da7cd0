package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

type query struct {
	name, step, text string
	start, end       int64
}

func parse(line string, end int64) (_ query, ok bool) {
	fields := strings.SplitN(strings.TrimSpace(line), " | ", 4)
	if len(fields) < 4 || strings.HasPrefix(line, "#") {
		return query{}, false
	}
	span, err := time.ParseDuration(fields[1])
	if step, err := strconv.ParseInt(fields[2], 10, 64); err == nil && step > 0 { // As Grafana does.
		end -= end % step
	}
	return query{fields[0], fields[2], fields[3], end - int64(span.Seconds()), end}, err == nil
}

var source string

var client = &http.Client{Transport: &http.Transport{DisableCompression: true}}

func (q query) ask(target string, round int) (body []byte, took time.Duration, _ error) {
	text := strings.NewReplacer("$i", strconv.Itoa(round%10+1), "$n", fmt.Sprintf(`instance!="none-%d"`, round), "$s", fmt.Sprint(round, "s")).Replace(q.text)
	path, form := "query_range", url.Values{"nocache": {"1"}, "start": {fmt.Sprint(q.start)}, "end": {fmt.Sprint(q.end)}}
	switch q.step {
	case "lookup":
		var selector string
		if path, selector, _ = strings.Cut(text, " "); selector != "" {
			form.Set("match[]", selector)
		}
	case "0":
		path, form = "query", url.Values{"nocache": {"1"}, "query": {text}, "time": {fmt.Sprint(q.end)}}
	default:
		form.Set("query", text)
		form.Set("step", q.step)
	}
	form.Set("source", source)
	request, err := http.NewRequest(http.MethodGet, target+"/api/v1/"+path+"?"+form.Encode(), nil)
	if err != nil {
		return nil, 0, err
	}
	began := time.Now()
	body, err = send(client, request)
	return body, time.Since(began), err
}

// An answer is what can be compared between engines. MetricsQL's rate does not extrapolate, so their values are only close.
type answer struct{ results, points, total float64 }

func read(body []byte) (a answer, _ error) {
	var list struct{ Data []json.RawMessage }
	if json.Unmarshal(body, &list) == nil {
		a.results = float64(len(list.Data))
	}
	var reply struct {
		Data struct {
			Result []struct {
				Value  *[2]json.Number
				Values [][2]any
			}
		}
	}
	if a.results == 0 {
		if err := json.Unmarshal(body, &reply); err != nil {
			return a, err
		}
	}
	for _, r := range reply.Data.Result {
		a.results++
		if r.Value != nil {
			r.Values = [][2]any{{nil, r.Value[1].String()}}
		}
		for _, point := range r.Values {
			if f, err := strconv.ParseFloat(fmt.Sprint(point[1]), 64); err == nil && !math.IsNaN(f) {
				a.points++
				a.total += math.Abs(f)
			}
		}
	}
	if a.results == 0 {
		return a, errors.New("the answer is empty")
	}
	return a, nil
}

// differenceFrom is the largest of the relative differences.
func (a answer) differenceFrom(b answer) float64 {
	relative := func(x, y float64) float64 { return math.Abs(x-y) / max(x, y, math.SmallestNonzeroFloat64) }
	return max(relative(a.results, b.results), relative(a.points, b.points), relative(a.total, b.total))
}
