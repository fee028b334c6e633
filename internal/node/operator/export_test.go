package operator

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/publish/document"
)

func TestAnExportMayBeLargerThanAnyRequest(t *testing.T) {
	sent := document.Inputs{Kind: document.KindInputs, Text: strings.Repeat("x", inputs.MaxBytes)}
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(sent) }))
	defer agent.Close()
	if got, err := (&Client{URL: agent.URL}).Export(t.Context(), 1); err != nil || got.Text != sent.Text {
		t.Error(err)
	}
}
