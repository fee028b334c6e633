package api

import (
	"bufio"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
)

func TestAnIntervalUnderANoticeIsShownAsRefused(t *testing.T) {
	p := pooltest.New(4, 2)
	replica, _, c := staged(t, p)
	replica.Change(func(s *apitest.State) { s.Notice = p.Notice(1) })
	c.expect(200, "/v1/dispatch", `"latest":0,"in_force":0,"state":"none","notice":{`)
	c.expect(200, "/v1/intervals/1/regions", `"regions":[]`, `"pending":true`)

	p.Refuse(1, "late")
	p.Save()
	replica.Show(p)
	c.expect(200, "/v1/dispatch", `"state":"fresh"`) // the old notice is overtaken
	replica.Change(func(s *apitest.State) { s.Notice = p.Notice(2) })
	must(document.ReadNotice(p.Pool, c.get("/v1/intervals/4?wait=60")))
	c.expect(200, "/v1/dispatch?have=2", `"latest":2,"in_force":2,"state":"carried_over"`, `"notice":{`)
	c.expect(200, "/v1/status", `"state":"carried_over"`)
	c.expect(200, "/v1/summaries", `"pending":{"interval":4,"first_interval":3,"status":"refused"`)
	c.expect(200, "/v1/intervals/3/regions", `"state":"carried_over"`, `"covered":2`)
	c.expect(404, "/v1/intervals/5", `"unknown"`)
	c.expect(404, "/v1/intervals/3?committed=true&wait=0.01", `"unknown"`)
	c.expect(200, "/v1/intervals?from=3", `{"outcomes":[],"next":3`)
}

func TestAStreamTellsOfANoticeAndStillHasEveryOutcomeOnce(t *testing.T) {
	p := pooltest.New(4, 2)
	p.Save()
	replica, _, c := staged(t, p)
	lines := bufio.NewReader(c.ask("GET", "/v1/stream?from=2").Body)
	must(lines.Discard(len("retry: 1000\n")))
	for _, step := range []struct {
		do   func(*apitest.State)
		want string
	}{
		{func(s *apitest.State) { s.Notice = p.Notice(1) }, "\nevent: notice\n"},
		{func(s *apitest.State) { s.Notice = p.Notice(2) }, "\nevent: notice\n"},
		{func(*apitest.State) { p.Refuse(1, "late") }, "\nid: 2\nevent: refusal\n"},
		{func(*apitest.State) { p.Refuse(2, "late") }, "\nid: 4\nevent: refusal\n"},
		{func(*apitest.State) { p.Save() }, "\nid: 5\nevent: dispatch\n"},
	} {
		replica.Change(step.do)
		replica.Show(p)
		head := ""
		for line := ""; !strings.HasPrefix(line, "data: "); line = must(lines.ReadString('\n')) {
			head += line
		}
		if head != step.want {
			t.Fatalf("got %q, want %q", head, step.want)
		}
	}
}
