// Unplanned times queries that nothing was planned for, on several targets in turn, and compares their answers with the first's.
//
//	unplanned -tee 127.0.0.1:19000 WRITE_URL...   # gives each push of the judge's to all, so that they hold the same samples
//	unplanned -queries fleet.txt -end TIME URL...
//
// A line of the file is `name | range | step | query`. A step of 0 makes an instant query, and `lookup` a request for that path.
// $i goes from 1 to 10. Each round has its own seconds for $s, and matcher for $n, so that no query is ever asked twice.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

func main() {
	tee := flag.String("tee", "", "pass pushes on from this `address`")
	file := flag.String("queries", "", "the `file` of queries")
	only := flag.String("only", "", "a `pattern` for their names")
	end := flag.Int64("end", time.Now().Unix()-60, "a time within the data, in Unix seconds")
	first := flag.Int("first", 0, "the number of the first round")
	rounds := flag.Int("rounds", 9, "how often each is timed")
	flag.StringVar(&source, "source", "auto", "Vouch's parameter")
	flag.Parse()
	if *tee != "" {
		log.Fatal(http.ListenAndServe(*tee, teeTo(flag.Args())))
	}
	text, err := os.ReadFile(*file)
	if err != nil {
		log.Fatal(err)
	}
	targets := flag.Args()
	fmt.Printf("| median ms (speed, difference) | %s |\n|%s\n", strings.Join(targets, " | "), strings.Repeat(" --- |", len(targets)+1))
	logSpeeds, count := make([]float64, len(targets)), 0.0
	for line := range strings.Lines(string(text)) {
		q, ok := parse(line, *end)
		if !ok || !regexp.MustCompile(*only).MatchString(q.name) {
			continue
		}
		medians, differences := race(q, targets, *first, *rounds)
		fmt.Printf("| %s | %.2f |", q.name, medians[0])
		for i := 1; i < len(targets); i++ {
			fmt.Printf(" %.2f (%.2f, %.1g) |", medians[i], medians[0]/medians[i], differences[i])
			logSpeeds[i] += math.Log(medians[0] / medians[i])
		}
		fmt.Println()
		count++
	}
	fmt.Print("| geometric mean |")
	for _, sum := range logSpeeds {
		fmt.Printf(" %.2f |", math.Exp(sum/count))
	}
	fmt.Println()
}

// race returns each target's median time in ms, and the most that its answer has differed from the first target's.
func race(q query, targets []string, first, rounds int) (medians, differences []float64) {
	times := make([][]float64, len(targets))
	differences = make([]float64, len(targets))
	for round := first; round < first+rounds; round++ {
		answers := make([]answer, len(targets))
		for n := range targets {
			i := (n + round) % len(targets) // None is always the first to run.
			body, took, err := q.ask(targets[i], round)
			if err == nil {
				answers[i], err = read(body)
			}
			if err != nil {
				log.Fatalf("%s, at %s: %v", q.name, targets[i], err)
			}
			times[i] = append(times[i], 1000*took.Seconds())
		}
		for i, a := range answers {
			differences[i] = max(differences[i], a.differenceFrom(answers[0]))
		}
	}
	for _, all := range times {
		slices.Sort(all)
		medians = append(medians, all[len(all)/2])
	}
	return medians, differences
}

// teeTo gives each push to one target after another, and stops at the first that does not take it.
func teeTo(targets []string) http.HandlerFunc {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		for i := 0; i < len(targets) && err == nil; i++ {
			push, _ := http.NewRequestWithContext(r.Context(), http.MethodPost, targets[i], bytes.NewReader(body))
			push.Header = r.Header
			_, err = send(client, push)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

func send(client *http.Client, r *http.Request) ([]byte, error) {
	reply, err := client.Do(r)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %.300s", reply.Status, body)
	}
	return body, err
}
