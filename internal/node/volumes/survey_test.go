package volumes

import (
	"bytes"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

func TestASurveyTellsADamagedLogFromATornOne(t *testing.T) {
	var records []vault.Record
	var prev vault.Ref
	for seq := range uint64(3) {
		e := vault.Entry{Stamp: vault.Stamp{Run: 1, Seq: seq + 1}, Prev: prev, Box: bytes.Repeat([]byte{'a' + byte(seq)}, 8)}
		records, prev = append(records, vault.Record{Place: vault.Place{Region: 1, Stamp: e.Stamp}, Data: wire.Encode(&e)}), e.Ref()
	}
	log := encodeLog(records)
	for name, c := range map[string]struct {
		log  []byte
		want []vault.Place
	}{
		"whole":   {log, nil},
		"torn":    {log[:len(log)-5], nil},
		"damaged": {bytes.Replace(log, []byte("bbbb"), []byte("bbbc"), 1), []vault.Place{records[1].Place}},
	} {
		folder := disktest.New()
		if err := appendLog(folder, c.log, 0); err != nil {
			t.Fatal(err)
		}
		_, damaged, err := Survey(folder, func(int) vault.Ref { return prev })
		if got := damaged.Without(nil); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: the damaged entries are %v: %v", name, got, err)
		}
	}
}
