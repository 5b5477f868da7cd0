package access

import (
	"encoding/base64"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"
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

func authorityIn(t *testing.T, dir string) *Authority {
	t.Helper()
	a, err := OpenAuthority(dir)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func TestAnyProducerGetsAFolderOfItsOwnInsideHosts(t *testing.T) {
	dir := t.TempDir()
	for _, producer := range []string{"", ".", "..", "%.", "../admin", "a.b:9100", "ü/x"} {
		h := ForHost(producer)
		if got := issued(t, dir, h).Grant(); got != h.Grant || filepath.Dir(h.Folder) != "hosts" {
			t.Errorf("%q: %s has %+v", producer, h.Folder, got)
		}
	}
	if renewed, err := authorityIn(t, dir).Renew("hosts/*"); len(renewed) != 7 {
		t.Errorf("renewed %q: %v", renewed, err)
	}
}

func TestIssuingAgainKeepsWhatThereIs(t *testing.T) {
	dir := t.TempDir()
	if first, again := issued(t, dir, ForHost("a")), issued(t, dir, ForHost("a")); first.current().token != again.current().token {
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
	was := c.current()
	for _, with := range []string{`{"alg":"none"}`, `{"alg":"HS256"}`, `{"role":"admin","exp":9999999999}`, ""} {
		for field := range uint8(3) {
			f.Add(field, base64.RawURLEncoding.EncodeToString([]byte(with)))
		}
	}
	unsigned, _ := jwt.NewWithClaims(jwt.SigningMethodNone, claims{Admin, was.claims.RegisteredClaims}).SignedString(jwt.UnsafeAllowNoneSignatureType)
	if _, err := verifyToken(c.key, unsigned); err == nil {
		f.Error("a token without a signature is taken")
	}
	f.Fuzz(func(t *testing.T, field uint8, with string) {
		fields := strings.Split(was.token, ".")
		fields[field%3] = with
		if got, err := verifyToken(c.key, strings.Join(fields, ".")); err == nil && (got.grant() != was.claims.grant() || got.ID != was.claims.ID) {
			t.Fatalf("%q grants %+v", fields, got)
		}
	})
}

func TestARememberedTokenIsRefusedOnceRevokedOrExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		identify := Port{Credentials: issued(t, dir, ForServer("a", "127.0.0.1"))}.identifier()
		f := func(token, want string) {
			t.Helper()
			time.Sleep(2 * rereadAfter)
			r := httptest.NewRequest("GET", "/", nil)
			r.Header.Set("Authorization", "Bearer "+token)
			if _, err := identify(r); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
		read, admin := issued(t, dir, ForRole(Read)).current().token, issued(t, dir, ForRole(Admin)).current().token
		f(read, "")
		if _, err := authorityIn(t, dir).Revoke(read); err != nil {
			t.Fatal(err)
		}
		f(read, "revoked")
		os.Remove(filepath.Join(dir, "servers/a", RevokedFile))
		f(read, "revoked")
		if later := issued(t, dir, ForGateway("b", "127.0.0.1")); len(later.current().revoked) != 1 {
			t.Error("a new gateway does not know of the revoked token")
		}
		f(admin, "")
		time.Sleep(DefaultLife)
		f(admin, "expired")
	})
}

func TestARunningServerTakesOnlyAWholeCertificateOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		settings, other := issued(t, dir, ForServer("a", "127.0.0.1")).WithMembers(), issued(t, dir, ForServer("b", "127.0.0.1")).current()
		shown := func() string {
			time.Sleep(2 * rereadAfter)
			cert, _ := settings.GetClientCertificate(nil)
			return cert.Leaf.SerialNumber.String()
		}
		first := shown()
		for _, name := range []string{CertFile, KeyFile} {
			os.WriteFile(filepath.Join(dir, "servers/a", name), other.files[name], 0o600)
			if shown() != first {
				t.Errorf("it has taken another server's %s", name)
			}
		}
		if _, err := authorityIn(t, dir).Renew("servers/a"); err != nil || shown() == first {
			t.Errorf("it has not taken its new certificate: %v", err)
		}
	})
}

