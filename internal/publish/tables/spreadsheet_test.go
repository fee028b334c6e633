package tables

import (
	"encoding/csv"
	"strings"
	"testing"
)

func TestASpreadsheetIsToldThatANameIsText(t *testing.T) {
	table, _ := Lookup("setpoints")
	for given, want := range map[name]string{"1-2-1": `="1-2-1"`, "12E3": `="12E3"`, "Zürich": `="Zürich"`, `"&A1&"`: `="""&A1&"""`, "": ""} {
		var text strings.Builder
		out := Spreadsheet(&text, table)
		if out.Row([]any{given, 1.5}) != nil || out.Flush() != nil {
			t.Fatal("it cannot be written")
		}
		body, marked := strings.CutPrefix(text.String(), "\xef\xbb\xbf")
		rows, err := csv.NewReader(strings.NewReader(body)).ReadAll()
		if err != nil || !marked || rows[1][0] != want || rows[1][1] != "1.5" {
			t.Errorf("%q gives %q: %v", given, &text, err)
		}
	}
}
