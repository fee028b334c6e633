package node

import "tieline.dev/tieline/internal/node/inputs"

// followVault takes the vault's map, as a follower has just read it. The follower then goes by the speaker's tokens,
// settings and region.json. Only the withdrawn tokens reach its folder before it speaks, when chooseSetup decides anew.
func (n *agentNode) followVault(stored map[string][]byte) {
	found := inputs.PreviewOf(stored)
	if found.Generation == n.setup.followed {
		return
	}
	n.setup.followed = found.Generation
	n.recallTokens(found.Rights)
	if found.Generation == 0 || n.buildsOn(found.Setup) {
		return
	}
	if err := n.takeSetup(found.Setup, found.RegionFile); err != nil {
		n.alarm("setup", "it cannot go by the speaker's region.json: "+err.Error())
		return
	}
	n.inputs.Obey(n.setup.settings)
	n.machine.SetPrivateHeadroom(n.setup.settings.PrivateHeadroom)
}
