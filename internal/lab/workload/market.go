package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
)

const marketFile = "market.json"

// readMarket reads the market.json that goes with a case. Without one, every limit is hard.
func readMarket(dir string, c *grid.Case) (m grid.Market, err error) {
	m = c.Market()
	path := filepath.Join(dir, marketFile)
	if !csvfile.Exists(path) {
		return m, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	var keys map[string]json.RawMessage
	if err := json.Unmarshal(data, &keys); err != nil {
		offset, err := explainJSON(data, err)
		return m, errorAt(path, data, offset, err)
	}
	if key, offset := repeatedKey(data); offset > 0 {
		return m, errorAt(path, data, offset, fmt.Errorf("%.40q is given twice", key))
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

// repeatedKey finds a key that a valid JSON object has twice. The offset is 0 if there is none.
func repeatedKey(object []byte) (key json.Token, offset int64) {
	reader, seen := json.NewDecoder(bytes.NewReader(object)), map[json.Token]bool{}
	_, err := reader.Token() // the brace
	for err == nil && reader.More() {
		key, _ = reader.Token()
		if seen[key] {
			return key, reader.InputOffset()
		}
		seen[key], err = true, reader.Decode(new(json.RawMessage))
	}
	return nil, 0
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
	reader := json.NewDecoder(bytes.NewReader(value))
	reader.DisallowUnknownFields()
	err := reader.Decode(&products)
	if len(products) > 0 {
		m.Products = products
	}
	return err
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
