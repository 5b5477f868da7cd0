package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/common/model"
)

// A metronome is an alerting rule that waits for the fleet, but whose condition depends only on the
// time. Its state at every step is then known in advance, whatever is done to the servers. In seconds:
const (
	metronomes = 24 // each starts two seconds later than the last, so some are always pending and firing
	beatEvery  = 2
	beatCycle  = 48
	beatTrue   = 30
	beatFor    = 12
)

// withAlerts runs a script while metronomes run, and then holds each server's ALERTS to arithmetic.
func withAlerts(script func(*stage)) func(*stage) {
	return func(s *stage) {
		file := bytes.NewBufferString(fmt.Sprintf("groups:\n- name: metronomes\n  interval: %ds\n  rules:\n", beatEvery))
		for i := range metronomes {
			fmt.Fprintf(file, "  - {alert: M%d, expr: '(vector(time() + %d) %% %d < %d) and on () count(up)', for: %ds}\n",
				i, i*beatEvery, beatCycle, beatTrue, beatFor)
		}
		s.await("the rules are loaded", func() bool {
			return s.load.Put(s.ctx, s.servers[0]+"/api/v1/rules/files/metronomes", file.Bytes()).OK()
		})
		s.wait(beatFor + 2*beatEvery) // The first cycle may have begun before the rules did.
		from := time.Now().Unix() / beatEvery * beatEvery
		script(s)
		to := time.Now().Unix() / beatEvery * beatEvery
		for _, server := range s.load.Servers() {
			s.await(server+" has every step decided", func() bool {
				var reply struct {
					Data struct {
						Groups []struct{ LastEvaluation time.Time }
					}
				}
				err := json.Unmarshal([]byte(s.load.Get(s.ctx, server+"/api/v1/rules").Body), &reply)
				return err == nil && len(reply.Data.Groups) == 1 && reply.Data.Groups[0].LastEvaluation.Unix() >= to
			})
			s.err = errors.Join(s.err, s.checkMetronomes(server, from, to))
		}
	}
}

func (s *stage) checkMetronomes(server string, from, to int64) error {
	var reply struct{ Data struct{ Result model.Matrix } }
	s.await(server+" shows ALERTS", func() bool {
		e := s.load.Get(s.ctx, fmt.Sprintf("%s/api/v1/query_range?query=ALERTS&start=%d&end=%d&step=%d", server, from, to, beatEvery))
		return e.OK() && json.Unmarshal([]byte(e.Body), &reply) == nil
	})
	got := map[string]string{}
	for _, series := range reply.Data.Result {
		for _, p := range series.Values {
			got[fmt.Sprintf("%s at %d", series.Metric["alertname"], p.Timestamp.Unix())] += string(series.Metric["alertstate"])
		}
	}
	for i := range int64(metronomes) {
		for t := from; t <= to; t += beatEvery {
			want := ""
			if age := (t + i*beatEvery) % beatCycle; age < beatFor {
				want = "pending"
			} else if age < beatTrue {
				want = "firing"
			}
			if at := fmt.Sprint("M", i, " at ", t); got[at] != want {
				return fmt.Errorf("%s says that %s was %s, not %s", server, at, cmp.Or(got[at], "inactive"), cmp.Or(want, "inactive"))
			}
		}
	}
	s.record.Note("seen", "", fmt.Sprintf("%s has %d alert states right", server, metronomes*((to-from)/beatEvery+1)))
	return nil
}
