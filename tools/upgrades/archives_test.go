package upgrades_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/cli/client"
	"vouch/tools/harness"
)

var archiveFlags = []string{"--retention", "100s", "--max-late", "5s"}

// archiveFacts are what the older version answered from its archives. Times are Unix seconds.
type archiveFacts struct {
	Start, End int64
	Answers    map[string]string // by their parameters
}

const archivedRounds = 80

func (f archiveFacts) lastRound() int64 { return f.Start + archivedRounds + 50 }

func archivedRules(interval string) string {
	return `groups:
- {name: a, interval: ` + interval + `, labels: {vouch_retention: 400d}, rules: [{record: depot:load, expr: 'sum by (depot) (last_over_time(load[3s]))'}]}
- {name: b, interval: 2s, rules: [{record: total, expr: 'sum(last_over_time(load[3s]))', labels: {pace: fast, vouch_retention: 400d}}]}
- {name: c, interval: 6s, rules: [{record: total, expr: 'max(last_over_time(load[3s]))', labels: {pace: slow}}]}
`
}

// pushLoad sends one round of four hosts. Both of one depot miss some.
func (s *site) pushLoad(round int, at int64) {
	var all []harness.Sample
	for host := range 4 {
		if host < 2 || round < gapFrom || round > gapTo {
			l := labels.FromStrings("__name__", "load", "instance", fmt.Sprint("h", host), "depot", fmt.Sprint("d", host/2))
			all = append(all, harness.Sample{Labels: l, T: at * 1000, V: float64(round) + float64(host)/7})
		}
	}
	harness.Eventually(s.t, func() error { return harness.Write(s.t.Context(), s.gateway(), all...) })
}

// archived returns what a client sees of an answer from an archive. Every answer also names who is absent at its cut, as
// all hosts of a fixture soon are. Of those who missed no round, that much is left out.
func (s *site) archived(server int, params string, lastRound int64) (string, error) {
	values, _ := url.ParseQuery(params)
	reply, err := client.New(s.url(server), nil).Query(s.t.Context(), values)
	if err != nil {
		return "", err
	} else if reply.Err() != nil || reply.Certificate.Verifiable == nil {
		return "", fmt.Errorf("%s is not answered from an archive: %.500s", params, reply.JSON)
	}
	var absent []string
	for _, p := range reply.Certificate.Producers.Absent {
		isSilentSince := (p.State == "absent" || p.State == "down") && p.Through == certificate.Seconds(lastRound*1000)
		if !isSilentSince || p.ID != "h0" && p.ID != "h1" {
			absent = append(absent, p.ID)
		}
	}
	var body struct{ Data json.RawMessage }
	err = json.Unmarshal(reply.JSON, &body)
	return fmt.Sprint(string(body.Data), absent), err
}

// TestMakeArchives is run like TestMakeFixture. On the way, one rule gets another interval, and one is deleted.
func TestMakeArchives(t *testing.T) {
	if *makeWith == "" {
		t.Skip("needs -make")
	}
	s := newSite(t, *makeWith)
	s.found(archiveFlags...)
	collector := s.startCollector("scrape_configs: []")
	s.vouch("rules", "apply", harness.File(t, "kept.yml", archivedRules("1s")))
	s.vouch("rules", "apply", harness.File(t, "gone.yml", `groups: [{name: g, interval: 1s, rules: [{record: gone, expr: 'min(last_over_time(load[3s]))', labels: {vouch_retention: 400d}}]}]`))
	f := archiveFacts{Start: time.Now().Unix()/6*6 + 6, Answers: map[string]string{}}
	for round := 1; round <= archivedRounds+50; round++ {
		time.Sleep(time.Until(time.Unix(f.Start+int64(round), 0)))
		s.pushLoad(round, f.Start+int64(round))
		if round == archivedRounds {
			s.vouch("rules", "apply", harness.File(t, "kept.yml", archivedRules("2s")))
		}
	}
	s.vouch("rules", "delete", "gone.yml")
	for expr, coverages := range map[string]string{"depot:load": "0 0.9 1", "sum(depot:load)": "0 0.9", "total": "0 0.9", "gone": "0 0.9", "sum_over_time(total[5s])": "0", "count_over_time(depot:load[5s])": "0"} {
		for least := range strings.FieldsSeq(coverages) {
			params := url.Values{"query": {expr}, "start": {fmt.Sprint(f.Start + 6)}, "end": {fmt.Sprint(f.Start + archivedRounds)}, "step": {"1"}, "min_coverage": {least}}.Encode()
			answer, err := s.archived(0, params, f.lastRound())
			harness.Must(t, err)
			f.Answers[params] = answer
		}
	}
	s.vouch("backup", filepath.Join(s.dir, "backup"))
	collector.Stop(syscall.SIGTERM)
	s.killServers()
	f.End = time.Now().Unix()
	s.pack("archives", f)
}

func TestTheArchivesOfEachFormatAnswerAsTheyDidAndAreCarriedOn(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"e4d012a", "58391f9b", "7b64f192", "7ea33814", "46ae9285", "e4d012a/backup", "58391f9b/backup", "7b64f192/backup", "7ea33814/backup", "46ae9285/backup"} {
		t.Run(name, func(t *testing.T) {
			commit, _, fromBackup := strings.Cut(name, "/")
			s, flags := unpack(t, "testdata/archives-of-"+commit+".zip"), archiveFlags
			text, err := os.ReadFile(filepath.Join(s.dir, "facts.json"))
			var f archiveFacts
			harness.Must(t, errors.Join(err, json.Unmarshal(text, &f)))
			s.setTime(f.End + 2)
			for i := range s.servers { // On the machine that made the fixture, its uptime would show how long ago that was.
				harness.Must(t, os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("server-", i), "clock.json")))
			}
			if fromBackup {
				s.restore(flags...)
			} else {
				s.startServers(flags...)
			}
			wantAnswers := func() {
				for params, want := range f.Answers {
					for server := range s.servers {
						harness.Eventually(t, func() error {
							got, err := s.archived(server, params, f.lastRound())
							if err == nil && got != want {
								t.Fatalf("%s gives\n%s\nand gave\n%s", params, got, want)
							}
							return err
						})
					}
				}
			}
			wantAnswers()

			// The steps that the older version left to be archived follow without a gap.
			const last = archivedRounds + 50
			harness.Eventually(t, func() error {
				_, err := s.archived(0, url.Values{"query": {"depot:load"}, "time": {fmt.Sprint(f.Start + last)}, "min_coverage": {"0"}}.Encode(), f.lastRound())
				return err
			})
			s.await(25, f.Start+last, `count_over_time(depot:load{depot="d0"}[50s])`)
			s.await(last/2, f.Start+last, fmt.Sprintf(`count_over_time(total{pace="fast"}[%ds])`, last))
			s.vouch("rules", "delete", "kept.yml")
			wantAnswers()
		})
	}
}
