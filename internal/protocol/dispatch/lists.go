package dispatch

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// A dispatch lists a tie under the region of its From end, and an interface under one of its regions. That
// region and the replicas could agree to leave an overload out. So an agent is shown what each of its neighbours and
// partners publishes, and compares that with what it was told itself of the limits that they share. The lists of an absent
// region follow from its boundary values, which is for its auditors to check.

// sameOverloadMW is how far apart the two ends' figures for a tie's overload may be. Each is within a few watts of the flow.
const sameOverloadMW = 1e-3

// CheckLists sees that some inclusions show the lists that their leaves commit to. A failure may be the fault of whoever sent them.
func CheckLists(inclusions []Inclusion) error {
	for i := range inclusions {
		if o := &inclusions[i]; o.Interior != nil && o.Leaf.Overloads != OverloadsDigest(o.Overloads, nil, o.Listing) {
			return fmt.Errorf("region %d's overloads are not those of the dispatch", o.Leaf.Region)
		}
	}
	return nil
}

// checkListsShared sees that a region which is present lists just what it should of another's ties, links and interfaces.
// The inclusion has passed CheckLists, and other is valid and whole.
func (o *Inclusion) checkListsShared(other *model.Boundary) error {
	told := model.Boundary{Region: o.Leaf.Region, Pricing: other.Pricing} // which other's audit holds to the flows
	shared := func(l model.Listing) []model.BindingSum {
		return slices.DeleteFunc(slices.Clone(l.Sums), func(s model.BindingSum) bool {
			_, isTie := model.FindTie(other.Ties, s.Branch)
			return !isTie && other.InterfaceAt(s.Interface) < 0
		})
	}
	if !slices.Equal(shared(o.Listing), shared(told.Listing())) {
		return fmt.Errorf("region %d does not list the pairs and interfaces that it shares as they are", told.Region)
	}
	if !slices.Equal(linksBetween(o.Listing.HVDC, told.Region, other.Region), linksBetween(other.HVDC.Published(), told.Region, other.Region)) {
		return fmt.Errorf("region %d does not list the links that it shares as they are", told.Region)
	}
	unlistedMW := map[int]float64{}
	for _, v := range told.Overloads() {
		unlistedMW[v.Branch] += v.MW
	}
	for _, v := range o.Overloads {
		unlistedMW[v.Branch] -= v.MW
	}
	for _, tie := range other.Ties {
		if !dense.Within(sameOverloadMW, unlistedMW[tie.ID]) {
			return fmt.Errorf("region %d does not list the overload of tie %d as it is", told.Region, tie.ID)
		}
	}
	return nil
}

// ListedElsewhere returns the overloads of a region's ties and interfaces that a dispatch lists under other regions, as parts
// that have nothing else. b is that region's, and valid. A tie's figure is within sameOverloadMW of the one that is published.
func ListedElsewhere(b *model.Boundary) (parts []Part) {
	listers := map[int]bool{}
	for _, s := range b.Sums {
		if s.OverMW > 0 && s.Lister != b.Region {
			listers[s.Lister] = true
		}
	}
	isTie := func(branch int) bool {
		_, is := model.FindTie(b.Ties, branch)
		return is
	}
	for _, region := range slices.Sorted(maps.Keys(listers)) {
		told, part := model.Boundary{Region: region, Pricing: b.Pricing}, Part{Region: region}
		part.Overloads = slices.DeleteFunc(told.Overloads(), func(v model.Overload) bool { return !isTie(v.Branch) })
		// A pair on another's line is not the region's limit, even if the outage is the region's.
		part.Listing.Sums = slices.DeleteFunc(told.Listing().Sums, func(s model.BindingSum) bool {
			return s.OverMW == 0 || !isTie(s.Branch) && b.InterfaceAt(s.Interface) < 0
		})
		parts = append(parts, part)
	}
	return parts
}
