package upgrades_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/cli/client"
	"vouch/tools/harness"
)

// startMoving returns a cluster whose one collector both takes pushes and scrapes, and the place of its backups.
func startMoving(t *testing.T) (_ *site, _ *traffic, backup string) {
	t.Parallel()
	s := newSite(t, harness.Vouch())
	s.found()
	tr := s.startPushing(fmt.Sprintf("{global: {scrape_interval: 1s}, scrape_configs: [{job_name: self, static_configs: [{targets: [%q]}]}]}", strings.TrimPrefix(s.gateway(), "http://")))
	s.awaitSamplesAfter(time.Now().Add(3 * time.Second))
	return s, tr, filepath.Join(s.dir, "backup")
}

// awaitSamplesAfter waits until every target has one, some seconds later.
func (s *site) awaitSamplesAfter(at time.Time) (until int64) {
	s.t.Helper()
	until = at.Unix() + 3
	s.await(float64(*trafficHosts+1), until, "count(count_over_time(up[2s]))")
	s.awaitReply(until, "count(count_over_time(up[2s]))", func(r *client.Reply) bool { return r.Certificate.Watermark >= float64(until) })
	return until
}

// awaitWarning waits until every server warns of lost samples in a time, or until its answer is clean.
func (s *site) awaitWarning(want bool, from, until int64) {
	s.t.Helper()
	s.awaitReply(until, fmt.Sprintf("sum(count_over_time(up[%[1]ds])) + sum(count_over_time(parcels[%[1]ds])) + sum(count_over_time(go_goroutines[%[1]ds]))", until-from), func(r *client.Reply) bool {
		if want {
			return strings.Contains(fmt.Sprint(r.Warnings), "may have lost")
		}
		return len(r.Warnings) == 0 && r.Certificate.Watermark >= float64(until)
	})
}

func (s *site) wantNoAcknowledgement() {
	s.t.Helper()
	for host := range 4 { // Some are in each shard.
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		sample := harness.Sample{Labels: labels.FromStrings("__name__", "late", "instance", fmt.Sprint("host-", host)), T: time.Now().UnixMilli()}
		err := harness.Write(ctx, s.gateway(), sample)
		cancel()
		if err == nil {
			s.t.Fatal("a halted cluster has acknowledged a sample")
		}
	}
}

// wantNoChange tries a change of each kind on every server.
func (s *site) wantNoChange() {
	s.t.Helper()
	for server := range s.servers {
		for _, request := range []string{
			"POST /api/v1/admin/tsdb/delete_series?match[]=parcels", "POST /api/v1/producers/retire?producer=host-0", "POST /-/reload",
			"DELETE /api/v1/rules/files/a", "PUT /api/v1/plan/sets/a", "PUT /api/v1/drops", "PUT /api/v1/teams/a", "POST /api/v1/import/gaps",
		} {
			method, path, _ := strings.Cut(request, " ")
			reply, err := harness.Do(s.t.Context(), method, s.url(server)+path, nil)
			harness.Must(s.t, err)
			if err := lacks(reply.Text, "nothing was changed", "vouch resume"); err != nil {
				s.t.Fatalf("%s: %v", request, err)
			}
		}
	}
}

func TestAFinalBackupRestoresIntoMoreShardsWithNothingLostOrNamed(t *testing.T) {
	s, tr, backup := startMoving(t)
	began := time.Now().Unix() - 1
	s.vouch("backup", backup, "--final")
	s.wantRefused([]string{s.binary, "backup", t.TempDir(), "--final", "--server", s.url(0)}, "halted already")
	s.wantNoChange()
	s.wantNoAcknowledgement()
	s.killServers()
	s.startServers()
	s.vouch("status", "--wait", "1m")
	s.awaitStatus("halted for the final backup in " + backup)
	s.wantNoChange()
	s.wantNoAcknowledgement()

	s.killServers()
	s.restore("--shards", "6")
	s.awaitWarning(false, began, s.awaitSamplesAfter(time.Now()))
	tr.wantAllPushed()
}

func TestAFinalBackupNamesALossOnceItsClusterHasResumed(t *testing.T) {
	s, tr, backup := startMoving(t)
	began := time.Now().Unix() - 1
	s.vouch("backup", backup, "--final")
	harness.Must(t, os.Rename(backup, backup+".moved"))
	s.wantRefused([]string{s.binary, "resume", "--server", s.url(0)}, "the cluster stays halted")
	s.wantNoAcknowledgement()
	s.vouch("resume", backup+".moved")
	resumed := s.awaitSamplesAfter(time.Now())
	s.awaitWarning(false, began, resumed)
	if reply, err := harness.Do(t.Context(), "PUT", s.url(0)+"/api/v1/teams/a", []byte(`{"selector": "{team=\"a\"}"}`)); err != nil || reply.StatusCode != http.StatusOK {
		t.Fatalf("a change after the resume: %v %s", err, reply.Text)
	}
	tr.wantAllPushed()

	s.collector.Stop(syscall.SIGKILL) // Its receipts would show the loss too.
	s.killServers()
	harness.Must(t, os.Rename(backup+".moved", backup))
	s.restore()
	s.vouch("status", "--wait", "1m")
	s.awaitWarning(true, began, resumed)
}

func TestCollectorsShowWhatWasTakenAfterABackupThatStillSaysItIsFinal(t *testing.T) {
	s, _, backup := startMoving(t)
	began := time.Now().Unix() - 1
	s.vouch("backup", backup, "--final")
	s.vouch("resume", "--backup-deleted")
	resumed := s.awaitSamplesAfter(time.Now().Add(3 * time.Second))
	s.killServers()
	s.restore()
	s.awaitWarning(true, began, resumed)

	// That loss does not grow when the cluster moves again.
	settled := s.awaitSamplesAfter(time.Now().Add(10 * time.Second))
	harness.Must(t, os.RemoveAll(backup))
	s.vouch("backup", backup, "--final")
	s.killServers()
	s.restore("--shards", "4")
	s.awaitWarning(false, settled-1, s.awaitSamplesAfter(time.Now()))
}
