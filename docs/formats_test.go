package docs_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/wire"
)

// -update saves writing the vectors by hand, a gain that was not measured. It is off because the test would then
// accept any change. Give it only while the newest format is still being written. See journal/decisions/format-2.md.
var update = flag.Bool("update", false, "write the vectors afresh, and the steps in formats.md")

const changed = "A change of format makes old ledgers unverifiable. If it is meant, describe it in formats.md and run: go test ./docs -update"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func vector(name string) []byte { return must(os.ReadFile(filepath.Join("vectors", name+".json"))) }

func write(path string, data []byte) { must(0, os.WriteFile(path, data, 0o644)) }

// block finds the fenced block of a language in formats.md.
func block(language string) *regexp.Regexp {
	return regexp.MustCompile("(?s)```" + language + "\n(.*?)```")
}

func page() []byte { return must(os.ReadFile("formats.md")) }

func indented(data []byte) []byte {
	var out bytes.Buffer
	must(0, json.Indent(&out, data, "", "  "))
	return append(out.Bytes(), '\n')
}

func writeVectors() {
	p := pooltest.New(4, 2)
	outcomes := map[string]*signed.Outcome{"dispatch-1": p.Save()}
	p.Rotate(pool.Agent(2))
	outcomes["dispatch-2"], outcomes["refusal-4"] = p.Save(3), p.Refuse(2, "the pool was down")
	outcomes["refusal-5"] = p.Refuse(1, "too few agents were up")
	sealed, acrossRosters := p.NextDispatch(), p.EquivocationAcrossRosters()
	outcomes["dispatch-6"] = p.Commit(sealed)
	proofs := map[string]*signed.Proof{
		"equivocation": p.Equivocation(), "double-report": p.DoubleReport(), "miscomputation": p.Miscomputation(), "miscomputation-final": p.Forgery(),
		"equivocation-across": acrossRosters,
		"contradiction":       p.Contradiction(),
	}
	p.SetMarket(pooltest.Market)
	outcomes["dispatch-7"] = p.SaveScarce()
	outcomes["dispatch-8"] = p.SaveSecure()
	outcomes["dispatch-9"] = p.SaveWithStatuses(func(parts []dispatch.Part) { parts[2].Outputs.Gens[0].MW += 1e-9 })
	write("vectors/notice-11.json", indented(must(document.WriteNotice(p.Pool, p.Notice(2)))))
	for name, o := range outcomes {
		write("vectors/"+name+".json", indented(must(document.WriteOutcome(p.Pool, o))))
	}
	for name, proof := range proofs {
		write("vectors/"+name+".json", append(must(document.WriteProof(p.Pool, proof)), '\n'))
	}
	write("vectors/pool.json", p.Pool.Marshal())
	const readme = "../examples/README.md"
	fingerprint := []byte(p.Pool.Fingerprint().String())
	write(readme, regexp.MustCompile("[0-9a-f]{64}").ReplaceAllLiteral(must(os.ReadFile(readme)), fingerprint))
	write("formats.md", block("steps").ReplaceAllLiteral(page(), []byte("```steps\n"+steps()+"```")))
}

