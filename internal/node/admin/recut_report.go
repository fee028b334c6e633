package admin

import (
	"fmt"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
)

// RecutFacts are what a script is told of a new model.
type RecutFacts struct {
	Region  int           `json:"region"`
	From    uint64        `json:"first_interval"`
	Changes []ChangeFacts `json:"changes"`
	// Interfaces are the flags of 'propose' that bring the pool's map level with the file.
	Interfaces string `json:"interface_flags,omitempty"`
	// Neighbours must enrol in the same amendment, since they describe a tie or a link otherwise.
	Neighbours []int    `json:"neighbours,omitempty"`
	Warnings   []string `json:"warnings,omitempty"`
	// Restates says that the file is one that is enrolled already, and so needs no amendment of its own.
	Restates bool    `json:"restates,omitempty"`
	Trial    *Trials `json:"trial,omitempty"`
}

// ChangeFacts are a change, with the inputs and the pool's rules that are about its equipment.
type ChangeFacts struct {
	register.Change
	Touches []string `json:"touches,omitempty"`
}

// Facts describes a Recut that has no open question.
func (c *Recut) Facts() RecutFacts {
	facts := RecutFacts{Region: c.Region.ID, From: c.options.From, Changes: []ChangeFacts{}, Restates: c.restates}
	facts.Neighbours = c.neighbours()
	for _, change := range c.Changes {
		facts.Changes = append(facts.Changes, ChangeFacts{change, c.held.uses(change.Kind, change.ID)})
	}
	slices.SortStableFunc(facts.Changes, func(a, b ChangeFacts) int {
		return slices.Index(register.Hows, a.How) - slices.Index(register.Hows, b.How)
	})
	_, redrawn := register.Redraw(c.options.Interfaces, c.Region)
	facts.Interfaces, facts.Warnings = InterfaceFlags(redrawn), c.warnings()
	return facts
}

// neighbours lists the members whose enrolments do not fit the new file's.
func (c *Recut) neighbours() (regions []int) {
	own, remodelled := pool.TerritoryOf(c.Region), c.Region.OutsideModel() != c.newest.OutsideModel()
	shared := func(t *pool.Territory, with int) (all []string) {
		for _, tie := range t.Ties {
			if tie.Neighbour == with {
				tie.Neighbour = 0
				all = append(all, fmt.Sprint(tie))
			}
		}
		for _, l := range t.Links {
			if regions := l.Regions(); regions[0] != regions[1] && slices.Contains(regions[:], with) {
				all = append(all, fmt.Sprint(l))
			}
		}
		return all
	}
	for _, m := range c.others {
		otherOutside := remodelled && m.OutsideModel != "" && m.OutsideModel != c.Region.OutsideModel()
		if otherOutside || !slices.Equal(shared(&own, m.Party.ID), shared(&m.Territory, c.Region.ID)) {
			regions = append(regions, m.Party.ID)
		}
	}
	slices.Sort(regions)
	return regions
}

func (c *Recut) warnings() (all []string) {
	if c.held.problem != nil {
		all = append(all, fmt.Sprint("the agent's inputs could not be read, so none is listed: ", c.held.problem))
	} else {
		all = c.held.Warnings(c.Region, c.options.From)
	}
	market, beside := c.pool.Newest().Settings.Market, map[[2]int][]int{}
	place := func(b [2]int) [2]int { return [2]int{min(b[0], b[1]), max(b[0], b[1])} }
	for _, b := range c.Region.Places(grid.BranchKind) {
		beside[place(b.At)] = append(beside[place(b.At)], b.ID)
	}
	amended, _ := register.Redraw(market.Interfaces, c.Region)
	for _, change := range c.Changes {
		arrives := change.How == register.IsNew || change.How == register.IsBack || change.How == register.IsTransferred
		if arrives && change.Kind == grid.BranchKind {
			b := c.Region.Branch(change.ID)
			all = append(all, unguarded(change, beside[place([2]int{b.From, b.To})], amended, market.Contingencies)...)
		}
	}
	return all
}

