package shelf

import (
	"os"
	"testing"
)

func put(t *testing.T, s *Shelf, text string, from, lifetime int64) *Item {
	t.Helper()
	item, err := s.Put([]byte(text), from, lifetime)
	if err != nil {
		t.Fatal(err)
	}
	return item
}

func TestAnItemOutlastsItsExpiryAndLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	s := New(dir)
	items := map[string]*Item{}
	for text, lifetime := range map[string]int64{"an hour": 3600, "another": 3600, "a week": 7 * 86400} {
		items[text] = put(t, s, text, 1000, lifetime)
	}
	if bytes := s.Expire(1000 + 3600*3/2); bytes != int64(len("a week")) {
		t.Errorf("once the hours have expired, it keeps %d bytes", bytes)
	}
	for text, item := range items {
		if got, err := item.Read(); string(got) != text || err != nil {
			t.Errorf("%q came back as %q: %v", text, got, err)
		}
	}
	if names, err := os.ReadDir(dir); len(names) > 0 || err != nil {
		t.Errorf("the folder has %v: %v", names, err)
	}
}

func TestDamageIsAnErrorAndSparesOtherItems(t *testing.T) {
	s := New(t.TempDir())
	sound, changed, cut := put(t, s, "sound", 0, 10), put(t, s, "changed", 0, 10), put(t, s, "cut", 0, 10)
	if _, err := changed.file.WriteAt([]byte("x"), changed.offset); err != nil {
		t.Fatal(err)
	}
	if err := cut.file.Truncate(cut.offset + 1); err != nil {
		t.Fatal(err)
	}
	for item, lost := range map[*Item]bool{sound: false, changed: true, cut: true} {
		if data, err := item.Read(); (err != nil) != lost || item.Lost() != lost {
			t.Errorf("the item at %d gives %q: %v", item.offset, data, err)
		}
	}
}
