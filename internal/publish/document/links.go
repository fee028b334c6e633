package document

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// A Link is an HVDC link's set point. Its From bus gives MW, and its To bus gets that less the losses which pool.json has.
type Link struct {
	Link       int     `json:"link"`
	From       int     `json:"from"`
	To         int     `json:"to"`
	FromRegion int     `json:"from_region"`
	ToRegion   int     `json:"to_region"`
	InService  bool    `json:"in_service"`
	MW         float64 `json:"mw"`
	CostPerH   float64 `json:"cost,omitempty"`
	// A relief is the part of a bus's shortage, or minus that of its surplus, which is there because the link cannot come to zero.
	FromReliefMW float64 `json:"from_relief_mw,omitempty"`
	ToReliefMW   float64 `json:"to_relief_mw,omitempty"`
	// OnlyIn is the one region that lists the link, if the other end is undispatched or does not have it yet.
	OnlyIn int `json:"only_in,omitempty"`
}

// HVDC has a dispatch's links, each once, in order.
type HVDC struct {
	Links []Link `json:"links,omitempty"`
	// Unpaired links take no part in the dispatch, and are shown since one end has sealed that. Just these have OnlyIn.
	Unpaired []Link `json:"unpaired_links,omitempty"`
}

// NewLink is a link as both its ends list it.
func NewLink(l model.LinkMW) Link {
	return Link{l.Link, l.Buses[0], l.Buses[1], l.Regions[0], l.Regions[1], l.InService, l.MW, l.CostPerH, l.ReliefMW[0], l.ReliefMW[1], 0}
}

// NewHVDC lists the links of a dispatch's parts.
func NewHVDC(parts []dispatch.Part) (h HVDC) {
	ends := map[model.LinkMW]int{}
	for i := range parts {
		for _, l := range parts[i].Listing.HVDC {
			ends[l]++
		}
	}
	for i := range parts {
		for _, l := range parts[i].Listing.HVDC {
			switch link := NewLink(l); {
			case ends[l] == 1 && link.FromRegion != link.ToRegion:
				link.OnlyIn = parts[i].Region
				h.Unpaired = append(h.Unpaired, link)
			case link.FromRegion == parts[i].Region:
				h.Links = append(h.Links, link)
			}
		}
	}
	return HVDC{inOrder(h.Links), inOrder(h.Unpaired)}
}

func inOrder(links []Link) []Link {
	slices.SortStableFunc(links, func(a, b Link) int { return a.Link - b.Link })
	return links
}

// listIn adds the link to the parts at its ends.
func (l Link) listIn(parts map[int]*dispatch.Part) {
	listed := model.LinkMW{Link: l.Link, Buses: [2]int{l.From, l.To}, Regions: [2]int{l.FromRegion, l.ToRegion},
		InService: l.InService, MW: l.MW, ReliefMW: [2]float64{l.FromReliefMW, l.ToReliefMW}, CostPerH: l.CostPerH}
	for _, region := range slices.Compact([]int{cmp.Or(l.OnlyIn, l.FromRegion), cmp.Or(l.OnlyIn, l.ToRegion)}) {
		if p := parts[region]; p != nil {
			p.Listing.HVDC = append(p.Listing.HVDC, listed)
		}
	}
}
