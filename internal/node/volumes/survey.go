package volumes

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// Contents says which places of each volume hold an intact entry, with a bit for each.
type Contents map[vault.Volume][vault.VolumeEntries / 8]byte

func (c Contents) has(p vault.Place) bool {
	i := p.Seq % vault.VolumeEntries
	return c[p.Volume()][i/8]&(1<<(i%8)) != 0
}

// Add puts a place among the contents.
func (c Contents) Add(p vault.Place) {
	bits, i := c[p.Volume()], p.Seq%vault.VolumeEntries
	bits[i/8] |= 1 << (i % 8)
	c[p.Volume()] = bits
}

// Union returns the places that are in any of some contents.
func Union(all ...Contents) Contents {
	union := Contents{}
	for _, c := range all {
		for v, bits := range c {
			for i, b := range union[v] {
				bits[i] |= b
			}
			union[v] = bits
		}
	}
	return union
}

// Without lists, in order, the places that other lacks.
func (c Contents) Without(other Contents) (places []vault.Place) {
	for v := range c {
		for p := vault.Place(v); p.Volume() == v; p.Seq++ {
			if c.has(p) && !other.has(p) {
				places = append(places, p)
			}
		}
	}
	slices.SortFunc(places, byPlace)
	return places
}

func byPlace(p, q vault.Place) int {
	return cmp.Or(cmp.Compare(p.Region, q.Region), p.Compare(q.Stamp))
}

// Encode returns the contents as a log, with one record of bits for each volume.
func (c Contents) Encode() []byte {
	var records []vault.Record
	for v, bits := range c {
		records = append(records, vault.Record{Place: vault.Place(v), Data: bits[:]})
	}
	return append([]byte(frameEnd), encodeLog(records)...)
}

// DecodeContents undoes Encode.
func DecodeContents(encoded []byte) Contents {
	c := Contents{}
	records, _ := decodeLog(encoded)
	for _, r := range records {
		bits := c[r.Volume()]
		copy(bits[:], r.Data)
		c[r.Volume()] = bits
	}
	return c
}

// Survey reads every entry in a folder, to which a party may be writing. head gives the newest entry of a region.
//
// An entry is damaged if the folder shows that it was there, and the head or a later entry names it.
// One that nothing names may be a write that a crash cut short, and one that left no trace may never have been sent.
func Survey(folder disk.FS, head func(region int) vault.Ref) (intact, damaged Contents, err error) {
	log, err := readLogFile(folder)
	if err != nil {
		return nil, nil, err
	}
	_, logDamaged := decodeLog(log)
	files := Open(folder)
	all, err := files.List()
	if err != nil {
		return nil, nil, err
	}
	intact, damaged = Contents{}, Contents{}
	named, namedLately, regions := Contents{}, Contents{}, map[int]bool{}
	for v := range all {
		regions[v.Region] = true
		for p := vault.Place(v); p.Volume() == v; p.Seq++ {
			var e vault.Entry
			if wire.DecodeOwn(files.Read(p), &e) != nil {
				continue
			}
			intact.Add(p)
			before := vault.Place{Region: v.Region, Stamp: e.Prev.Stamp}
			named.Add(before)
			if files.readRecent(p) != nil {
				namedLately.Add(before)
			}
		}
	}
	for region := range regions {
		namedLately.Add(vault.Place{Region: region, Stamp: head(region).Stamp})
	}
	for _, p := range Union(named, namedLately).Without(intact) {
		wasLogged := logDamaged && namedLately.has(p) && p.Stamp != (vault.Stamp{})
		if wasLogged || slotIsUsed(folder, p) {
			damaged.Add(p)
		}
	}
	return intact, damaged, nil
}

func slotIsUsed(folder disk.FS, p vault.Place) bool {
	file, err := folder.Open(name(p.Volume()))
	if err != nil {
		return false
	}
	defer file.Close()
	var slot, unused [slotBytes]byte
	n, _ := file.ReadAt(slot[:], slotOffset(p))
	return n < len(slot) || slot != unused // a volume has all its slots, unless it was cut short
}
