package rule

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// A namesake is one of many alerts with one name, in groups with one name. Its job is its own.
type namesake struct{ object, job, limit int }

func fileOfNamesakes(t *testing.T, all []namesake) map[string]File {
	objects := map[int][]string{}
	for _, n := range all {
		objects[n.object] = append(objects[n.object], fmt.Sprintf(`{alert: A, expr: 'x{job="%d"} > %d', annotations: {job: "%[1]d"}}`, n.job, n.limit))
	}
	var text strings.Builder
	for _, o := range slices.Sorted(maps.Keys(objects)) {
		fmt.Fprintf(&text, "---\n{kind: PrometheusRule, metadata: {namespace: n%d, name: o}, spec: {groups: [{name: g, rules: [%s]}]}}\n", o, strings.Join(objects[o], ", "))
	}
	file, err := Parse([]byte(text.String()))
	if err != nil {
		t.Fatal(err)
	}
	return map[string]File{"f": file}
}

func FuzzAnEditLeavesEachNamesakeItsID(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		all := []namesake{{1, -1, 0}, {1, -2, 0}, {2, -3, 0}}
		files := fileOfNamesakes(t, all)
		for i := range files["f"].Groups { // As format 6 has them.
			files["f"].Groups[i].Object = ""
		}
		s := NewSet(files)
		for job := 0; job < 60; {
			for range 1 + rng.IntN(3) {
				job++
				switch i, j, choice := rng.IntN(len(all)), rng.IntN(len(all)), rng.IntN(4); {
				case choice == 0 && len(all) > 1:
					all = slices.Delete(all, i, i+1)
				case choice == 1:
					all[i], all[j] = all[j], all[i]
				case choice == 2:
					all[i].limit++
				default:
					all = slices.Insert(all, i, namesake{rng.IntN(3), job, 0})
				}
			}
			ids := map[string]ID{}
			for _, r := range s.Rules {
				ids[r.Annotations.Get("job")] = r.ID
			}
			files = fileOfNamesakes(t, all)
			saved, _ := json.Marshal(s.Successors(files))
			var restored map[string]File
			if err := json.Unmarshal(saved, &restored); err != nil {
				t.Fatal(err)
			}
			s = s.With(restored, nil)
			for _, r := range s.Rules {
				if id, had := ids[r.Annotations.Get("job")]; had && id != r.ID {
					t.Fatalf("seed %d: among %v, %s has become another rule", seed, all, r.Expr)
				}
			}
			if len(s.Alerting) != len(all) || !reflect.DeepEqual(s.Successors(files), s.Files) {
				t.Fatalf("seed %d: %v have %d IDs, or change when they are loaded again", seed, all, len(s.Alerting))
			}
		}
	})
}

func TestADiffListsOnlyTheNamesakeThatIsNew(t *testing.T) {
	before := NewSet(fileOfNamesakes(t, []namesake{{1, 1, 0}, {1, 2, 0}}))
	diffs := Diff(before, before.With(fileOfNamesakes(t, []namesake{{1, 0, 0}, {1, 1, 0}, {1, 2, 0}}), nil))
	if len(diffs) != 1 || diffs[0].Change != "added" {
		t.Errorf("it lists %v", diffs)
	}
}
