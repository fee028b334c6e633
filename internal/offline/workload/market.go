package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/strictjson"
)

const marketFile = "market.json"

// readMarket reads the market.json that goes with a case. Without one, every limit is hard.
func readMarket(dir string, c *grid.Case) (m grid.Market, err error) {
	m = c.Market()
	path := filepath.Join(dir, marketFile)
	if !csvfile.Exists(path) {
		return m, nil
	}
	data, err := plaintext.ReadFile(path)
	if err != nil {
		return m, err
	}
	var keys map[string]json.RawMessage
	if offset, err := decodeStrictly(data, &keys); err != nil {
		return m, errorAt(path, data, offset, err)
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if err := setMarketKey(&m, key, keys[key], c); err != nil {
			return grid.Market{}, errorAt(path, data, int64(bytes.Index(data, []byte(`"`+key+`"`))), err)
		}
	}
	if m.Contingencies.All {
		m.Contingencies.Named = c.WithTransformers(m.Contingencies.Named)
	}
	return m, m.Validate()
}

func setMarketKey(m *grid.Market, key string, value json.RawMessage, c *grid.Case) error {
	setting := map[string]*float64{"ramp_minutes": &m.RampMinutes, "shortage_price": &m.ShortagePrice, "surplus_price": &m.SurplusPrice,
		"line_price_cap": &m.LinePriceCap, "contingency_price_cap": &m.ContingencyPriceCap, "loss_price_cap": &m.LossPriceCap}[key]
	switch {
	case key == "contingencies":
		if err := m.Contingencies.UnmarshalNamed(value, c.Names.Directory().Branch); err != nil {
			return err
		}
		for _, id := range m.Contingencies.Branches {
			if c.Branch(id) == nil {
				return fmt.Errorf("contingencies: the case has no branch %d", id)
			}
		}
	case key == "named_contingencies": // which comes after "contingencies"
		named, err := grid.ParseNamed(value, c.Names.Directory())
		if err != nil {
			return err
		}
		m.Contingencies.Named = named
		return cmp.Or(grid.CheckNamedBranches(named, "the case", func(id int) bool { return c.Branch(id) != nil }),
			grid.CheckNamedGens(named, "the case", c.Gens))
	case key == "reserves":
		if err := setProducts(m, value); err != nil {
			return fmt.Errorf("reserves: %w", err)
		}
	case setting == nil:
		return fmt.Errorf("there is no key called %.40q", key)
	case json.Unmarshal(value, setting) != nil || *setting <= 0:
		return fmt.Errorf("%s is %.40s, but must be a number above 0, or be left out", key, value)
	}
	return m.Validate()
}

// setProducts keeps the case's own product if it is given none.
func setProducts(m *grid.Market, value json.RawMessage) error {
	var products []grid.Product
	if err := strictjson.Unmarshal(value, &products); err != nil || len(products) == 0 {
		return err
	}
	var stated []struct {
		HoldMinutes *float64 `json:"hold_minutes"`
	}
	_ = json.Unmarshal(value, &stated) // it has just been read
	for i, p := range stated {
		if p.HoldMinutes != nil && *p.HoldMinutes == 0 {
			return fmt.Errorf("product %d: its hold_minutes are 0, but must be above 0, or be left out", i+1)
		}
	}
	if len(m.Products) > 0 && products[0].Direction == grid.Down {
		return errors.New("the case's own reserves are upward, and are for product 1: list an upward product first")
	}
	m.Products = products
	return nil
}

// writeMarket leaves out the maps of interfaces and of zones, which a workload has in its case.
func writeMarket(dir string, m grid.Market) error {
	path := filepath.Join(dir, marketFile)
	m.Interfaces, m.Zones = nil, nil
	if m.Equal(grid.Market{}) {
		return csvfile.RemoveFile(path)
	}
	return writeJSON(path, m)
}
