package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestAChangeHasItsBasisAndIsSentAgainIfOvertaken(t *testing.T) {
	var changes []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `{"basis": %d}`, 7+len(changes))
			return
		}
		changes = append(changes, r.URL.RequestURI())
		if len(changes) == 1 {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
		fmt.Fprint(w, "{}")
	}))
	defer server.Close()
	err := Client{URL: server.URL}.DeleteRules(t.Context(), "f")
	if want := []string{"/api/v1/rules/files/f?basis=7", "/api/v1/rules/files/f?basis=8"}; err != nil || !slices.Equal(changes, want) {
		t.Errorf("it sent %q, with the outcome %v", changes, err)
	}
}
