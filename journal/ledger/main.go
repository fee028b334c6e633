// Command ledger gives the product's ledger and bbolt the same seven years of
// records, and then the same flipped bits. Run it with `go run .`.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/ledger"
)

type history interface {
	add(records ...ledger.Record)
	get(n uint64) ([]byte, error)
	close()
}

type ours struct {
	dir *disk.Dir
	*ledger.Ledger
}

func openOurs(path string) history {
	dir := must(disk.Open(path))
	return ours{dir, must(ledger.Open(dir))}
}

func (o ours) add(records ...ledger.Record) { must(0, o.Append(records...)) }
func (o ours) close()                       { o.dir.Close() }
func (o ours) get(n uint64) ([]byte, error) {
	r, err := o.Get(n)
	return r.Data, err
}

type bolted struct{ db *bolt.DB }

func openBolt(path string) history {
	return bolted{must(bolt.Open(filepath.Join(path, "bolt"), 0o600, nil))}
}

func key(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func (b bolted) close() { b.db.Close() }
func (b bolted) add(records ...ledger.Record) {
	must(0, b.db.Update(func(tx *bolt.Tx) error {
		bucket := must(tx.CreateBucketIfNotExists([]byte("ledger")))
		bucket.FillPercent = 1
		for _, r := range records {
			must(0, bucket.Put(key(r.First), r.Data))
		}
		return nil
	}))
}

func (b bolted) get(n uint64) (data []byte, err error) {
	err = b.db.View(func(tx *bolt.Tx) error {
		data = bytes.Clone(tx.Bucket([]byte("ledger")).Get(key(n)))
		return nil
	})
	return data, err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func record(n uint64, sizeBytes int) ledger.Record {
	return ledger.Record{First: n, Last: n, Data: bytes.Repeat(key(^n), sizeBytes/8)}
}

func timed(n int, do func(i uint64)) string {
	times := make([]time.Duration, n)
	for i := range times {
		started := time.Now()
		do(uint64(i))
		times[i] = time.Since(started)
	}
	slices.Sort(times)
	return fmt.Sprintf("median %v, p99 %v", times[n/2], times[n*99/100])
}

func usedBytes(path string) (total int64) {
	filepath.Walk(path, func(_ string, info fs.FileInfo, _ error) error {
		total += info.Sys().(*syscall.Stat_t).Blocks * 512
		return nil
	})
	return total
}

func speed(open func(string) history) {
	const small, full, fullBytes = 733_000, 3_000, 90_000
	path := must(os.MkdirTemp("", "ledger"))
	defer os.RemoveAll(path)
	h := open(path)
	for n := uint64(1); n <= small; {
		var batch []ledger.Record
		for ; n <= small && len(batch) < 512; n++ {
			batch = append(batch, record(n, 200))
		}
		h.add(batch...)
	}
	before := usedBytes(path)
	fmt.Println("  append:", timed(full, func(i uint64) { h.add(record(small+1+i, fullBytes)) }))
	fmt.Println("  disk for each 90,000 bytes:", (usedBytes(path)-before)/full)
	fmt.Println("  open:", timed(10, func(uint64) { h.close(); h = open(path) }))
	fmt.Println("  get:", timed(2000, func(uint64) {
		if n := small + 1 + rand.Uint64N(full); !bytes.Equal(must(h.get(n)), record(n, fullBytes).Data) {
			panic("wrong record")
		}
	}))
	h.close()
}

// damage flips one bit of a byte that is not zero, and reads all 100 records.
func damage(open func(string) history) {
	rng, outcomes := rand.New(rand.NewPCG(1, 0)), map[string]int{}
	for range 300 {
		path := must(os.MkdirTemp("", "ledger"))
		h, batch := open(path), []ledger.Record{}
		for n := range uint64(100) {
			batch = append(batch, record(n+1, 200))
		}
		h.add(batch...)
		h.close()
		name := must(filepath.Glob(path + "/*"))[0]
		content := must(os.ReadFile(name))
		at := rng.IntN(len(content))
		for content[at] == 0 {
			at = rng.IntN(len(content))
		}
		content[at] ^= 1 << rng.IntN(8)
		must(0, os.WriteFile(name, content, 0o600))
		outcomes[readAll(open, path)]++
		os.RemoveAll(path)
	}
	fmt.Println("  300 flipped bits:", outcomes)
}

func readAll(open func(string) history, path string) (outcome string) {
	debug.SetPanicOnFault(true)
	defer func() {
		if recover() != nil {
			outcome = "crash"
		}
	}()
	h := open(path)
	outcome = "harmless"
	for n := range uint64(100) {
		if data, err := h.get(n + 1); err != nil {
			outcome = "reported"
		} else if !bytes.Equal(data, record(n+1, 200).Data) {
			outcome = "wrong answer"
			break
		}
	}
	h.close()
	return outcome
}

func main() {
	fmt.Println("segments")
	speed(openOurs)
	damage(openOurs)
	fmt.Println("bbolt")
	speed(openBolt)
	damage(openBolt)
}