// unguarded warns of a new branch that the pool treats otherwise than one beside it.
func unguarded(branch register.Change, beside []int, interfaces []grid.Interface, lost grid.Contingencies) (warnings []string) {
	for _, f := range interfaces {
		on := func(id int) bool { return slices.Contains(f.Branches, id) || slices.Contains(f.Branches, -id) }
		if at := slices.IndexFunc(beside, on); at >= 0 && !on(branch.ID) && !f.IsAngleLimit() {
			warnings = append(warnings, fmt.Sprintf("%s is not on interface %d, though branch %d beside it is: "+
				"propose --interface if it should be", branch.What, f.ID, beside[at]))
		}
	}
	if at := slices.IndexFunc(beside, lost.Has); at >= 0 && !lost.Has(branch.ID) && !grid.IsEquivalent(branch.ID) {
		warnings = append(warnings, fmt.Sprintf("%s is no contingency, though branch %d beside it is: "+
			"propose --contingencies if it should be", branch.What, beside[at]))
	}
	return warnings
}

// headings say what becomes of the inputs that are listed under each kind of change.
var headings = map[register.How]string{
	register.IsRetired:     "Retired. Inputs for these stop counting",
	register.IsSplit:       "Split",
	register.IsMoved:       "Moved. These keep their numbers, inputs and interfaces",
	register.IsNew:         "New",
	register.IsTransferred: "Taken over. Their inputs stay with their former owner, so ask for them",
	register.IsBack:        "Back",
	register.IsReset:       "Reset",
	register.IsChanged:     "Changed. An input still overrules the file's figure, but no old offer exceeds a lowered pmax",
	register.IsRenamed:     "Renamed. Inputs may use either name",
	register.IsTurnedBack:  "Turned back",
	register.IsRenumbered:  "Numbered otherwise in the case",
}

// Recut describes a new model.
func (r *Report) Recut(p *pool.Pool, facts RecutFacts) {
	// A new case may have every load and every row changed. --json lists those too.
	const mostRoutine = 8
	r.Say("Region %d, from %s:", facts.Region, describeInterval(p, facts.From))
	if len(facts.Changes) == 0 {
		r.Say("\nNothing has changed.")
	}
	for _, how := range register.Hows {
		routine, heading := 0, "\n"+headings[how]+":\n"
		for _, c := range facts.Changes {
			isRoutine := how == register.IsRenumbered || how == register.IsChanged && c.Kind == grid.BusKind && c.ID != 0
			if c.How == how && isRoutine {
				routine++
			}
			if c.How != how || isRoutine && routine > mostRoutine {
				continue
			}
			r.Say("%s  %s", heading, strings.TrimSuffix(c.What+": "+c.Detail, ": "))
			heading = ""
			if !isRoutine && how != register.IsRenamed {
				for _, touched := range c.Touches {
					r.Say("      %s", touched)
				}
			}
		}
		if routine > mostRoutine {
			r.Say("  and %d more like those, which --json lists", routine-mostRoutine)
		}
	}
	r.trials(facts.Trial)
	r.Say("")
	for _, warning := range facts.Warnings {
		r.Say("Warning: %s.", warning)
	}
	if facts.Interfaces != "" {
		r.Say("The amendment needs %s. 'tieline pool propose DIR --region' adds that itself.", facts.Interfaces)
	}
	if len(facts.Neighbours) > 0 {
		r.Say("What is shared with regions %s changes, so they must enrol in the same amendment.", ListSome(facts.Neighbours))
	}
}

// NextStep says what to do with a new file.
func (r *Report) NextStep(dir, file string, facts RecutFacts) {
	if facts.Restates {
		r.Say("%s is to take the place of a file that is enrolled already. Run this, and then restart the agent:\n"+
			"  tieline pool rotate %s --region %[1]s --keep-keys --force", file, dir)
		return
	}
	r.Say("%s holds the new file. Keep it private, and enrol it with:\n"+
		"  tieline pool propose %s --region %[1]s --first-interval %[3]d --reason TEXT --out FILE", file, dir, facts.From)
}
