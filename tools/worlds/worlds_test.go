package worlds

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"vouch/tools/worlds/check"
	"vouch/tools/worlds/stage"
	"vouch/tools/worlds/world"
)

var (
	oneWorld = flag.String("world", "", "tell the story of the world with this name")
	chosen   = flag.String("family", "", `enumerate these families, "all", or a pattern`)
	sample   = flag.Int("sample", 0, "play only so many worlds of each family")
	seed     = flag.Uint64("seed", 1, "pick another sample")
	steady   = flag.Bool("steady", false, "play only the worlds in which no sender relabels the target or drops a series")
	several  = flag.Bool("several", false, "play only the worlds with several senders")
	examples = flag.Int("examples", 4, "show so many worlds for each kind of failure")
)

// By default, quickSample worlds are played of every family.
const quickSample = 25

// In a few worlds of these families a gap is named although one sender had every scrape. The default run lets only that pass.
var overCautious = []string{"stalls", "neighbours", "intervals", "unequal", "trio"}

// In these families one replica is well at any time, and nobody is ever named. In the others, a host that is named between two senders' troubles is only counted.
var plainDays = []string{"calm", "kubelets", "rollouts", "crashes", "blips"}

func TestWorlds(t *testing.T) {
	if *oneWorld != "" {
		w, record, failures := judge(t, *oneWorld)
		fmt.Print(Story(w, record))
		for _, f := range failures {
			t.Errorf("%s: %s", f.Kind, f.Detail)
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // Nearly all is garbage.
	families, names, size := Families, strings.Split(*chosen, ","), *sample
	switch {
	case *chosen == "":
		size = cmp.Or(size, quickSample)
	case strings.Contains(*chosen, ":"):
		families = []Family{{"own", []string{*chosen}}}
		names = []string{"own"}
	}
	var total tally
	for _, f := range families {
		if *chosen == "" || *chosen == "all" || slices.Contains(names, f.Name) {
			worlds := f.Names()
			if *several {
				worlds = slices.DeleteFunc(worlds, func(name string) bool { return strings.Count(name, ":") < 2 })
			}
			if *steady {
				worlds = slices.DeleteFunc(worlds, changesSeries.MatchString)
			}
			t.Run(f.Name, func(t *testing.T) {
				for _, found := range enumerate(t, sampleOf(worlds, size), toleratedIn(f.Name)...) {
					total.add(found)
				}
			})
		}
	}
	fmt.Printf("In all: %v\n", total)
}

func toleratedIn(family string) []check.Kind {
	switch {
	case slices.Contains(plainDays, family):
		return nil
	case *chosen == "" && slices.Contains(overCautious, family):
		return []check.Kind{check.NamedCovered, check.NamedWhole}
	}
	return []check.Kind{check.NamedCovered}
}

var changesSeries = regexp.MustCompile(`:[a-z]*[lge]`)

// sampleOf picks the same names for one seed, or all if size is 0.
func sampleOf(names []string, size int) []string {
	rand.New(rand.NewPCG(*seed, 1)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:min(cmp.Or(size, len(names)), len(names))]
}

// judge leaves out the failures of [knownWorlds], unless worlds were asked for by a flag.
func judge(t *testing.T, name string) (world.World, *world.Record, []check.Failure) {
	w, record, failures := judgeStrictly(t, name)
	if *chosen == "" && *oneWorld == "" {
		failures = slices.DeleteFunc(failures, func(f check.Failure) bool { return isKnown(name, f) })
	}
	return w, record, failures
}

func judgeStrictly(t *testing.T, name string) (world.World, *world.Record, []check.Failure) {
	w, err := world.Parse(name)
	if err != nil {
		t.Fatal(err)
	}
	record := stage.Play(t, w)
	alone := map[int]*world.Record{}
	failures := check.Judge(w, record, func(sender int) *world.Record {
		if alone[sender] == nil {
			one := w
			one.Only, one.Watched = sender+1, 0
			alone[sender] = stage.Play(t, one)
		}
		return alone[sender]
	})
	if w.Watched == 0 && slices.ContainsFunc(failures, func(f check.Failure) bool { return f.Kind == check.Unfilled }) {
		return judgeStrictly(t, name+" watched=1") // To fill that hole may have meant to change a clean answer.
	}
	if orderly, differs := check.Orderly(w); differs && record.Crash == "" {
		failures = append(failures, check.Compare(record, stage.Play(t, orderly))...)
	}
	return w, record, failures
}

type example struct{ name, detail string }

// A tally counts worlds.
type tally struct{ played, wrong, needless int }

func (n *tally) add(found []check.Failure) {
	n.played++
	if slices.ContainsFunc(found, func(f check.Failure) bool { return f.Kind[0] == 'W' || f.Kind[0] == 'L' }) {
		n.wrong++
	}
	if slices.ContainsFunc(found, func(f check.Failure) bool { return strings.HasPrefix(string(f.Kind), "C named") }) {
		n.needless++
	}
}

func (n tally) String() string {
	return fmt.Sprintf("%d worlds, %d with a wrong answer or a loss, %d name a host needlessly", n.played, n.wrong, n.needless)
}

// enumerate plays some worlds, and returns the failures of each. The tolerated kinds are only counted.
func enumerate(t *testing.T, names []string, tolerated ...check.Kind) [][]check.Failure {
	failures := make([][]check.Failure, len(names))
	workers := runtime.GOMAXPROCS(0)
	var wg sync.WaitGroup
	for worker := range workers {
		wg.Go(func() {
			for i := worker; i < len(names); i += workers {
				_, _, failures[i] = judge(t, names[i])
			}
		})
	}
	wg.Wait()

	byKind := map[check.Kind][]example{}
	var count tally
	for i, found := range failures {
		count.add(found)
		for _, f := range found {
			byKind[f.Kind] = append(byKind[f.Kind], example{names[i], f.Detail})
		}
	}
	fmt.Printf("%s: %v\n", t.Name(), count)
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		all := byKind[kind]
		slices.SortFunc(all, func(a, b example) int { return cmp.Or(oddness(a.name)-oddness(b.name), cmp.Compare(a.name, b.name)) })
		fmt.Printf("  %s: %d\n", kind, len(all))
		for _, e := range all[:min(*examples, len(all))] {
			fmt.Printf("      -world '%s'  %.200s\n", e.name, e.detail)
		}
		if !slices.Contains(tolerated, kind) {
			t.Fail()
		}
	}
	return failures
}

// oddness puts the plainest worlds first: those with few settings, and few changes in their scripts.
func oddness(name string) int {
	w, _ := world.Parse(name) // It has been played.
	n := strings.Count(name, "=")
	for _, s := range w.Senders {
		n += len(slices.Compact([]byte("o" + s.Script)))
	}
	return n
}
