package collectorapi

import (
	"net/http/httptest"
	"path/filepath"
	"testing"

	"vouch/internal/server/api/call"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

func TestAHostsPushReachesTheLogConfined(t *testing.T) {
	for role, want := range map[access.Role]bool{access.Host: true, access.Write: false} {
		for _, replica := range []batch.HAReplica{0, 300} {
			b := batch.Batch{Producer: "a", HAReplica: replica}
			permitted, _ := permit(access.Grant{Role: role, Producer: "a"}, [][]byte{b.AppendTo(nil)})
			if err := b.Decode(permitted[0]); err != nil || b.Confined != want || b.HAReplica != replica {
				t.Errorf("with a %s token it is %+v, %v", role, b, err)
			}
		}
	}
}

func TestAReceiptIsSignedForEveryToken(t *testing.T) {
	dir, server, a := t.TempDir(), access.ForServer("a", "127.0.0.1"), new(handler)
	_, err := access.Issue(dir, server)
	if err == nil {
		a.port.Credentials, err = access.Load(filepath.Join(dir, server.Folder))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, role := range []access.Role{access.Host, access.Write} {
		w, r := httptest.NewRecorder(), access.WithGrant(httptest.NewRequest("POST", "/", nil), access.Grant{Role: role})
		a.giveReceipt(&call.Call{W: w, R: r}, "01")
		if given := w.Header().Get(batch.ReceiptHeader); !a.believes(r, given) || a.believes(r, "02"+given[2:]) || a.believes(r, "02") {
			t.Errorf("with a %s token, %q is not believed, or one that is made up is", role, given)
		}
	}
}