func BenchmarkIdentify(b *testing.B) {
	c, r := issued(b, b.TempDir(), ForHost("host-17")), httptest.NewRequest("GET", "/", nil)
	r.Header.Set("Authorization", "Bearer "+c.current().token)
	v := &verifier{Credentials: c, known: map[[32]byte]claims{}}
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

func TestARenewalAddsTheAddressesThatItIsGiven(t *testing.T) {
	dir, old, moved := t.TempDir(), ForServer("a", "10.0.0.1", "*.example.com"), ForServer("a", "10.0.0.2")
	issued(t, dir, old)
	if _, err := Issue(dir, moved); err == nil || !strings.Contains(err.Error(), "--renew servers/a") {
		t.Errorf("a new address without a renewal gets %v", err)
	}
	if _, err := authorityIn(t, dir).Renew("servers/*", moved); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(issued(t, dir, old).CheckMember("10.0.0.1"), issued(t, dir, moved).CheckMember("10.0.0.2")); err != nil {
		t.Error(err)
	}
}

func TestAServerReportsWhenTheTokensOfItsHostsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, registry := t.TempDir(), prometheus.NewRegistry()
		server, authority := issued(t, dir, ForServer("a", "127.0.0.1")), authorityIn(t, dir)
		server.Export(registry)
		identify := Port{Credentials: server}.identifier()
		authority.Life = 24 * time.Hour
		if _, err := authority.Issue(ForHost("soon")); err != nil {
			t.Fatal(err)
		}
		soon, late := issued(t, dir, ForHost("soon")), issued(t, dir, ForHost("late"))
		f := func(want *Credentials, callers ...*Credentials) {
			t.Helper()
			for range 3 {
				time.Sleep(inUseFor)
				for _, c := range callers {
					r := httptest.NewRequest("GET", "/", nil)
					r.Header.Set("Authorization", "Bearer "+c.current().token)
					identify(r)
				}
			}
			if got, err := registry.Gather(); len(got) != 2 || got[0].Metric[0].Gauge.GetValue() != float64(want.Expires().Unix()) {
				t.Errorf("got %v (%v), want %v", got, err, want.Expires())
			}
		}
		f(soon, late, soon, late)
		f(late, late) // The other has been renewed.
	})
}

func TestOnlyAServerOfTheAuthorityCanSign(t *testing.T) {
	dir := t.TempDir()
	a, b := issued(t, dir, ForServer("a", "127.0.0.1")), issued(t, dir, ForServer("b", "127.0.0.1"))
	gateway, stranger := issued(t, dir, ForGateway("g", "127.0.0.1")), issued(t, t.TempDir(), ForServer("a", "127.0.0.1"))
	signature := a.Sign("text")
	if !b.MemberSigned("text", signature) || b.MemberSigned("other", signature) {
		t.Error("a server's signature does not hold for its text alone")
	}
	proof, _, _ := strings.Cut(gateway.Sign("text"), ".")
	_, cert, _ := strings.Cut(signature, ".")
	for _, forged := range []string{"", ".", "junk.junk", "." + cert, proof + "." + cert, gateway.Sign("text"), stranger.Sign("text")} {
		if b.MemberSigned("text", forged) {
			t.Errorf("%q is believed", forged)
		}
	}
}

func TestOnlyAMistakenPatternFailsARenewal(t *testing.T) {
	a := authorityIn(t, t.TempDir())
	for pattern, fails := range map[string]bool{"hosts/*": false, "gateways/*": false, "host/*": true, "hosts/a": true} {
		if _, err := a.Renew(pattern); (err != nil) != fails {
			t.Errorf("%s gives %v", pattern, err)
		}
	}
}
