package docs

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/prometheus/common/model"
)

func TestTheGuidesRetentionHoldsAllThatAPrometheusHas(t *testing.T) {
	const byDefault, head = 15 * 24 * time.Hour, 3 * time.Hour
	guide, err := os.ReadFile("moving.md")
	servers := regexp.MustCompile(`(?m)^vouch server (?:.* --retention (\S+))?.*`).FindAllSubmatch(guide, -1)
	if len(servers) == 0 {
		t.Fatalf("the guide starts no server: %v", err)
	}
	for _, server := range servers {
		if kept, _ := model.ParseDuration(string(server[1])); time.Duration(kept) < byDefault+byDefault/10+head {
			t.Errorf("step 4 would leave samples out after %s", server[0])
		}
	}
}
