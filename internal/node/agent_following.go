package node

import (
	"slices"

	"tieline.dev/tieline/internal/node/inputs"
)

// takesOverUnasked is true of a copy that has come to speak by itself, after the other. It goes by the vault's setup, and
// not by an edit in its folder: that may be weeks old, and nobody is there to watch it being bid.
func (n *agentNode) takesOverUnasked(found inputs.Setup) bool {
	return found.Generation > 0 && n.machine.Succeeds() && !n.party.IsAskedToSpeak()
}

// followVault takes the vault's map, as a follower has just read it. The follower then goes by the speaker's tokens,
// settings and region.json. Only the withdrawn tokens reach its folder before it speaks, when chooseSetup decides anew.
func (n *agentNode) followVault(stored map[string][]byte) {
	found := inputs.PreviewOf(stored)
	n.spool.Follow(found.Sources())
	if found.Generation == n.setup.followed {
		return
	}
	n.setup.followed = found.Generation
	n.recallTokens(found.Rights)
	if found.Generation == 0 {
		return
	}
	if n.buildsOn(found.Setup) {
		if !slices.Contains(found.Files, n.regions.filed.Digest()) || !found.Settings.Equal(n.setup.settings) {
			n.log.Warn("region.json or config.json has an edit, which is bid only if this copy is given 'tieline handover'")
		}
		return
	}
	if err := n.takeSetup(found.Setup, found.RegionFile); err != nil {
		n.alarm("setup", "it cannot go by the speaker's region.json: "+err.Error())
		return
	}
	n.inputs.Obey(n.setup.settings)
	n.machine.SetPrivateHeadroom(n.setup.settings.PrivateHeadroom)
}
