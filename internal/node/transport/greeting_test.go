package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"net"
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

// Its greeting names the same format as ours, but it would hold a round to other rules.
func TestAProgramWithADraftOfTheFormatGetsOnlyAVisit(t *testing.T) {
	_, ours, _ := ed25519.GenerateKey(nil)
	_, theirs, _ := ed25519.GenerateKey(nil)
	config := must(newConfig(theirs))
	config.NextProtos = []string{protocolName}
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	anyone, links := func(Key) bool { return true }, make(chan *Link, 1)

	go func() { links <- must(Accept(t.Context(), must(l.Accept()), ours, anyone, Limits{})) }()
	caller := must(knockAndShake(must(net.Dial("tcp", l.Addr().String())), config, theirs, KeyOf(ours)))
	defer caller.Close()
	must(caller.Write(greetingOf(Limits{}).encode()))
	told, link := must(readGreeting(caller)), <-links
	link.Close()
	if !told.visit || !link.IsVisit() {
		t.Error("it has dialled this program, and made a link")
	}

	go func() {
		links <- must(Client(t.Context(), must(net.Dial("tcp", l.Addr().String())), ours, KeyOf(theirs), Limits{}))
	}()
	raw := must(l.Accept())
	defer raw.Close()
	must(readKnock(raw))
	called := tls.Server(raw, config)
	told = must(readGreeting(called))
	must(called.Write(greetingOf(Limits{}).encode()))
	link = <-links
	link.Close()
	if !told.visit || !link.IsVisit() {
		t.Error("this program has dialled it, and made a link")
	}
}
