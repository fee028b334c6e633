package transport

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
	"time"
)

func TestNoFormatChangesTheGreeting(t *testing.T) {
	g := greeting{welcome: true, idleTimeout: time.Second, inForce: 2, program: Program{"v3", 3}}
	if got := hex.EncodeToString(g.encode()); got != "01"+"000003e8"+"0002"+"0003"+"027633" || must(readGreeting(bytes.NewReader(g.encode()))) != g {
		t.Errorf("got %s", got)
	}
}

func TestAPeersVersionCannotForgeALineOfALog(t *testing.T) {
	g := greeting{program: Program{Version: "v1\n\x1b[2J\"\xff"}}
	if got := must(readGreeting(bytes.NewReader(g.encode()))).program.Version; got != "v1???2J??" {
		t.Errorf("got %q", got)
	}
	g.program.Version = strings.Repeat("v", maxVersionBytes+1)
	_, err := readGreeting(bytes.NewReader(g.encode()))
	wantError(t, err, ErrNotPeer)
}
