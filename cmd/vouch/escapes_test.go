package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestNoTextFromTheClusterControlsTheTerminal(t *testing.T) {
	const text = `a\u001b[2J\r\u009bé`
	for _, reply := range []string{
		`{"status":"success","warnings":["TEXT"],"data":{"resultType":"vector","result":[{"metric":{"__name__":"TEXT","l":"TEXT"},"value":[1,"1"]}]}}`,
		`{"status":"error","errorType":"execution","error":"TEXT"}`,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, strings.ReplaceAll(reply, "TEXT", text))
		}))
		defer server.Close()
		var shown strings.Builder
		runCommand(t.Context(), []string{"query", "x", "--server", server.URL}, &shown, &shown)
		if strings.ContainsAny(shown.String(), "\x1b\r\u009b") || !strings.Contains(shown.String(), `\u009bé`) {
			t.Errorf("it shows %q", shown.String())
		}
	}
}
