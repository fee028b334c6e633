package strictjson

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhatTwoProgramsCouldReadInTwoWaysIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		`{"loads": [{"max_mw": 1}]}`:              "<nil>",
		`{"loads": [{"max_mw": 1, "max_mw": 2}]}`: `"max_mw" is given twice`,
		`{"loads": [], "lo\u0061ds": []}`:         `"loads" is given twice`,
		`{"loads": [{"Max_MW": 1}]}`:              `unknown field "Max_MW"`,
		`{"loads": [{"maxmw": 1}]}`:               `unknown field "maxmw"`,
		`{"loads": [{"max_mw": "1"}]}`:            "max_mw cannot be the string",
		`{"loads": [{"max_mw": 1.5}]}`:            "max_mw cannot be the number",
		`[]`:                                      "this cannot be a JSON array",
		`{} {}`:                                   "after top-level value",
	} {
		var v struct {
			Loads []struct {
				MaxMW int `json:"max_mw"`
			} `json:"loads"`
		}
		if got := fmt.Sprint(Unmarshal([]byte(text), &v)); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", text, got, want)
		}
	}
}
