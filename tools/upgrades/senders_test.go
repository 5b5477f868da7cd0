package upgrades_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"vouch/internal/cli/client"
	"vouch/tools/harness"
)

// eachFixture runs a test on what each older version made of TestMakeFixture.
func eachFixture(t *testing.T, test func(*site, facts)) {
	t.Parallel()
	for _, commit := range []string{"e4d012a", "58391f9b", "7b64f192", "7ea33814", "46ae9285"} {
		t.Run(commit, func(t *testing.T) {
			s := unpack(t, "testdata/senders-of-"+commit+".zip")
			text, err := os.ReadFile(filepath.Join(s.dir, "facts.json"))
			harness.Must(t, err)
			var f facts
			harness.Must(t, json.Unmarshal(text, &f))
			s.setTime(f.End + 2)
			test(s, f)
		})
	}
}

// awaitEachOnce holds a series to the values from 1 to last, each of them once.
func (s *site) awaitEachOnce(at int64, selector string, last int64) {
	s.t.Helper()
	s.awaitReply(at, selector+"[2h]", func(reply *client.Reply) bool {
		if len(reply.Data.Series) != 1 || int64(len(reply.Data.Series[0].Values)) < last {
			return false
		}
		for i, sample := range reply.Data.Series[0].Values {
			if float64(sample.Value) != float64(i+1) {
				return false
			}
		}
		return true
	})
}

func (s *site) awaitFixture(f facts, pushed, scraped int64) {
	s.t.Helper()
	for selector, last := range map[string]int64{`pushed{instance="plain"}`: pushed, "paired": pushed, "exported": pushed, "scraped": scraped, "imported": importedCount} {
		s.awaitEachOnce(f.End, selector, last)
	}
	s.await(float64(pushed-(gapTo-gapFrom+1)), f.End, `count_over_time(pushed{instance="has-a-gap"}[1h])`)
	s.awaitReply(f.Start+gapTo-1, "sum(pushed)", func(reply *client.Reply) bool { return strings.Contains(string(reply.JSON), "has-a-gap") })
	s.await(float64(pushed), f.Start+pushed+15, "pushed:sum")
	s.awaitPage("/api/v1/alerts", f.AlertBegan)
	s.await(1, time.Now().Add(s.ahead).Unix(), `absent(vouch_producer_absent{instance="history"})`)
}

func TestKilledServersAndASpoolOpenWithEverySampleThoughOneIsKilledAgain(t *testing.T) {
	eachFixture(t, func(s *site, f facts) {
		s.startServers()
		point := "converting the shard"
		if strings.HasSuffix(s.t.Name(), lastRelease) { // Its folders need no conversion.
			point = "msg=starting"
		}
		harness.Eventually(s.t, func() error {
			for i, server := range s.servers {
				if strings.Contains(server.Output(), point) {
					server.Stop(syscall.SIGKILL)
					s.startServer(i)
					return nil
				}
			}
			return errors.New("no server says: " + point)
		})
		s.startCollector("scrape_configs: []")
		s.awaitFixture(f, rounds, f.Scrapes)

		now := time.Now().Add(s.ahead).Unix()
		s.pushRound(rounds+1, now-1)
		s.vouch("status", "--wait", "1m")
		s.awaitFixture(f, rounds, f.Scrapes)
		for _, selector := range []string{`pushed{instance="plain"}`, "paired", "exported"} {
			s.awaitEachOnce(now, selector, rounds+1)
		}
	})
}

func TestAnOldBackupRestoresIntoMoreShards(t *testing.T) {
	eachFixture(t, func(s *site, f facts) {
		s.restore("--shards", "6")
		s.vouch("status", "--wait", "1m")
		s.awaitFixture(f, roundsInBackup, f.ScrapesInBackup)
	})
}

func TestABackupOfEachKindOfSenderRestoresWithEverySample(t *testing.T) {
	eachFixture(t, func(s *site, f facts) {
		s.restore()
		s.vouch("status", "--wait", "1m")
		s.awaitFixture(f, roundsInBackup, f.ScrapesInBackup)
	})
}