// steps works out the example at the end of formats.md.
func steps() string {
	p := must(pool.Parse(vector("pool")))
	v := must(document.ReadOutcome(p, vector("dispatch-1")))
	o, header := v.Outcome, must(document.ReadProof(p, vector("equivocation"))).Headers[0]
	leaf := o.Parts[0].Leaf()
	var out strings.Builder
	show := func(name string, value []byte) {
		for ; len(value) > 0; name, value = "", value[min(len(value), 32):] {
			fmt.Fprintf(&out, "%-18s %x\n", name, value[:min(len(value), 32)])
		}
	}
	hash := func(name string, h pool.Hash) { show(name, h[:]) }
	show("uint 300", wire.Encode(pool.Fields(func(c *wire.Coder) { wire.Uint(c, new(300)) })))
	show("int -300", wire.Encode(pool.Fields(func(c *wire.Coder) { wire.Int(c, new(-300)) })))
	show("Settings", wire.Encode(&p.Founding.Settings))
	hash("fingerprint", p.Fingerprint())
	hash("roster 2", p.Amendments[0].Digest())
	show("Quantities", wire.Encode(pool.Fields(o.Parts[0].Outputs.CodeQuantities)))
	hash("its digest", leaf.Outputs)
	show("Prices", wire.Encode(pool.Fields(o.Parts[0].Outputs.CodePrices)))
	hash("its digest", leaf.Prices)
	hash("no overloads", leaf.Overloads)
	show("Exchange*", wire.Encode(&o.Parts[0].Exchanges))
	hash("its digest", leaf.Exchanges)
	show("Leaf", wire.Encode(&leaf))
	hash("its digest", pool.Digest("leaf", &leaf))
	hash("parts", o.Head.Parts)
	show("Head", bytes.TrimSuffix(wire.Encode(o.Head), []byte{0})) // what is sent ends with "no outages"
	hash("its digest", o.Digest())
	show("seal key", v.Dispatch.Certificate.SealKey[:])
	hash("confirmation", o.ConfirmationDigest())
	hash("receipt", pool.Digest("receipt", new(o.ConfirmationDigest())))
	hash("header's digest", header.Digest())
	return out.String()
}

func TestMain(m *testing.M) {
	if flag.Parse(); *update {
		writeVectors()
	}
	pairings = must(os.MkdirTemp("", "pairings"))
	defer os.RemoveAll(pairings)
	m.Run()
}

func TestTheVectorsStillVerify(t *testing.T) {
	for _, dir := range []string{"vectors", "../internal/past/testdata/vectors-3", "../internal/past/testdata/vectors-4"} {
		t.Run(dir, func(t *testing.T) { verifyVectors(t, dir) })
	}
	if want := steps(); string(block("steps").FindSubmatch(page())[1]) != want {
		t.Errorf("the steps in formats.md should be\n%s%s", want, changed)
	}
}

func verifyVectors(t *testing.T, dir string) {
	vector := func(name string) []byte { return must(os.ReadFile(filepath.Join(dir, name+".json"))) }
	p, err := pool.Parse(vector("pool"))
	if err != nil {
		t.Fatalf("pool.json: %v\n%s", err, changed)
	}
	for _, name := range []string{"equivocation", "equivocation-across", "double-report", "miscomputation", "miscomputation-final", "contradiction"} {
		if _, err := document.ReadProof(p, vector(name)); err != nil {
			t.Errorf("%s: %v\n%s", name, err, changed)
		}
	}
	for _, name := range []string{"dispatch-1", "dispatch-2", "refusal-4", "refusal-5", "dispatch-6", "dispatch-7", "dispatch-8", "dispatch-9"} {
		if _, err := document.ReadOutcome(p, vector(name)); err != nil {
			t.Fatalf("%s: %v\n%s", name, err, changed)
		}
	}
	if _, err := document.ReadNotice(p, vector("notice-11")); err != nil {
		t.Errorf("the notice: %v\n%s", err, changed)
	}
}

func need(t testing.TB, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
}

