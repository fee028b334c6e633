package node

import (
	"os"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/operator"
)

// keepRegionFile stores region.json for later exports. No interval needs that copy, so the agent starts without it.
func (n *agentNode) keepRegionFile() operator.RegionFiles {
	files := operator.RegionFiles{Folder: n.data}
	file, err := os.ReadFile(n.party.Path(folder.RegionFile))
	if err == nil {
		err = files.Keep(file)
	}
	if err != nil {
		n.log.Warn("cannot keep a copy of region.json, which an export of inputs needs", "error", err)
	}
	return files
}
