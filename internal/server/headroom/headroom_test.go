package headroom

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"vouch/internal/wire/apiv1"
)

const mib, gib = 1 << 20, 1 << 30

func TestADiskIsJudgedByWhatItsServerNeeds(t *testing.T) {
	f := func(name string, v Volume, want apiv1.Level) {
		t.Helper()
		if got := Disk("a", v); got.Level != want || (got.Warning == "") != (want == "") {
			t.Errorf("%s: %+v, want the level %q", name, got, want)
		}
	}
	f("half used", Volume{Size: 100 * gib, Free: 50 * gib, Stored: 49 * gib}, "")
	f("filled by the server", Volume{Size: 100 * gib, Free: 14 * gib, Stored: 85 * gib}, apiv1.Near)
	f("a small server on a laptop", Volume{Size: 1000 * gib, Free: 20 * gib, Stored: 30 * mib}, "")
	f("filled by somebody else", Volume{Size: 1000 * gib, Free: 900 * mib, Stored: 30 * mib}, apiv1.Near)
	f("small and empty", Volume{Size: 60 * mib, Free: 55 * mib}, "")
	f("with no room to merge", Volume{Size: 100 * gib, Free: 60 * mib}, apiv1.Full)
	f("over a quota", Volume{Size: gib, Free: gib, WriteError: fmt.Errorf("cannot write: %w", syscall.EDQUOT)}, apiv1.Full)
	f("without inodes", Volume{Size: gib, Free: gib, NoInodes: true}, apiv1.Full)
	f("read-only", Volume{Size: gib, Free: gib, WriteError: syscall.EROFS}, apiv1.Failing)
	f("that cannot be measured", Volume{}, "")
}

// Whatever the sizes, a use that grows is near its limit before it is full, and no warning goes away as it grows.
func TestAWarningComesBeforeEveryLimit(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		size := int64(100*mib) << rng.IntN(14)
		others := rng.Int64N(size / 2)
		limit := 100 + rng.IntN(1e6)
		for name, judge := range map[string]func(share float64) apiv1.ResourceUse{
			"disk": func(share float64) apiv1.ResourceUse {
				stored := int64(min(1, share) * float64(size-others))
				return Disk("a", Volume{Size: size, Free: size - others - stored, Stored: stored})
			},
			"memory": func(share float64) apiv1.ResourceUse { return Memory("a", int64(share*float64(size)), size/4*3, size) },
			"team":   func(share float64) apiv1.ResourceUse { return Team("a", apiv1.TeamSeries, share*float64(limit), limit) },
		} {
			levels := []apiv1.Level{""}
			for percent := range 102 {
				level := judge(float64(percent) / 100).Level
				if level != levels[len(levels)-1] {
					levels = append(levels, level)
				}
				if (percent <= 60 && level != "") || (percent >= 90 && level == "") {
					t.Fatalf("seed %d: the %s is %q at %d%%", seed, name, level, percent)
				}
			}
			if fmt.Sprint(levels) != "[ near full]" {
				t.Fatalf("seed %d: the %s goes through %q", seed, name, levels)
			}
		}
	}
}

func TestOnlyLastingLoadAlerts(t *testing.T) {
	const cores = 4
	firstAlert := func(busyAt func(second int) float64) time.Duration {
		var load Load
		var streaks Streaks
		var used time.Duration
		for second := range 3 * 3600 {
			age := time.Duration(second) * time.Second
			if streaks.Lasting([]apiv1.ResourceUse{Cores("a", load.Busy(age, used), cores)}, time.Unix(0, 0).Add(age)) != nil {
				return age
			}
			used += time.Duration(busyAt(second) * float64(time.Second))
		}
		return 0
	}
	burstsOf := func(length, every int) func(int) float64 {
		return func(second int) float64 {
			if second%every < length {
				return cores
			}
			return 1
		}
	}
	if at := firstAlert(burstsOf(7, 15)); at != 0 {
		t.Errorf("a burst at each step alerts after %s", at)
	}
	if at := firstAlert(burstsOf(600, 900)); at != 0 {
		t.Errorf("backfills of ten minutes alert after %s", at)
	}
	if at := firstAlert(burstsOf(13, 15)); at < 15*time.Minute || at > 16*time.Minute {
		t.Errorf("cores that are 90%% busy alert after %s", at)
	}
}