func TestOpenSSLChecksASealAsThePageSays(t *testing.T) {
	need(t, "sh", "openssl", "jq", "xxd")
	if version, _ := exec.Command("openssl", "version").Output(); !regexp.MustCompile(`^OpenSSL [3-9]`).Match(version) {
		t.Skipf("it needs OpenSSL 3, not %s", version)
	}
	run := func(dispatch []byte) (string, error) {
		cmd := exec.Command("sh", "-ec", string(block("sh").FindSubmatch(page())[1]))
		cmd.Dir = t.TempDir()
		write(filepath.Join(cmd.Dir, "dispatch-1.json"), dispatch)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	genuine := vector("dispatch-1")
	if out, err := run(genuine); err != nil || !strings.Contains(out, "Signature Verified Successfully") {
		t.Errorf("%v: %s", err, out)
	}
	if _, err := run(flip(genuine, `"digest": "`)); err == nil {
		t.Error("it accepts the seal on another digest")
	}
}

// flip changes the digit after the first marker.
func flip(data []byte, marker string) []byte {
	data = bytes.Clone(data)
	i := bytes.Index(data, []byte(marker)) + len(marker)
	if data[i] == '1' {
		data[i] = '2'
	} else {
		data[i] = '1'
	}
	return data
}

func TestThePythonExampleAgrees(t *testing.T) {
	longtest.Medium(t)
	need(t, "python3")
	run := func(poolFile []byte, fingerprint pool.Hash, dispatch []byte, url string) (string, error) {
		dir := t.TempDir()
		write(filepath.Join(dir, "pool.json"), poolFile)
		if url == "" {
			url = filepath.Join(dir, "dispatch.json")
			write(url, dispatch)
		}
		out, err := verifyPy(t, filepath.Join(dir, "pool.json"), fingerprint.String(), url).CombinedOutput()
		return string(out), err
	}
	poolFile, second := vector("pool"), vector("dispatch-2")
	fingerprint := must(pool.Parse(poolFile)).Fingerprint()
	if !bytes.Contains(must(os.ReadFile("../examples/README.md")), []byte(fingerprint.String())) {
		t.Error("examples/README.md should give the fingerprint", fingerprint)
	}
	for _, dispatch := range [][]byte{vector("dispatch-1"), second, vector("dispatch-6"), vector("dispatch-7"), vector("dispatch-8"), vector("dispatch-9")} {
		if out, err := run(poolFile, fingerprint, dispatch, ""); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	young := pooltest.New(4, 2, func(m *pool.Member) {
		if m.Party == pool.Agent(2) {
			m.OutsideModel = "0123456789abcdef"
		}
	})
	undispatched := young.Save(3)
	withCost := young.SaveAltered(func(parts []dispatch.Part) { parts[2].Outputs.CostPerH = 1 }, 3)
	for o, genuine := range map[*signed.Outcome]bool{undispatched: true, withCost: false} {
		out, err := run(young.Pool.Marshal(), young.Pool.Fingerprint(), must(document.WriteOutcome(young.Pool, o)), "")
		if (err == nil) != genuine || !genuine && !strings.Contains(out, "undispatched") {
			t.Errorf("of interval %d, with an undispatched region, it says: %s", o.Last(), out)
		}
	}
	young.SaveSecure()
	singular := must(document.WriteOutcome(young.Pool, young.SaveAltered(func(parts []dispatch.Part) { parts[1].Listing.Singular = 1 })))
	for text, genuine := range map[string]bool{string(singular): true, strings.ReplaceAll(string(singular), "singular_", "skipped_"): false} {
		if out, err := run(young.Pool.Marshal(), young.Pool.Fingerprint(), []byte(text), ""); (err == nil) != genuine {
			t.Errorf("of an outage that is singular, or passed off as skipped, it says: %s", out)
		}
	}
	secured := pooltest.New(4, 3)
	secured.SaveSecure()
	crossed := secured.SaveAltered(func(parts []dispatch.Part) { // an interface whose regions' limits cross is at both
		parts[1].Listing.Sums = []model.BindingSum{{Interface: 1, Shadow: -3485, OverMW: 50}, {Interface: 1, Shadow: 3515}}
	})
	written := must(document.WriteOutcome(secured.Pool, crossed))
	_, refused := document.ReadOutcome(secured.Pool, written)
	if out, err := run(secured.Pool.Marshal(), secured.Pool.Fingerprint(), written, ""); refused != nil || err != nil {
		t.Errorf("with limits that cross: %v, %s", refused, out)
	}
	for _, marker := range []string{`"cost": `, `"mw": `, `"lmp": `, `"previous": "`, `"seal_key": "`, `"seal": "`, `"signature": "`, `"voters": "`, `"turn": `, `"round": `, `"signers": "0`} {
		if out, err := run(poolFile, fingerprint, flip(second, marker), ""); err == nil || !strings.Contains(out, "REJECTED") {
			t.Errorf("with another %s %s", marker, out)
		}
	}
	for _, marker := range []string{`"penalty": `, `"price": `, `"mw": 8.`, `"mw": 0.`, `"mw": 3.`} {
		if out, err := run(poolFile, fingerprint, flip(vector("dispatch-7"), marker), ""); err == nil || !strings.Contains(out, "REJECTED") {
			t.Errorf("with violations and another %s %s", marker, out)
		}
	}
	for _, marker := range []string{`"contingency": `, `"interface": `, `"checked_contingencies": `, `"skipped_contingencies": `, `"outages": "`, `"mw": 4.`} {
		forged := flip(vector("dispatch-8"), marker)
		_, refused := document.ReadOutcome(must(pool.Parse(poolFile)), forged)
		if out, err := run(poolFile, fingerprint, forged, ""); refused == nil || err == nil || !strings.Contains(out, "REJECTED") {
			t.Errorf("with pairs and another %s %v, %s", marker, refused, out)
		}
	}
	for _, marker := range []string{`"inputs_commitment": "`, `"status": "d`, `"status": "h`, `"priced_as": `, `"watched_branches": `, "\n  \"watched_branches\": "} {
		if out, err := run(poolFile, fingerprint, flip(vector("dispatch-9"), marker), ""); err == nil || !strings.Contains(out, "REJECTED") {
			t.Errorf("with statuses and another %s %s", marker, out)
		}
	}
	for _, marker := range []string{`"seal":"`, `{"region":1,"signature":"`} {
		forged := flip(flip(poolFile, marker), `{"region":2,"signature":"`)
		if out, err := run(forged, fingerprint, second, ""); err == nil || !strings.Contains(out, "REJECTED") {
			t.Errorf("with another %s in pool.json: %s", marker, out)
		}
	}

	// Every signature below is genuine, and yet nothing is saved.
	before := pooltest.New(4, 2)
	after, o, ballot := *before, before.NextDispatch(), signed.Ballot{Turn: 1, Round: 3}
	after.Rotate(pool.Agent(1))
	mixed, mixedReceipts, other := after.Confirm(o, ballot, 3, 1, 2), after.Confirm(o, ballot, 3, 1, 2), after.Confirm(o, signed.Ballot{Turn: 1, Round: 4}, 3, 1, 2)
	mixed.Confirmed, mixedReceipts.Receipts = other.Confirmed, other.Receipts
	for want, uncommitted := range map[string]*signed.Outcome{
		"no quorum": after.Confirm(o, ballot, 0, 1, 2, 3), "too few agents": after.Confirm(o, ballot, 2, 1, 2, 3),
		"a majority's receipts": after.Confirm(o, ballot, 4, 1), "older roster": before.Confirm(after.NextDispatch(), ballot, 3, 1, 2),
		"confirmation is not genuine": mixed, "receipt is not genuine": mixedReceipts,
	} {
		if out, err := run(after.Pool.Marshal(), after.Pool.Fingerprint(), must(document.WriteOutcome(after.Pool, uncommitted)), ""); err == nil || !strings.Contains(out, want) {
			t.Errorf("want %q: %s", want, out)
		}
	}
	for complaint, alter := range map[string]func([]dispatch.Part){
		"differ on their exchange": func(parts []dispatch.Part) { parts[0].Exchanges[0].PaymentPerH++ },
		"revenue is wrong":         func(parts []dispatch.Part) { parts[1].Outputs.GenRevenuePerH = 1 },
		"more branches watched":    func(parts []dispatch.Part) { parts[1].Outputs.Watched = 1 },
		"does not meet load":       func(parts []dispatch.Part) { parts[1].Outputs.LoadMW = 1000 },
	} {
		p := pooltest.New(4, 2)
		signed := must(document.WriteOutcome(p.Pool, p.SaveAltered(alter)))
		if out, _ := run(p.Pool.Marshal(), p.Pool.Fingerprint(), signed, ""); !strings.Contains(out, complaint) {
			t.Errorf("want %q: %s", complaint, out)
		}
	}

	// Eleven regions give the Merkle tree nodes without a partner.
	p := pooltest.New(11, 30)
	p.Save()
	p.Save(2, 11)
	server := httptest.NewServer(api.New(api.Config{Replica: apitest.NewReplica(p)}))
	defer server.Close()
	if out, err := run(p.Pool.Marshal(), p.Pool.Fingerprint(), nil, server.URL+"/v1/dispatch"); err != nil {
		t.Errorf("over the API: %v: %s", err, out)
	}
}
