package cgmes

// The limits that docs/cgmes.md states. Those on files are checked from the directories, before any XML is read.
const (
	maxEntries   = 10_000  // in all folders and zips, whatever they hold
	maxXMLBytes  = 4 << 30 // of all files together, unpacked
	maxNesting   = 8       // of folders
	maxZipLevels = 3       // a zip in a zip in a zip
	// maxDirectoryBytes bounds one zip's list of entries. It leaves 800 bytes for each of maxEntries.
	maxDirectoryBytes = 8 << 20
	// maxInnerZipBytes bounds the zips that are inside others, together. A zip is read from its end, so those are held in memory.
	maxInnerZipBytes = 256 << 20
	// The files of a zip may unpack to freeUnpackedBytes, and beyond that to maxPacking times the size of the outermost zips.
	// Real models pack to about a twentieth.
	freeUnpackedBytes = 64 << 20
	maxPacking        = 200

	maxObjectBytes = 4 << 20 // from the start of one object to that of the next
	maxDepth       = 8       // of XML elements
	maxTextBytes   = 1024    // of an identifier or a value that is used
	maxObjects     = 5_000_000

	// maxRegion keeps every region's block of numbers below grid.FirstAddedBus.
	maxRegion = 999
	// maxSharers bounds the regions at one boundary point, since each pair of them gets a tie.
	maxSharers = 8
	// maxMachines bounds those of one GeneratingUnit.
	maxMachines = 1000
)
