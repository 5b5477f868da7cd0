package upgrades_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"vouch/tools/harness"
)

// Converting a troubled pair reads its samples, and dividing a shard converts it.
func TestAnOldBackupOfTroubledPairsHasTheSamePastInMoreShards(t *testing.T) {
	s := unpack(t, "testdata/killed-worlds-of-7ea33814.zip")
	text, err := os.ReadFile(filepath.Join(s.dir, "facts.json"))
	var f pastFacts
	harness.Must(t, errors.Join(err, json.Unmarshal(text, &f), os.RemoveAll(filepath.Join(s.dir, "server-0"))))
	s.setTime(f.End + 2)
	s.servers[0] = s.start("server", "server-0", "--listen", strings.TrimPrefix(s.url(0), "http://"), "--shards", "3", "--restore", filepath.Join(s.dir, "backup"))
	s.vouch("status", "--wait", "1m")
	asked := s.askPast(f.Start, f.Start+serverEndsAt)
	for host, change := range f.AtBackup.changes([2]past{asked, asked}, checkpointAt-backupsLastAge, instant.allows) {
		t.Errorf("%s (%s): %s", host, f.Worlds[host], change)
	}
}
