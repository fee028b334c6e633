// Command reader times a running pool from outside: for each interval, from its
// opening by this machine's clock until the outcome has been read and verified.
// It writes a result folder, as a drill does. bench/machines/run starts it.
//
//	reader POOL INTERVALS RESULT URL...
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/trace"
)

const (
	// serverName is the one name in the certificate that all replicas share, so
	// that a pool can be founded before its machines are known.
	serverName = "replica"
	patience   = 3 * time.Minute // more than the deadline of the largest pools
)

func main() {
	if len(os.Args) < 5 {
		log.Fatal("usage: reader POOL INTERVALS RESULT URL...")
	}
	intervals, err := strconv.Atoi(os.Args[2])
	if err == nil {
		err = read(os.Args[1], intervals, os.Args[3], os.Args[4:])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func read(dir string, intervals int, out string, urls []string) error {
	p, err := folder.OpenPool(dir)
	if err != nil {
		return err
	}
	c, err := connect(dir, urls)
	if err != nil {
		return err
	}
	result, err := workload.NewResultFolder(out)
	if err != nil {
		return err
	}
	if err := result.WritePool(c.Pool()); err != nil {
		return err
	}
	traced, err := trace.Open(filepath.Join(out, trace.Client), trace.Record{Party: trace.Client}, func(why error) { log.Print(why) })
	if err != nil {
		return err
	}
	defer traced.Close()
	for n := 1; n <= intervals; n++ {
		// A pool that runs on demand opens each interval as the last one ends, and its agents' traces say when.
		opening := time.Now()
		if settings := p.Current().Settings; !settings.OnDemand() {
			opening = settings.Opening(uint64(n))
			traced.Note(trace.Opened, n, opening)
		}
		if err := await(c, result, traced, n, opening); err != nil {
			return fmt.Errorf("interval %d: %w", n, err)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	proofs, err := c.Proofs(ctx)
	if len(proofs) > 0 {
		return fmt.Errorf("nobody lied, yet there is a proof against %s", proofs[0].Party)
	}
	return err
}

func connect(dir string, urls []string) (*client.Client, error) {
	file, err1 := os.ReadFile(filepath.Join(dir, folder.PoolFile))
	certificate, err2 := os.ReadFile(filepath.Join(dir, "api.crt"))
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	tokens := map[string]string{}
	for i, url := range urls {
		token, err := os.ReadFile(filepath.Join(folder.Dir(dir, pool.Replica(i+1)), folder.TokenFile))
		if err != nil {
			return nil, err
		}
		tokens[url] = strings.TrimSpace(string(token))
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	transport := &http.Transport{ // as the client's own, but for whom it trusts
		TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: serverName}, ForceAttemptHTTP2: true,
	}
	return client.New(client.Config{Pool: file, URLs: urls, Tokens: tokens, HTTPClient: &http.Client{Transport: transport}})
}

func await(c *client.Client, result *workload.ResultFolder, traced *trace.Log, n int, opening time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), opening.Add(patience))
	defer cancel()
	o, err := c.Await(ctx, uint64(n))
	if err != nil {
		return err
	}
	traced.Note(trace.Verified, n, time.Now())
	r := workload.IntervalReport{
		Interval: n, Status: workload.Refused, Reason: o.Reason, InForce: int(o.InForce),
		Seconds: time.Since(opening).Seconds(), Rounds: o.Notes.Rounds, Absent: o.Absent,
	}
	if o.Saved {
		r.Status = workload.Saved
		if err := result.WriteDispatch(n, o.Raw); err != nil {
			return err
		}
	}
	fmt.Printf("%d %s %.2f s (replica: %d ms) %d rounds %d absent %s\n", n, r.Status, r.Seconds, o.Notes.ElapsedMs, r.Rounds, len(r.Absent), r.Reason)
	return result.Record(r)
}
