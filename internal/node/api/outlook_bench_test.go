package api

import (
	"fmt"
	"io"
	"net/http/httptest"
	"slices"
	"testing"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// BenchmarkOutlook reads twelve advisory dispatches, whose random prices take more bytes than a real grid's.
func BenchmarkOutlook(b *testing.B) {
	for _, size := range [][2]int{{4, 18}, {40, 225}, {400, 175}} {
		p := pooltest.New(size[0], size[1])
		p.AskForOutlook(pool.MaxOutlook)
		p.Save()
		advice := p.Advise(slices.Repeat([]func(*pooltest.Pool) *signed.Outcome{pooltest.Calm}, pool.MaxOutlook)...)
		replica := apitest.NewReplica(p)
		replica.Advise(advice...)
		server := httptest.NewServer(New(Config{Replica: replica, Outlooks: replica.Outlooks(), ID: 1}))
		defer server.Close()
		run := func(name string, read func() int) {
			b.Run(fmt.Sprintf("%d/%s", size[0]*size[1], name), func(b *testing.B) {
				bytes := 0
				for b.Loop() {
					bytes = read()
				}
				b.ReportMetric(float64(bytes), "bytes")
			})
		}
		run("encode", func() int { return len(wire.Encode(advice[0])) })
		for _, path := range []string{"", "?regions=true", "?after=1", "/intervals/2", "/market/prices"} {
			run("outlook"+path, func() int {
				answer := must(server.Client().Get(server.URL + "/v1/outlook" + path))
				defer answer.Body.Close()
				if answer.StatusCode != 200 {
					b.Fatal(answer.Status)
				}
				return int(must(io.Copy(io.Discard, answer.Body)))
			})
		}
		config := client.Config{Pool: p.Pool.Marshal(), Fingerprint: p.Pool.Fingerprint().String(), URLs: []string{server.URL}}
		run("new client", func() (bytes int) {
			for _, a := range must(must(client.New(config)).Outlook(b.Context())) {
				bytes += len(a.Encoding())
			}
			return bytes
		})
	}
}
