package alert

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

// fillAtRandom goes by reflection, so that a field which is added to a decision and not to its packing fails the test.
func fillAtRandom(rng *rand.Rand, v reflect.Value) {
	text := func() string { return []string{"a", "b", "<é>", "\xff\xfe"}[rng.IntN(4)] }
	switch {
	case rng.IntN(5) == 0:
	case v.Type() == reflect.TypeFor[labels.Labels]():
		v.Set(reflect.ValueOf(labels.FromStrings("a", text(), "empty", "", "z", text())))
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fillAtRandom(rng, field)
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fillAtRandom(rng, v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 3, 3))
		for i := range v.Len() {
			fillAtRandom(rng, v.Index(i))
		}
	case v.CanInt():
		v.SetInt(int64(rng.Uint64()))
	case v.CanUint():
		v.SetUint(rng.Uint64())
	case v.CanFloat():
		v.SetFloat(rng.NormFloat64())
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	default:
		v.SetString(text())
	}
}

func TestPackedDecisionsAreReadLikeTheObjectsOfEarlierFormats(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	reread := func(written any) (read Decisions) {
		text, err := json.Marshal(written)
		if err == nil {
			err = json.Unmarshal(text, &read)
		}
		if err != nil {
			t.Fatal(err)
		}
		return read
	}
	for range 100 {
		var all Decisions
		fillAtRandom(rng, reflect.ValueOf(&all).Elem())
		if packed, objects := reread(all), reread([]Decision(all)); !reflect.DeepEqual(packed, objects) {
			t.Fatalf("packed they are %+v, and as objects %+v", packed, objects)
		}
	}
}
