package history

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"vouch/internal/roster/moved"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/rawstore/bundle"
)

// Nothing converts an object, so this one must never be written anew. If the test fails, a codec that objects share with
// segments or checkpoints has changed: keep the old one for reading them.
func TestAnObjectOfTheFirstLayoutIsStillRead(t *testing.T) {
	const name = "first-layout.day"
	data, err := os.ReadFile("testdata/" + name)
	must(t, err)
	end := len(data) - 4
	var day moved.Day
	must(t, json.Unmarshal(data[end-int(binary.LittleEndian.Uint32(data[end:])):end], &day))
	day.Name = name

	var text strings.Builder
	b, owner := New(Config{Location: "testdata"}), Owner{ProducerLabel: "instance", Shards: 1}
	must(t, b.readBack(t.Context(), owner, day, func(k key, p *bundle.Points) error {
		fmt.Fprintln(&text, k.labels, p.Floats, p.Histograms)
		return nil
	}))
	must(t, owner.eachDeparture(t.Context(), source{Bucket: b}, []moved.Day{day}, func(d rosterview.Departure) error {
		row, err := d.Row()
		fmt.Fprintln(&text, d.ID, d.Time, row.Seal, row.Interval)
		for _, a := range row.Catalog.Absences() {
			fmt.Fprintln(&text, a.Cause, a.Span, a.Interval, a.Unlisted.Common())
		}
		return err
	}))
	want, err := os.ReadFile("testdata/first-layout.txt")
	if text.String() != string(want) {
		t.Errorf("it has\n%s%v", &text, err)
	}
}
