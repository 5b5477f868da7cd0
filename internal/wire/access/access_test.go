package access

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Ports and their refusals are tested on real processes, in tools/e2e.

func issued(t testing.TB, dir string, h Holder) *Credentials {
	t.Helper()
	if _, err := Issue(dir, h); err != nil {
		t.Fatal(err)
	}
	c, err := Load(filepath.Join(dir, h.Folder))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAnyProducerGetsAFolderOfItsOwnInsideHosts(t *testing.T) {
	dir := t.TempDir()
	for _, producer := range []string{"", ".", "..", "%.", "../admin", "a.b:9100", "ü/x"} {
		h := ForHost(producer)
		if got := issued(t, dir, h).Grant(); got != h.Grant || filepath.Dir(h.Folder) != "hosts" {
			t.Errorf("%q: %s has %+v", producer, h.Folder, got)
		}
	}
}

func TestIssuingAgainKeepsWhatThereIs(t *testing.T) {
	dir := t.TempDir()
	if first, again := issued(t, dir, ForHost("a")), issued(t, dir, ForHost("a")); first.token != again.token {
		t.Error("the token was replaced")
	}
	if err := os.RemoveAll(filepath.Join(dir, "authority")); err != nil {
		t.Fatal(err)
	}
	if made, err := Issue(dir, ForHost("b")); err == nil {
		t.Errorf("a second authority made %q", made)
	}
}

// No change to a token may change what it grants, or shake off its id.
func FuzzAChangedTokenGrantsNothingNew(f *testing.F) {
	c := issued(f, f.TempDir(), ForHost("a"))
	for _, with := range []string{"admin", "member", "", "Yg", "\n", "."} {
		for field := range uint8(tokenFields) {
			f.Add(field, with)
		}
	}
	f.Fuzz(func(t *testing.T, field uint8, with string) {
		fields := strings.Split(c.token, ".")
		was := fields[1]
		fields[field%tokenFields] = with
		if g, id, err := verifyToken(c.key, strings.Join(fields, ".")); err == nil && (g != c.grant || id != was) {
			t.Fatalf("%q grants %+v as %s", fields, g, id)
		}
	})
}

func BenchmarkIdentify(b *testing.B) {
	c, r := issued(b, b.TempDir(), ForHost("host-17")), httptest.NewRequest("GET", "/", nil)
	r.Header.Set("Authorization", "Bearer "+c.token)
	v := &verifier{Credentials: c, known: map[[32]byte]Grant{}}
	for name, forget := range map[string]bool{"first time": true, "again": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := v.identify(r); err != nil {
					b.Fatal(err)
				}
				if forget {
					clear(v.known)
				}
			}
		})
	}
}
