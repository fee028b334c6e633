package folder

import (
	"maps"
	"os"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestEachListGrantsItsRightAndABadLineIsNamed(t *testing.T) {
	const screen, feed, clerk = "5ec4e7-of-the-screen", "5ec4e7-of-the-feed", "5ec4e7-of-the-clerk"
	dir, _ := wholePool(t)
	p := must(Open(Dir(dir, pool.Agent(1))))
	p.Config.ReadTokens, p.Config.WriteTokens, p.Config.AdminTokens = "read", "write", "admin"
	_, err := p.Grants()
	refused(t, err, `"read_tokens" in`)

	ok(os.WriteFile(p.Path("read"), []byte("# the control room\r\n\r\n"+screen+"\r\n"), private))
	ok(os.WriteFile(p.Path("write"), []byte(feed), private))
	ok(os.WriteFile(p.Path("admin"), []byte(clerk), private))
	want := rights.Grants{p.Token: rights.Administer, screen: rights.Read, feed: rights.Write, clerk: rights.Administer}
	if got := must(p.Grants()); !maps.Equal(got, want) {
		t.Errorf("the grants are %v", got)
	}
	for line, complaint := range map[string]string{"5ec4e7": "a line must", clerk + " Ann": "a line must", screen: "this token is also in " + p.Path("read:3"), p.Token: "this token is also"} {
		ok(os.WriteFile(p.Path("write"), []byte(feed+"\n"+line), private))
		_, err := p.Grants()
		refused(t, err, "write:2: "+complaint)
		if strings.Contains(err.Error(), line) {
			t.Errorf("the error quotes a token: %v", err)
		}
	}
	ok(os.Chmod(p.Path("read"), public))
	_, err = p.Grants()
	refused(t, err, "chmod 600")

	p.Config.Party = pool.Replica(1)
	_, err = p.Grants()
	refused(t, err, "only an agent takes inputs")
}

func TestBeingLocalIsACredentialOnlyInATrialOnOneMachine(t *testing.T) {
	dir, _ := wholePool(t)
	for name, change := range map[string]func(*Config, *pool.Member){
		"a trial":                 func(*Config, *pool.Member) {},
		"tokens to administer":    func(c *Config, _ *pool.Member) { c.AdminTokens = "admin" },
		"tokens to write":         func(c *Config, _ *pool.Member) { c.WriteTokens = "write" },
		"a replica elsewhere":     func(_ *Config, m *pool.Member) { m.Address = "two.example.net:7112" },
		"an API behind some name": func(_ *Config, m *pool.Member) { m.API = "https://two.example.net" },
	} {
		party := must(Open(Dir(dir, pool.Agent(1))))
		in := must(party.LoadPool())
		change(&party.Config, in.Current().Member(pool.Replica(2)))
		if insists := party.InsistsOnTokens(in); insists == (name == "a trial") {
			t.Errorf("%s: insisting is %t", name, insists)
		}
	}
}
