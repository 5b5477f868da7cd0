package access

import "testing"

func TestAHostWritesItsOwnPortsAndNothingElse(t *testing.T) {
	f := func(host, producer string, want bool) {
		t.Helper()
		if err := (Grant{Role: Host, Producer: host}).MayWrite(producer); (err == nil) != want {
			t.Errorf("%q writing %q: %v", host, producer, err)
		}
	}
	f("host-1", "host-1", true)
	f("host-1", "host-1:9100", true)
	f("::1", "[::1]:9100", true)
	f("host-1", "host-17:9100", false)
	f("host-1", "host-1:other", false)
	f("host-1:9100", "host-1:9200", false)
	f("host-1:9100", "host-1", false)
	f("", "host-1", false)
	f("host-1", "host-1:09100", false)
	f("host-1", "[host-1]:9100", false)
}
